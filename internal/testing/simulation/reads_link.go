package simulation

import (
	"math/rand/v2"
	"time"
)

const (
	// A packet that no later one follows is sent again after retransmissionTimeout. That is one loss in tailLossDivisor.
	retransmissionTimeout = 200 * time.Millisecond
	tailLossDivisor       = 4
	// delayInterval is how long one added delay lasts. There is none in the first interval of each delayPeriod.
	delayInterval = 100 * time.Millisecond
	delayPeriod   = 3 * time.Second
)

// linkImpairment describes a reader's machine whose link drops or delays packets. The zero value does neither.
type linkImpairment struct {
	// bufferTime, if not 0, is the queue beyond which the link drops packets.
	bufferTime time.Duration
	// maxAddedDelay, if not 0, adds from a fifth of it up to it to each round trip, whatever the load.
	maxAddedDelay time.Duration
}

// computeAddedDelay returns the same value for all requests of one delayInterval.
func (i linkImpairment) computeAddedDelay(now time.Duration) time.Duration {
	if i.maxAddedDelay == 0 || now%delayPeriod < delayInterval {
		return 0
	}
	return i.maxAddedDelay - time.Duration(rand.New(rand.NewPCG(uint64(now/delayInterval), 4)).Int64N(int64(i.maxAddedDelay*4/5)))
}

// retransmitIfDropped reports whether the reader's buffer is full, and then calls retransmit when the packet arrives again.
func retransmitIfDropped(q *readRequest, retransmit func()) bool {
	r, w := q.job.reader, q.job.reader.world
	if r.bufferTime == 0 || r.linkBusyUntil-w.now <= r.bufferTime {
		return false
	}
	delay := q.roundTrip + r.bufferTime
	if w.readerRandom.IntN(tailLossDivisor) == 0 {
		delay += retransmissionTimeout
	}
	if !q.isClosedAtMirror {
		w.runAfter(delay, retransmit)
	}
	return true
}
