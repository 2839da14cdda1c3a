package namespaces

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// By default, a link's buffer holds defaultBufferDuration of its rate, and at least minBufferBytes.
const (
	defaultBufferDuration = 25 * time.Millisecond
	minBufferBytes        = 512 << 10
)

// Impairment changes both directions of a machine's link. The zero value changes nothing.
type Impairment struct {
	// BufferDuration, if not 0, is the time that the buffer holds.
	BufferDuration time.Duration
	// MaxStall, if not 0, releases packets in bursts, at random intervals from a fifth of it up to it.
	// A tunnel on a descheduled CPU does that. It adds delay and leaves the rate unchanged.
	MaxStall time.Duration
}

// link is one direction of a machine's connection, with a drop-tail buffer. Packets stay in order.
type link struct {
	Impairment
	// rateMbit is 0 for a link without a limit.
	rateMbit                               int
	busyUntil, lastArrivalAt, stalledUntil time.Duration
	// droppedCount packets have found the buffer full.
	droppedCount int64
}

func (l *link) computeSendTime(byteCount int) time.Duration {
	if l.rateMbit == 0 {
		return 0
	}
	return time.Duration(byteCount) * 8 * time.Microsecond / time.Duration(l.rateMbit)
}

// admitPacket moves sent.dueAt from its arrival to its departure. It reports false, and releases sent, if the buffer is full.
func (l *link) admitPacket(sent *packet) bool {
	// A packet that the emulation has delayed must not count the later ones that overtook it as a full buffer.
	l.lastArrivalAt = max(l.lastArrivalAt, sent.dueAt)
	if l.busyUntil-l.lastArrivalAt > max(cmp.Or(l.BufferDuration, defaultBufferDuration), l.computeSendTime(minBufferBytes)) {
		l.droppedCount++
		sent.release()
		return false
	}
	l.busyUntil = max(l.busyUntil, sent.dueAt) + l.computeSendTime(len(sent.data))
	for l.MaxStall > 0 && l.stalledUntil < l.busyUntil {
		l.stalledUntil += l.MaxStall - rand.N(l.MaxStall-l.MaxStall/5)
	}
	sent.dueAt = max(l.busyUntil, l.stalledUntil)
	return true
}
