package schedule

import (
	"slices"
	"time"
)

const (
	// The share of late bodies is a moving average over lateShareDivisor responses. From minLossyShare they have a common cause.
	lateShareDivisor  = 8
	minLossyShare     = 1.0 / 3
	minLateBodyExcess = 80 * time.Millisecond
	// lossRecoveryTime is added to the timeouts meanwhile: TCP may need several retransmission timeouts.
	lossRecoveryTime = time.Second
	// Without a further body, that share stands for lateShareLifetime.
	lateShareLifetime = 2 * time.Second
)

// sharedLoss detects a link that drops packets before its queue delays the headers: many bodies are then late, from any server.
type sharedLoss struct {
	lateShare float64
	// lateSources holds up to lateShareDivisor servers whose last body was late, oldest first.
	lateSources []*server
	sampledAt   time.Time
}

func (l *sharedLoss) isCongested() bool { return l.lateShare >= minLossyShare }

// recordBody takes the time by which a body exceeded its prediction. A late one of lateSources is ignored: a congested
// reader lowers no rate and asks no other holder, so a few slow servers would otherwise keep all its reads.
func (l *sharedLoss) recordBody(now time.Time, source *server, excess time.Duration) {
	switch {
	case excess < minLateBodyExcess:
		l.lateShare -= l.lateShare / lateShareDivisor
		l.lateSources = slices.DeleteFunc(l.lateSources, func(other *server) bool { return other == source })
	case slices.Contains(l.lateSources, source):
		return
	default:
		l.lateShare += (1 - l.lateShare) / lateShareDivisor
		l.lateSources = append(slices.Delete(l.lateSources, 0, max(len(l.lateSources)+1-lateShareDivisor, 0)), source)
	}
	l.sampledAt = now
}

// expire forgets a share that no recent body confirms.
func (l *sharedLoss) expire(now time.Time) {
	if now.Sub(l.sampledAt) > lateShareLifetime {
		*l = sharedLoss{}
	}
}
