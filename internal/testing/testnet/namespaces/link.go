package namespaces

import "time"

// A link's buffer holds bufferDuration of its rate, and at least minBufferBytes.
const (
	bufferDuration = 25 * time.Millisecond
	minBufferBytes = 512 << 10
)

// link is one direction of a machine's connection, with a drop-tail buffer. Packets stay in order.
type link struct {
	// rateMbit is 0 for a link without a limit.
	rateMbit                 int
	busyUntil, lastArrivalAt time.Duration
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
	if l.busyUntil-l.lastArrivalAt > max(bufferDuration, l.computeSendTime(minBufferBytes)) {
		l.droppedCount++
		sent.release()
		return false
	}
	l.busyUntil = max(l.busyUntil, sent.dueAt) + l.computeSendTime(len(sent.data))
	sent.dueAt = l.busyUntil
	return true
}
