package schedule

import "time"

// RequestTrace describes a request that has ended, for any reason.
type RequestTrace struct {
	Mirror *Mirror
	// PieceIndex is 0 for a lookup.
	IsLookup   bool
	PieceIndex int64
	// The job began at QueuedAt, and the reader's window admitted it at AdmittedAt.
	QueuedAt, AdmittedAt time.Time
	// SentAt follows the set-up of a new connection. RespondedAt is zero without a header.
	StartedAt, SentAt, RespondedAt, EndedAt time.Time
	// ReportedWait and IsFetching are from the header.
	ReportedWait  time.Duration
	IsFetching    bool
	ReceivedBytes int64
	// IsComplete means that a piece has all its bytes from this request on.
	IsComplete bool
}

func traceAttempt(now time.Time, a *Attempt) {
	if j := a.job; j.task.Trace != nil {
		j.task.Trace(RequestTrace{
			Mirror: a.Mirror, IsLookup: j.isLookup(), PieceIndex: j.task.PieceIndex, QueuedAt: j.startedAt, AdmittedAt: j.admittedAt,
			StartedAt: a.startedAt, SentAt: a.sentAt, RespondedAt: a.respondedAt, EndedAt: now,
			ReportedWait: a.load.Wait, IsFetching: a.isFetching, ReceivedBytes: a.receivedBytes, IsComplete: a.pendingBytes == 0,
		})
	}
}
