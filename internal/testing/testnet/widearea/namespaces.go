package widearea

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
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

// RunInNamespaces runs arguments once for each of machines, in network namespaces with their links and
// round trips. The variables HOSTS and HOST hold the addresses of all machines and of the own one.
func RunInNamespaces(ctx context.Context, machines []Machine, mtu int, arguments []string, stdout, stderr io.Writer) error {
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
		emulated, hosts = append(emulated, next), append(hosts, next.Address.String())
	}
	return namespaces.Run(ctx, emulated, mtu, func(ctx context.Context, index int) *exec.Cmd {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		command.Stdout, command.Stderr = stdout, stderr
		command.Env = append(os.Environ(), "HOSTS="+strings.Join(hosts, ","), "HOST="+hosts[index],
			fmt.Sprint("GOMAXPROCS=", 1+emulated[index].LinkMbit/linkMbitPerCore))
		return command
	})
}
