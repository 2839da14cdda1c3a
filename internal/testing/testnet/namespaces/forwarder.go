package namespaces

import (
	"container/heap"
	"context"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	// tickDuration is the interval at which a busy forwarder handles its packets together. It reads a packet
	// up to that much late, and delivers it up to that much early, so the mean delay is right.
	tickDuration = 500 * time.Microsecond
	// maxIdleDuration is below the shortest delay between two machines, so no other forwarder has to wake this one.
	maxIdleDuration = 5 * time.Millisecond
	// maxReadCount bounds the packets of one machine in one tick.
	maxReadCount = 1024
)

// attachment connects a machine to the others. Only its forwarder uses the device and the links.
type attachment struct {
	Machine
	forwarder        *forwarder
	device           *device
	uplink, downlink link
}

// forwarder is one thread that reads and writes the devices of some machines. See journal/cpu-under-the-reference-load.md.
type forwarder struct {
	// destinations has every machine, and sources those of this forwarder.
	destinations map[netip.Addr]*attachment
	sources      []*attachment
	// startTime is the origin of every packet's dueAt.
	startTime time.Time

	mutex sync.Mutex
	// incoming has the packets that other forwarders have passed to this one since its last tick.
	incoming []*packet

	pending      packetHeap
	lastSequence uint64
	// packetCount packets have been delivered, lateCount of them more than maxPacketLag after they were due.
	packetCount, lateCount int64
}

// forwardPackets returns when ctx ends.
func (f *forwarder) forwardPackets(ctx context.Context) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readable := newPoller(f.sources)
	for ctx.Err() == nil {
		timeout := maxIdleDuration
		if len(f.pending) > 0 {
			timeout = min(timeout, f.pending[0].dueAt-tickDuration-time.Since(f.startTime))
		}
		indexes := readable.wait(timeout)
		tickAt := time.Since(f.startTime)
		for _, index := range indexes {
			f.readPackets(f.sources[index])
		}
		f.deliverPackets(tickAt + tickDuration)
		sleepThread(tickAt + tickDuration - time.Since(f.startTime))
	}
}

// readPackets passes what source has sent through its link, to the forwarders of the destinations.
func (f *forwarder) readPackets(source *attachment) {
	now := time.Since(f.startTime)
	for range maxReadCount {
		sent := acquirePacket(maxPacketBytes)
		if sent.data = sent.data[:source.device.read(sent.data)]; len(sent.data) == 0 {
			sent.release()
			return
		}
		if original := sent; len(original.data) <= maxCopiedBytes {
			sent = acquirePacket(len(original.data))
			copy(sent.data, original.data)
			original.release()
		}
		if sent.destination, sent.dueAt = f.destinations[parseDestination(sent.data)], now; sent.destination != nil && source.uplink.admitPacket(sent) {
			sent.dueAt += testnet.GetRoundTrip(source.RegionIndex, sent.destination.RegionIndex) / 2
			next := sent.destination.forwarder
			next.mutex.Lock()
			next.incoming = append(next.incoming, sent)
			next.mutex.Unlock()
		}
	}
}

// deliverPackets advances the packets for the machines of f until horizon.
func (f *forwarder) deliverPackets(horizon time.Duration) {
	f.mutex.Lock()
	for _, arriving := range f.incoming {
		f.schedulePacket(arriving)
	}
	f.incoming = f.incoming[:0]
	f.mutex.Unlock()
	for len(f.pending) > 0 && f.pending[0].dueAt <= horizon {
		switch next := heap.Pop(&f.pending).(*packet); {
		case next.hasPassedDownlink:
			f.packetCount++
			if time.Since(f.startTime)-next.dueAt > maxPacketLag {
				f.lateCount++
			}
			next.destination.device.write(next.data)
			next.release()
		case next.destination.downlink.admitPacket(next):
			next.hasPassedDownlink = true
			f.schedulePacket(next)
		}
	}
}

func (f *forwarder) schedulePacket(scheduled *packet) {
	f.lastSequence++
	scheduled.sequence = f.lastSequence
	heap.Push(&f.pending, scheduled)
}
