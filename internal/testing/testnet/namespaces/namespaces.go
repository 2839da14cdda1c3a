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
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// Machine is one namespace.
type Machine struct {
	// Address is in 10.0.0.0/8.
	Address netip.Addr
	// LinkMbit is 0 for a link without a limit.
	RegionIndex, LinkMbit int
	Impairment            Impairment
}

// Run runs the result of newCommand on each machine, and returns when all have ended. The first
// failure cancels the context of the others. newCommand is called on a thread in the machine's
// namespace, which lasts as long as the command. Run needs the capabilities of root.
// It raises the priority of this process, so that commands that saturate the host do not delay the packets.
func Run(ctx context.Context, machines []Machine, mtu int, newCommand func(ctx context.Context, machineIndex int) *exec.Cmd) (Statistics, error) {
	restoreThreadPriority := raiseProcessPriority()
	attachments, forwarders := planForwarders(machines)
	forwardingContext, stopForwarding := context.WithCancel(context.WithoutCancel(ctx)) // A cancelled command needs the network until it exits.
	defer stopForwarding()
	commands, ctx := errgroup.WithContext(ctx)
	var attached sync.WaitGroup
	attached.Add(len(machines))
	attachErrors := make([]error, len(machines))
	for index, machine := range machines {
		commands.Go(func() error {
			runtime.LockOSThread() // The thread stays in the namespace, and ends with the goroutine.
			attachments[machine.Address].device, attachErrors[index] = enterNamespace(machine.Address, mtu)
			attached.Done()
			attached.Wait()
			if err := errors.Join(attachErrors...); err != nil {
				return attachErrors[index]
			}
			restoreThreadPriority() // The command inherits it.
			if err := newCommand(ctx, index).Run(); err != nil {
				return fmt.Errorf("machine %s: %w", machine.Address, err)
			}
			return nil
		})
	}
	attached.Wait()
	var forwarding sync.WaitGroup
	if errors.Join(attachErrors...) == nil {
		for _, next := range forwarders {
			forwarding.Go(func() { next.forwardPackets(forwardingContext) })
		}
	}
	err := commands.Wait()
	stopForwarding()
	forwarding.Wait()
	for _, own := range attachments {
		own.device.close()
	}
	return collectStatistics(forwarders), err
}

// planForwarders spreads machines over one forwarder for every two cores.
func planForwarders(machines []Machine) (map[netip.Addr]*attachment, []*forwarder) {
	attachments, startTime := map[netip.Addr]*attachment{}, time.Now()
	forwarders := make([]*forwarder, min(len(machines), max(runtime.GOMAXPROCS(0)/2, 1)))
	for index := range forwarders {
		forwarders[index] = &forwarder{destinations: attachments, startTime: startTime}
	}
	for index, machine := range machines {
		owner := forwarders[index%len(forwarders)]
		idleLink := link{Impairment: machine.Impairment, rateMbit: machine.LinkMbit}
		attachments[machine.Address] = &attachment{Machine: machine, forwarder: owner, uplink: idleLink, downlink: idleLink}
		owner.sources = append(owner.sources, attachments[machine.Address])
	}
	return attachments, forwarders
}
