// Package benchmark measures a whole mesh: reads under churn and cheats, saves, and idle cost.
//
// Invariants: the workload depends only on the options, so two commits get the same one; every
// answer's length and a sample of digests are compared with the generated data; and a failed or
// wrong read counts as a missed deadline.
package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

// IdleCase names the measurement of a mesh without reads, saves or faults.
const IdleCase = "idle"

const (
	requestTimeout = 10 * time.Second
	settleTimeout  = 10 * time.Minute
)

// Options configure [Run].
type Options struct {
	// Cases lists names from [ListCases]. The idle case runs first, and the others in this order.
	Cases []string `json:"cases"`
	// Seed determines the data, the traces and the choice of faulty servers.
	Seed uint64 `json:"seed"`
	// Rate is the number of reads that start per second, over all clients.
	Rate int `json:"rate"`
	// FileCount is the size of the mixed and cold data sets. FileBytes, if not 0, replaces their
	// log-normal sizes.
	FileCount int   `json:"file_count"`
	FileBytes int64 `json:"file_bytes"`
	// LargeFileCount is the number of 1 MiB files, and HugeFileBytes the size of the range case's file.
	LargeFileCount int   `json:"large_file_count"`
	HugeFileBytes  int64 `json:"huge_file_bytes"`
	// ProcessCount load generators each run ClientsPerProcess clients that share nothing.
	ProcessCount      int `json:"process_count"`
	ClientsPerProcess int `json:"clients_per_process"`
	// WarmupDuration precedes each read case's Duration. The rate is full for its second half.
	WarmupDuration time.Duration `json:"warmup_duration_ns"`
	Duration       time.Duration `json:"duration_ns"`
	IdleDuration   time.Duration `json:"idle_duration_ns"`
	// OfflineFraction of the servers are killed at any time, each for Downtime.
	OfflineFraction float64       `json:"offline_fraction"`
	Downtime        time.Duration `json:"downtime_ns"`
	// CheatFraction of the servers run as cheats, which take CheatKinds in turn.
	CheatFraction float64  `json:"cheat_fraction"`
	CheatKinds    []string `json:"cheat_kinds"`
	// SaveInterval separates the starts of the background saves. 0 saves nothing.
	SaveInterval time.Duration `json:"save_interval_ns"`
	// Progress receives one line for each step.
	Progress io.Writer `json:"-"`
}

// DefaultOptions returns the workload that docs/development/performance.md reports.
func DefaultOptions() Options {
	return Options{
		Cases: []string{IdleCase, "mixed"}, Seed: 1, Rate: 20_000,
		FileCount: 20_000, LargeFileCount: 500, HugeFileBytes: 1 << 30,
		ProcessCount: 8, ClientsPerProcess: 8,
		WarmupDuration: 10 * time.Second, Duration: 30 * time.Second, IdleDuration: time.Minute,
		OfflineFraction: 0.1, Downtime: 2 * time.Minute, CheatFraction: 0.05,
		CheatKinds:   []string{"wrong-bytes-selective", "wrong-bytes", "drop-files-silent", "false-accusation", "drop-files", "equivocate-inventory", "equivocate-vote"},
		SaveInterval: 500 * time.Millisecond,
	}
}

// ListCases returns the name of every case.
func ListCases() []string {
	names := []string{IdleCase}
	for _, readCase := range readCases {
		names = append(names, readCase.name)
	}
	return names
}

// Validate checks that every option is in its range.
func (o Options) Validate() error {
	for _, name := range o.Cases {
		if !slices.Contains(ListCases(), name) {
			return fmt.Errorf("case %q is not one of %v", name, ListCases())
		}
	}
	switch {
	case min(o.Rate, o.FileCount, o.LargeFileCount, o.ProcessCount, o.ClientsPerProcess) < 1:
		return errors.New("rate, files, large-files, processes and clients must each be at least 1")
	case o.FileBytes < 0 || o.HugeFileBytes < rangeBytes:
		return fmt.Errorf("file-bytes=%d must be at least 0, and huge-file-bytes=%d at least %d", o.FileBytes, o.HugeFileBytes, rangeBytes)
	case min(o.Duration, o.IdleDuration, o.Downtime) < time.Second || min(o.WarmupDuration, o.SaveInterval) < 0:
		return errors.New("duration, idle-duration and downtime must be at least 1s, and warmup and save-interval at least 0")
	case float64(o.Rate)*(o.Duration+o.WarmupDuration).Seconds() > load.MaxRequestCount:
		return fmt.Errorf("rate=%d for duration=%v exceeds %d reads", o.Rate, o.Duration, load.MaxRequestCount)
	case !(min(o.OfflineFraction, o.CheatFraction) >= 0 && o.OfflineFraction+o.CheatFraction <= 0.5):
		return fmt.Errorf("offline=%v and cheating=%v must be at least 0, and at most 0.5 together", o.OfflineFraction, o.CheatFraction)
	case o.CheatFraction > 0 && len(o.CheatKinds) == 0:
		return errors.New("cheat-kinds must name at least one kind")
	}
	return nil
}

// runner holds the state of one benchmark.
type runner struct {
	Options
	network   *testnet.Network
	directory string
	startTime time.Time
	meter     usageMeter
	datasets  map[string][]dataset.File
	faults    *faultDriver
}

// Run measures network, whose servers must all be on this machine. It publishes only the data sets
// that an earlier run has not, and afterwards restarts the servers that it took offline. Cheats
// stay, since an exclusion is permanent.
func Run(ctx context.Context, network *testnet.Network, options Options) (report Report, err error) {
	if err := options.Validate(); err != nil {
		return Report{}, err
	}
	r := &runner{Options: options, network: network, directory: filepath.Join(network.Directory(), "benchmark"), startTime: time.Now()}
	report = Report{Options: options, Topology: network.State().Topology, CoreCount: runtime.NumCPU()}
	if err := os.MkdirAll(r.directory, 0o755); err != nil {
		return report, err
	}
	cases := selectReadCases(options.Cases)
	report.Datasets, err = r.publishDatasets(ctx, cases)
	if err != nil {
		return report, err
	}
	if slices.Contains(options.Cases, IdleCase) {
		report.Idle, err = r.measureIdle(ctx)
		if err != nil {
			return report, err
		}
	}
	if len(cases) == 0 {
		return report, nil
	}
	r.faults, err = r.startFaults(ctx)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, r.faults.stop()) }()
	var saves []load.Record
	for _, readCase := range cases {
		result, caseSaves, err := r.measureReads(ctx, readCase)
		if err != nil {
			return report, fmt.Errorf("case %s: %w", readCase.name, err)
		}
		r.logProgress("%s", result)
		report.Reads, saves = append(report.Reads, result), append(saves, caseSaves...)
	}
	report.Saves = load.Summarize(saves, saveTimeout.Microseconds())
	report.ExcludedCheatCount, report.ExcludedHonestCount, err = r.countExclusions(ctx)
	return report, err
}

func (r *runner) logProgress(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *runner) selectResponsiveServers() []testnet.Server {
	return r.network.State().Select(testnet.Server.IsResponsive)
}

func (r *runner) countExclusions(ctx context.Context) (cheatCount, honestCount int, err error) {
	var reports map[signing.PublicKey]testnet.ServerReport
	for _, observer := range r.selectResponsiveServers() {
		reports, err = observer.FetchServers(ctx)
		if err == nil {
			break
		}
	}
	for _, server := range r.network.State().Servers {
		if reports[server.ID].State != testnet.StateExcluded {
			continue
		}
		if server.Byzantine == "" {
			honestCount++
		} else {
			cheatCount++
		}
	}
	return cheatCount, honestCount, err
}
