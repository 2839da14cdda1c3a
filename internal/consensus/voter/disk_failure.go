package voter

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// diskCheckInterval is the time between the checks of watchDisk, and between the reports of a failure.
	diskCheckInterval = 2 * time.Second
	// diskReportLifetime is the time after its last report at which a failure has ended.
	diskReportLifetime = 5 * diskCheckInterval
	// maxStepCheckCount is the number of checks that one step of the event loop may last. Unlike a
	// duration, it does not grow while the process is paused.
	maxStepCheckCount = 7
)

var errLoopBlocked = publicerror.Errorf("an access to the data directory has not returned; its disk is full or hangs")

// diskFailures holds the servers that run, but report that they cannot vote. It has at most one entry for each member.
type diskFailures struct {
	mutex   sync.Mutex
	reports map[signing.PublicKey]diskReport
}

type diskReport struct{ firstAt, lastAt time.Time }

func (r diskReport) isCurrent() bool { return time.Since(r.lastAt) < diskReportLifetime }

func (f *diskFailures) recordReport(server signing.PublicKey) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	report := f.reports[server]
	if !report.isCurrent() {
		report.firstAt = time.Now()
	}
	report.lastAt = time.Now()
	f.reports[server] = report
}

// measureFailure returns how long server has been reporting a failure, and false if it reports none.
func (f *diskFailures) measureFailure(server signing.PublicKey) (time.Duration, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if report := f.reports[server]; report.isCurrent() {
		return time.Since(report.firstAt), true
	}
	return 0, false
}

// HasDiskFailure reports whether server, which may be this one, says that its disk keeps it from voting.
func (s *Service) HasDiskFailure(server signing.PublicKey) bool {
	_, hasFailure := s.diskFailures.measureFailure(server)
	return hasFailure
}

// GetDiskError returns why this server's disk keeps it from voting, or nil. It never waits for the event loop.
func (s *Service) GetDiskError() error {
	if s.isLoopBlocked.Load() {
		return errLoopBlocked
	}
	s.status.mutex.Lock()
	defer s.status.mutex.Unlock()
	return s.status.saveError
}

// watchDisk tells every member while this voter has a disk error, since it still attests and answers probes.
func (s *Service) watchDisk(ctx context.Context) {
	var lastSequence uint64
	var checkCount int
	for wakeup.SleepUntilTick(ctx, diskCheckInterval) == nil {
		checkCount++
		// The commit of a large epoch may compute for longer, on a disk that works.
		isComputing := !s.config.Ledger.PollPendingAccess() && s.isCommitting.Load()
		if sequence := s.loopSequence.Load(); sequence != lastSequence || sequence%2 == 1 || isComputing {
			lastSequence, checkCount = sequence, 0
		}
		s.isLoopBlocked.Store(checkCount >= maxStepCheckCount)
		if s.GetDiskError() == nil {
			continue
		}
		s.diskFailures.recordReport(s.key)
		state := s.config.Ledger.Current()
		if !slices.Contains(state.Voters, s.key) {
			continue
		}
		for _, server := range state.Members.Servers {
			if server.State == membership.ServerActive && server.Key != s.key {
				s.config.Network.Send(server.Key, MethodDiskFailure, nil)
			}
		}
	}
}

func (s *Service) handleDiskFailure(_ context.Context, from signing.PublicKey, _ []byte) ([]byte, error) {
	s.diskFailures.recordReport(from)
	return nil, nil
}
