// Package namespaces runs a command on many emulated machines, each a Linux network namespace.
//
// Invariant: every packet between two machines passes the sender's link, the delay between their regions
// and the receiver's link. TCP is the kernel's, so slow start, loss and retransmission are real.
// Nothing reaches or changes the host's own network.
package namespaces

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Machine is one namespace.
type Machine struct {
	// Address is in 10.0.0.0/8.
	Address netip.Addr
	// LinkMbit is 0 for a link without a limit.
	RegionIndex, LinkMbit int
}

// attachment connects a machine to the others.
type attachment struct {
	Machine
	device           *os.File
	uplink, downlink *link
}

// network does not change once packets are forwarded.
type network struct {
	attachments map[netip.Addr]*attachment
	backbones   [testnet.RegionCount][testnet.RegionCount]*link
	// packetCount packets have been delivered, lateCount of them more than maxPacketLag after they were due.
	packetCount, lateCount atomic.Int64
}

// Run runs the result of newCommand on each machine, and returns when all have ended. The first
// failure cancels the context of the others. newCommand is called on a thread in the machine's
// namespace, which lasts as long as the command. Run needs the capabilities of root.
// It raises the priority of this process, so that commands that saturate the host do not delay the packets.
func Run(ctx context.Context, machines []Machine, mtu int, newCommand func(ctx context.Context, machineIndex int) *exec.Cmd) (Statistics, error) {
	restoreThreadPriority := raiseProcessPriority()
	commands, ctx := errgroup.WithContext(ctx)
	n := startNetwork(ctx, machines)
	var attached sync.WaitGroup
	attached.Add(len(machines))
	attachErrors := make([]error, len(machines))
	for index, machine := range machines {
		commands.Go(func() error {
			runtime.LockOSThread() // The thread stays in the namespace, and ends with the goroutine.
			own := n.attachments[machine.Address]
			own.device, attachErrors[index] = enterNamespace(machine.Address, mtu)
			defer func() { _ = own.device.Close() }() // It has no buffered data.
			attached.Done()
			attached.Wait()
			if err := errors.Join(attachErrors...); err != nil {
				return attachErrors[index]
			}
			go n.forwardPackets(own)
			restoreThreadPriority() // The command inherits it.
			if err := newCommand(ctx, index).Run(); err != nil {
				return fmt.Errorf("machine %s: %w", machine.Address, err)
			}
			return nil
		})
	}
	err := commands.Wait()
	return n.collectStatistics(), err
}

func startNetwork(ctx context.Context, machines []Machine) *network {
	n := &network{attachments: map[netip.Addr]*attachment{}}
	for from := range testnet.RegionCount {
		for to := range testnet.RegionCount {
			n.backbones[from][to] = startLink(ctx, 0, testnet.GetRoundTrip(from, to)/2, func(arrived *packet) {
				arrived.destination.downlink.sendPacket(arrived)
			})
		}
	}
	for _, machine := range machines {
		uplink := startLink(ctx, machine.LinkMbit, 0, func(sent *packet) {
			n.backbones[machine.RegionIndex][sent.destination.RegionIndex].sendPacket(sent)
		})
		n.attachments[machine.Address] = &attachment{Machine: machine, uplink: uplink, downlink: startLink(ctx, machine.LinkMbit, 0, n.deliverPacket)}
	}
	return n
}

func (n *network) deliverPacket(arrived *packet) {
	n.packetCount.Add(1)
	if time.Since(arrived.dueAt) > maxPacketLag {
		n.lateCount.Add(1)
	}
	_, _ = arrived.destination.device.Write(arrived.data) // An error is a lost packet.
	arrived.release()
}

// forwardPackets returns when the device of source is closed.
func (n *network) forwardPackets(source *attachment) {
	buffer := make([]byte, 1<<maxPacketBits)
	for {
		count, err := source.device.Read(buffer)
		if err != nil {
			return
		}
		if destination := n.attachments[parseDestination(buffer[:count])]; destination != nil {
			sent := copyPacket(buffer[:count])
			sent.destination, sent.dueAt = destination, time.Now()
			source.uplink.sendPacket(sent)
		}
	}
}
