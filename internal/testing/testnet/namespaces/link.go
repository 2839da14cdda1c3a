package namespaces

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A link's buffer holds bufferDuration of its rate, and at least minBufferBytes.
	bufferDuration = 25 * time.Millisecond
	minBufferBytes = 512 << 10
	maxQueuedCount = 1 << 16
	// timerSlack is how early a packet may leave a link. It saves a timer for each packet.
	timerSlack = 250 * time.Microsecond
)

// link is one direction of a connection, with a drop-tail buffer. Packets stay in order.
type link struct {
	// rateMbit is 0 for a link with only a delay.
	rateMbit int
	delay    time.Duration
	queue    chan *packet

	mutex                    sync.Mutex
	busyUntil, lastArrivalAt time.Time
	// droppedCount packets have found the buffer full.
	droppedCount atomic.Int64
}

// startLink returns a link that passes each packet to deliver when it is due, until ctx ends.
func startLink(ctx context.Context, rateMbit int, delay time.Duration, deliver func(*packet)) *link {
	l := &link{rateMbit: rateMbit, delay: delay, queue: make(chan *packet, maxQueuedCount)}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case next := <-l.queue:
				time.Sleep(time.Until(next.dueAt) - timerSlack)
				deliver(next)
			}
		}
	}()
	return l
}

func (l *link) computeSendTime(byteCount int) time.Duration {
	if l.rateMbit == 0 {
		return 0
	}
	return time.Duration(byteCount) * 8 * time.Microsecond / time.Duration(l.rateMbit)
}

// sendPacket queues or drops sent, which arrives at sent.dueAt.
func (l *link) sendPacket(sent *packet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A packet that the emulation has delayed must not count the later ones that overtook it as a full buffer.
	if sent.dueAt.After(l.lastArrivalAt) {
		l.lastArrivalAt = sent.dueAt
	}
	wait := max(l.busyUntil.Sub(l.lastArrivalAt), 0)
	if len(l.queue) == cap(l.queue) || (l.rateMbit > 0 && wait > max(bufferDuration, l.computeSendTime(minBufferBytes))) {
		l.droppedCount.Add(1)
		sent.release()
		return
	}
	startAt := sent.dueAt
	if l.busyUntil.After(startAt) {
		startAt = l.busyUntil
	}
	l.busyUntil = startAt.Add(l.computeSendTime(len(sent.data)))
	sent.dueAt = l.busyUntil.Add(l.delay)
	l.queue <- sent
}
