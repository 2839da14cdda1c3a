package ledger

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// serialScheduler runs one compaction at a time, and starts the next when it ends. Pebble's default
// scheduler wakes ten times a second to notice a changed concurrency limit, and ours is constant.
// See journal/idle-cost.md.
type serialScheduler struct {
	database pebble.DBForCompaction
	// isRunning is set from a grant until its Done. Pebble holds its own mutex in TrySchedule, so
	// this is not guarded by grantMutex, which is held in calls to Pebble.
	isRunning      atomic.Bool
	isUnregistered atomic.Bool
	grantMutex     sync.Mutex
}

func (s *serialScheduler) Register(_ int, database pebble.DBForCompaction) { s.database = database }

// Unregister returns once no call to the database is in progress.
func (s *serialScheduler) Unregister() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isUnregistered.Store(true)
}

func (s *serialScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if s.isUnregistered.Load() || !s.isRunning.CompareAndSwap(false, true) {
		return false, nil
	}
	return true, s
}

// Done clears isRunning before it asks for a waiting compaction, so a request that TrySchedule
// refused is always seen.
func (s *serialScheduler) Done() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	for s.isRunning.Store(false); !s.isUnregistered.Load(); s.isRunning.Store(false) {
		if isWaiting, _ := s.database.GetWaitingCompaction(); !isWaiting || !s.isRunning.CompareAndSwap(false, true) || s.database.Schedule(s) {
			return
		}
	}
}

func (*serialScheduler) UpdateGetAllowedWithoutPermission()                {}
func (*serialScheduler) Started()                                          {}
func (*serialScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*serialScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
