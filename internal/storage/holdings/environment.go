package holdings

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// environment is the ledger, the store, the log and the counters, which every part of a [Service] uses. It is immutable.
type environment struct {
	config  Config
	logger  *slog.Logger
	store   *objectstore.Store
	metrics metrics
	clock   *clockSteps
}

// logFailure reports whether err is not nil.
func (e *environment) logFailure(task string, err error) bool {
	if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, errLedgerBehind) {
		e.logger.Warn("storage task failed", "task", task, "error", err)
	}
	return err != nil
}

func (e *environment) getLedgerEpoch() uint64 { return e.config.Ledger.Current().Header.Epoch }

func (e *environment) getShard(id content.ID) uint32 {
	return content.Shard(id, e.config.Policy.ShardBits)
}

// isCaughtUp is false while the ledger may be older than the objects, and may lack the epoch that published one again.
func (e *environment) isCaughtUp() bool {
	select {
	case <-e.config.Ready:
		return true
	default:
		return e.config.Ready == nil
	}
}

func (e *environment) waitUntilCaughtUp(ctx context.Context) error {
	if e.isCaughtUp() {
		return nil
	}
	select {
	case <-e.config.Ready:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// visitLive calls visit for each live object of shard, with whether the store has it.
func (e *environment) visitLive(shard uint32, visit func(record ledger.ObjectRecord, isPresent bool)) error {
	if e.config.Ledger.ShardSummary(shard).FileCount == 0 {
		return nil
	}
	var visitErr error
	err := e.config.Ledger.ScanShard(shard, func(record ledger.ObjectRecord) bool {
		if record.IsLive() {
			var isPresent bool
			isPresent, visitErr = e.store.Has(record.Object)
			if visitErr == nil {
				visit(record, isPresent)
			}
		}
		return visitErr == nil
	})
	err = errors.Join(err, visitErr)
	if err != nil {
		return fmt.Errorf("scan shard=%d: %w", shard, err)
	}
	return nil
}

func (e *environment) getScrubInterval() time.Duration {
	return min(e.config.Policy.RetentionPeriod/scrubsPerRetention, maxScrubInterval)
}

// trigger wakes one goroutine. Wake-ups that arrive while it works are merged into one.
type trigger chan struct{}

func newTrigger() trigger { return make(trigger, 1) }

func (t trigger) fire() { wakeup.Signal(t) }

// acquireSlot takes a slot of a semaphore. The caller releases it by receiving.
func acquireSlot(ctx context.Context, slots chan struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type locker struct{ mutex sync.Mutex }

func (l *locker) withLock(access func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	access()
}
