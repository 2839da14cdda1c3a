package schedule

import "time"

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
	lateShare  float64
	lastSource *server
	sampledAt  time.Time
}

func (l *sharedLoss) isCongested() bool { return l.lateShare >= minLossyShare }

// recordBody takes the time by which a body exceeded its prediction. Late ones of one server in a row count once.
func (l *sharedLoss) recordBody(now time.Time, source *server, excess time.Duration) {
	switch {
	case excess < minLateBodyExcess:
		l.lateShare -= l.lateShare / lateShareDivisor
	case source != l.lastSource:
		l.lateShare += (1 - l.lateShare) / lateShareDivisor
		l.lastSource = source
	}
	l.sampledAt = now
}

// expire forgets a share that no recent body confirms.
func (l *sharedLoss) expire(now time.Time) {
	if now.Sub(l.sampledAt) > lateShareLifetime {
		*l = sharedLoss{}
	}
}
