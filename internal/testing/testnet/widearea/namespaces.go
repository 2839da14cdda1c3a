package widearea

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/namespaces"
)

const (
	// readerLinkMbit is the link of a namespace without an honest server.
	readerLinkMbit = 4000
	// A namespace's programs get one core, and one more for each linkMbitPerCore.
	linkMbitPerCore = 1000
)

// Emulation configures the links of [RunInNamespaces].
type Emulation struct {
	MTU int
	// The reader machines of SlowRegion, which may be empty, get a link of SlowLinkMbit, unless that is 0, with Impairment.
	SlowRegion   string
	SlowLinkMbit int
	namespaces.Impairment
}

// Validate checks that every parameter is in its range and has an effect.
func (e Emulation) Validate() error {
	switch {
	case e.SlowLinkMbit < 0 || e.BufferDuration < 0 || e.MaxStall < 0:
		return fmt.Errorf("slow-mbit=%d, slow-buffer=%v and slow-stall=%v must not be negative", e.SlowLinkMbit, e.BufferDuration, e.MaxStall)
	case e != Emulation{MTU: e.MTU} && !slices.Contains(testnet.RegionNames[:], e.SlowRegion):
		return fmt.Errorf("slow-region=%q must be one of %v", e.SlowRegion, testnet.RegionNames)
	}
	return nil
}

// RunInNamespaces runs arguments once for each of machines, in network namespaces with their links and
// round trips. The variables HOSTS and HOST hold the addresses of all machines and of the own one.
//
// If meshDirectory is not empty, the machines of [listTransferMachines] run arguments too, but are not in
// HOSTS. Each machine then gets a symbolic link to its /proc directory, at [formatProcessPath].
func RunInNamespaces(ctx context.Context, machines []Machine, emulation Emulation, meshDirectory string, arguments []string, stdout, stderr io.Writer) error {
	var emulated []namespaces.Machine
	var hosts []string
	for index, machine := range machines {
		next := namespaces.Machine{
			Address:     netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 1}),
			RegionIndex: slices.Index(testnet.RegionNames[:], machine.Region), LinkMbit: readerLinkMbit,
		}
		for _, linkMbit := range testnet.LinkClassesMbit {
			if machine.Role == formatServerRole(linkMbit) {
				next.LinkMbit = linkMbit
			}
		}
		if machine.Role == roleReader && machine.Region == emulation.SlowRegion {
			next.LinkMbit, next.Impairment = cmp.Or(emulation.SlowLinkMbit, next.LinkMbit), emulation.Impairment
		}
		emulated, hosts = append(emulated, next), append(hosts, next.Address.String())
	}
	names := slices.Clone(hosts)
	if meshDirectory != "" {
		for _, machine := range listTransferMachines() {
			emulated, names = append(emulated, machine.Machine), append(names, machine.name)
		}
	}
	statistics, err := namespaces.Run(ctx, emulated, emulation.MTU, func(ctx context.Context, index int) *exec.Cmd {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		if meshDirectory != "" {
			command.Err = errors.Join(command.Err, linkCurrentThread(formatProcessPath(meshDirectory, names[index])))
		}
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		command.Stdout, command.Stderr = stdout, stderr
		command.Env = append(os.Environ(), "HOSTS="+strings.Join(hosts, ","), "HOST="+emulated[index].Address.String(),
			fmt.Sprint("GOMAXPROCS=", 1+emulated[index].LinkMbit/linkMbitPerCore))
		return command
	})
	fmt.Fprintln(stderr, statistics)
	return err
}

// formatProcessPath returns the symbolic link whose ns/net is the namespace of the machine name.
func formatProcessPath(meshDirectory, name string) string {
	return filepath.Join(meshDirectory, "machines", name)
}

func linkCurrentThread(path string) error {
	thread, err := filepath.EvalSymlinks("/proc/thread-self")
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.Symlink(thread, path))
}
