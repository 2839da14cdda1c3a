package widearea

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/namespaces"
)

const (
	maxClientCount  = 4
	mirrorLinkMbit  = 2000
	trafficInterval = 500 * time.Millisecond
)

var clientLinksMbit = []int{1000, readerLinkMbit}

// transferMachine is a namespace outside the plan, so that it can be idle or shared by several measurements.
type transferMachine struct {
	namespaces.Machine
	name string
	// processPath is the result of [formatProcessPath].
	processPath string
}

// listTransferMachines returns, for each region, the peers' mirror, the control's source, which has
// no link limit, and the clients of each link rate.
func listTransferMachines() (machines []transferMachine) {
	for regionIndex, region := range testnet.RegionNames {
		addMachine := func(name string, linkMbit int) {
			address := netip.AddrFrom4([4]byte{10, 255, byte(len(machines)), 1})
			machines = append(machines, transferMachine{name: name, Machine: namespaces.Machine{Address: address, RegionIndex: regionIndex, LinkMbit: linkMbit}})
		}
		addMachine(region+"-mirror", mirrorLinkMbit)
		addMachine(region+"-control", 0)
		for _, linkMbit := range clientLinksMbit {
			for index := range maxClientCount {
				addMachine(formatClientName(region, linkMbit, index), linkMbit)
			}
		}
	}
	return machines
}

func formatClientName(region string, linkMbit, index int) string {
	return fmt.Sprintf("%s-%d-%d", region, linkMbit, index+1)
}

// findTransferMachine returns the element of [listTransferMachines] that has name.
func findTransferMachine(meshDirectory, name string) transferMachine {
	machines := listTransferMachines()
	machine := machines[slices.IndexFunc(machines, func(machine transferMachine) bool { return machine.name == name })]
	machine.processPath = formatProcessPath(meshDirectory, name)
	return machine
}

// newCommand returns a command that runs in the machine's namespace. When ctx ends, it gets SIGTERM.
func (m transferMachine) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "nsenter", append([]string{"--net=" + filepath.Join(m.processPath, "ns", "net"), program}, arguments...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

// linkTraffic is what a machine's interface carried in its busier direction.
type linkTraffic struct {
	byteCount uint64
	// peakMbit is the highest mean rate in a trafficInterval, or 0 if the measurement was shorter.
	peakMbit float64
}

// measureTraffic returns the traffic while it calls action.
func (m transferMachine) measureTraffic(action func()) (traffic linkTraffic, err error) {
	first, err := m.readCounters()
	if err != nil {
		return traffic, err
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		action()
	}()
	for isDone := false; !isDone; {
		previousCount, startTime := traffic.byteCount, time.Now()
		select {
		case <-done:
			isDone = true
		case <-time.After(trafficInterval):
		}
		current, readErr := m.readCounters()
		err = cmp.Or(err, readErr)
		traffic.byteCount = max(current.RxBytes-first.RxBytes, current.TxBytes-first.TxBytes)
		if !isDone {
			traffic.peakMbit = max(traffic.peakMbit, float64(traffic.byteCount-previousCount)/float64(computeLinkBytes(1, time.Since(startTime))))
		}
	}
	return traffic, err
}

func (m transferMachine) readCounters() (procfs.NetDevLine, error) {
	thread, err := os.Readlink(m.processPath)
	if err != nil {
		return procfs.NetDevLine{}, err
	}
	threadID, err := strconv.Atoi(filepath.Base(thread))
	if err != nil {
		return procfs.NetDevLine{}, err
	}
	process, err := procfs.NewProc(threadID)
	if err != nil {
		return procfs.NetDevLine{}, err
	}
	interfaces, err := process.NetDev()
	delete(interfaces, "lo")
	return interfaces.Total(), err
}
