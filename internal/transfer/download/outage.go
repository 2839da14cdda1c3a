package download

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// DefaultOutageTimeout is how long a transfer that has begun keeps trying while nothing arrives.
	DefaultOutageTimeout           = 15 * time.Minute
	firstRetryDelay, maxRetryDelay = time.Second, 8 * time.Second
	// A failure is final once servers have answered during maxAnsweredAttemptCount attempts. The start
	// and the end of an outage can each explain one of those.
	maxAnsweredAttemptCount = 3
)

// MayBeOutage reports whether err is a failure of every mirror that a lost network can explain.
func MayBeOutage(err error) bool {
	failed, ok := errors.AsType[*Error](err)
	return ok && !errors.Is(err, ErrRetired) && !failed.isDefinitive()
}

// RepeatDuringOutage calls attempt, with exponential backoff, while mayRepeat accepts its error and the reader seems
// to be cut off. isOutage means that the last attempt has failed, and that no server has answered any request meanwhile.
func (d *Downloader) RepeatDuringOutage(ctx context.Context, attempt func() error, mayRepeat func(error) bool) (isOutage bool, err error) {
	for retryCount, answeredCount := 0, 0; ; retryCount++ {
		answerCount := d.Statistics().AnswerCount
		if err = attempt(); err == nil || ctx.Err() != nil {
			return false, err
		}
		if isOutage = d.Statistics().AnswerCount == answerCount; !isOutage {
			answeredCount++
		}
		if answeredCount == maxAnsweredAttemptCount || !mayRepeat(err) {
			return isOutage, err
		}
		if err := wakeup.Sleep(ctx, backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)); err != nil {
			return false, err
		}
	}
}
