package widearea

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// The phases of a machine, in their order.
const (
	phasePopulate = "populate"
	phaseStart    = "start"
	phaseSettle   = "settle"
	phaseReads    = "reads"
)

// phase is one machine's part of a step that all machines begin together.
type phase struct {
	Name     string        `json:"name"`
	Duration time.Duration `json:"duration_ns"`
	// The fractions are of all the machine's cores. The rest of their time was idle.
	UserFraction   float64 `json:"user_fraction"`
	KernelFraction float64 `json:"kernel_fraction"`
	StealFraction  float64 `json:"steal_fraction"`
	DiskFraction   float64 `json:"disk_fraction"`
}

func (p phase) computeBusyFraction() float64 {
	return p.UserFraction + p.KernelFraction + p.StealFraction
}

// beginPhase returns a function that measures the phase up to its call. Without /proc/stat, the fractions are 0.
func beginPhase(name string) func() phase {
	start, first := time.Now(), readMachineTimes()
	return func() phase {
		last := readMachineTimes()
		user := last.User + last.Nice - first.User - first.Nice
		kernel := last.System + last.IRQ + last.SoftIRQ - first.System - first.IRQ - first.SoftIRQ
		steal, disk := last.Steal-first.Steal, last.Iowait-first.Iowait
		total := cmp.Or(user+kernel+steal+disk+last.Idle-first.Idle, 1)
		return phase{name, time.Since(start), user / total, kernel / total, steal / total, disk / total}
	}
}

func readMachineTimes() procfs.CPUStat {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}
	}
	stat, _ := system.Stat() // It is zero after an error.
	return stat.CPUTotal
}

// findPhase returns the machine's phase of that name, or zero.
func (r *Result) findPhase(name string) phase {
	if index := slices.IndexFunc(r.Phases, func(p phase) bool { return p.Name == name }); index >= 0 {
		return r.Phases[index]
	}
	return phase{}
}

// writeMachinePhases shows when the machines with servers finished each phase before the reads, and how they and the last one spent it.
func (r *Report) writeMachinePhases(table io.Writer) {
	fmt.Fprintln(table, "phase\t50% at s\t90%\tlast\tup to 90%: user kernel steal disk idle %\tthe last one")
	for _, name := range []string{phasePopulate, phaseStart, phaseSettle} {
		machines := slices.DeleteFunc(slices.Clone(r.results), func(result Result) bool {
			return result.Machine.Role == roleReader || result.findPhase(name).Duration == 0
		})
		if len(machines) == 0 {
			continue
		}
		slices.SortFunc(machines, func(a, b Result) int { return cmp.Compare(a.findPhase(name).Duration, b.findPhase(name).Duration) })
		var phases []phase
		for _, machine := range machines {
			phases = append(phases, machine.findPhase(name))
		}
		median, ninetieth, last := (len(phases)-1)/2, (9*len(phases)-1)/10, len(phases)-1
		machine := machines[last].Machine
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%s\t%s/%s/%s %s\n", name,
			phases[median].Duration.Seconds(), phases[ninetieth].Duration.Seconds(), phases[last].Duration.Seconds(),
			formatFractions(phases[:ninetieth+1]), machine.Host, machine.Region, machine.Role, formatFractions(phases[last:]))
	}
}

// formatFractions returns the mean percentages of user, kernel, stolen, disk and idle time.
func formatFractions(phases []phase) string {
	var user, kernel, steal, disk float64
	weight := 100 / float64(max(1, len(phases)))
	for _, p := range phases {
		user, kernel = user+weight*p.UserFraction, kernel+weight*p.KernelFraction
		steal, disk = steal+weight*p.StealFraction, disk+weight*p.DiskFraction
	}
	return fmt.Sprintf("%.0f %.0f %.0f %.0f %.0f", user, kernel, steal, disk, max(0, 100-user-kernel-steal-disk))
}
