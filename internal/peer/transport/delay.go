package transport

import (
	"slices"
	"time"
)

const (
	// delayProbeCount is the number of operators whose links ProbeDelay measures.
	delayProbeCount = 7
	// minQueueingDelay is the excess over a link's shortest round trip that counts as a delay.
	minQueueingDelay = 30 * time.Millisecond
	maxRoundTripAge  = time.Second
)

// roundTrips times the pings of one link. The link's mutex guards it.
type roundTrips struct {
	// unansweredCount pings await their pongs. sentAt is the time of the first, or zero once that is answered.
	unansweredCount  int
	sentAt           time.Time
	shortest, latest time.Duration
	measuredAt       time.Time
}

// ProbeDelay reports whether the round trips to most of the probed operators are well above their
// minimum, which means that this server's own link has a queue. It does not wait: it judges the
// pings of the calls in the last second, and sends new ones.
func (t *Transport) ProbeDelay() (isDelayed bool) {
	links, delayedCount := t.selectProbedLinks(), 0
	for _, l := range links {
		if l.readQueueingDelay() > minQueueingDelay {
			delayedCount++
		}
		l.measureRoundTrip()
	}
	return 2*delayedCount > len(links)
}

// selectProbedLinks prefers old links, whose minimum round trip predates the present load.
func (t *Transport) selectProbedLinks() (selected []*link) {
	var links []*link
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.peers {
		if p.current != nil && p.current.account != nil {
			links = append(links, p.current)
		}
	}
	slices.SortFunc(links, func(a, b *link) int { return a.openedAt.Compare(b.openedAt) })
	for _, l := range links {
		hasOperator := slices.ContainsFunc(selected, func(other *link) bool { return other.account == l.account })
		if !hasOperator && len(selected) < delayProbeCount {
			selected = append(selected, l)
		}
	}
	return selected
}

// readQueueingDelay returns 0 without a recent measurement.
func (l *link) readQueueingDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.roundTrips
	roundTrip := r.shortest
	if time.Since(r.measuredAt) < maxRoundTripAge {
		roundTrip = r.latest
	}
	if !r.sentAt.IsZero() && !r.measuredAt.IsZero() {
		roundTrip = max(roundTrip, time.Since(r.sentAt))
	}
	return roundTrip - r.shortest
}

func (l *link) measureRoundTrip() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.roundTrips.unansweredCount == 0 {
		l.sendPingLocked()
	}
}

func (l *link) sendPingLocked() {
	if l.enqueueLocked(&message{kind: kindPing}) != nil {
		return
	}
	if l.roundTrips.unansweredCount == 0 {
		l.roundTrips.sentAt = time.Now()
	}
	l.roundTrips.unansweredCount++
}

func (l *link) recordPong() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.roundTrips
	r.unansweredCount = max(r.unansweredCount-1, 0)
	if r.sentAt.IsZero() {
		return
	}
	r.latest = time.Since(r.sentAt)
	if r.measuredAt.IsZero() || r.latest < r.shortest {
		r.shortest = r.latest
	}
	r.measuredAt = time.Now()
	r.sentAt = time.Time{}
}
