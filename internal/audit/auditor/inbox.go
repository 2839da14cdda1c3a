package auditor

import (
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Bounds on what waits for one step. Gossip delivers a bounded number of observations for each
// server, and each running audit has one result.
const (
	maxQueuedAttestationCount   = 4096
	maxQueuedSuspicionCount     = 64
	maxQueuedReceiptSampleCount = attestation.MaxVerdictCount
)

// suspicion is a group for which a server sent this one wrong bytes.
type suspicion struct {
	server signing.PublicKey
	object content.Object
	offset int64
}

// gossipEvents is what gossip has queued for the tracker.
type gossipEvents struct {
	attestations []attestation.Verified
	// needsReload is set when attestations were missed, so that the tracker reads the latest of each server.
	needsReload  bool
	observations []func(tracker *audit.Tracker, now time.Time)
}

// events is what other goroutines have queued for the audit loop.
type events struct {
	// duplicate is the latest attestation of another incarnation of this server's key.
	duplicate   *attestation.Statement
	completions []completion
	suspicions  []suspicion
	// referrals are to be sent, and receiptSamples have been received.
	referrals      []reportReferral
	receiptSamples []receiptSample
}

// completion applies the result of a task on the audit loop.
type completion func(now time.Time)

// startTask runs task on its own goroutine.
func (s *Service) startTask(task func() completion) {
	s.workers.Go(func() {
		complete := task()
		s.inbox.add(func(queued *events) { queued.completions = append(queued.completions, complete) })
	})
}

// inbox queues events for one loop without blocking.
type inbox[T any] struct {
	mutex  sync.Mutex
	queued T
	wake   chan struct{}
}

// subscribeToGossip queues attestations for the next tick. Reports wake the tracker.
func (s *Service) subscribeToGossip() {
	config := &s.config
	s.gossipInbox.wake, s.gossipInbox.queued.needsReload = make(chan struct{}, 1), true
	config.Gossip.OnAttestation(func(verified attestation.Verified) {
		s.gossipInbox.addForNextTick(func(queued *gossipEvents) {
			if len(queued.attestations) < maxQueuedAttestationCount {
				queued.attestations = append(queued.attestations, verified)
			} else {
				queued.needsReload = true
			}
		})
	})
	config.Gossip.OnEvidence(func(_ evidence.Evidence, finding evidence.Finding) {
		s.addObservation(func(tracker *audit.Tracker, _ time.Time) { tracker.Exclude(finding.Server) })
	})
	config.Gossip.OnLoss(func(loss challenge.Loss) {
		if response, err := loss.Verify(config.ArchiveID); err == nil {
			server, signedAt := loss.Server(), time.UnixMilli(response.UnixMilli)
			var samples []challenge.Sample
			for _, answer := range response.Answers {
				if answer.Status == challenge.StatusRetracted {
					samples = append(samples, challenge.Sample{ID: answer.ID, Index: answer.Index})
				}
			}
			s.addObservation(func(tracker *audit.Tracker, now time.Time) { tracker.ObserveLoss(server, signedAt, now, samples...) })
		}
	})
	config.Gossip.OnConflict(func(conflict evidence.VoteConflict) {
		epoch, err := conflict.Verify(config.ArchiveID)
		if err == nil && epoch+maxConflictEpochLag >= config.Ledger.Current().Header.Epoch {
			s.addObservation(func(tracker *audit.Tracker, now time.Time) { tracker.ObserveConflict(conflict.Server(), epoch, now) })
		}
	})
}

// maxConflictEpochLag is the age in epochs past which a vote conflict no longer makes a server
// unverified. Gossip repeats stored conflicts at every start.
const maxConflictEpochLag = 8

func (s *Service) addObservation(observe func(*audit.Tracker, time.Time)) {
	s.gossipInbox.add(func(queued *gossipEvents) { queued.observations = append(queued.observations, observe) })
}

func (i *inbox[T]) addForNextTick(edit func(queued *T)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	edit(&i.queued)
}

func (i *inbox[T]) add(edit func(queued *T)) {
	i.addForNextTick(edit)
	i.wakeLoop()
}

func (i *inbox[T]) wakeLoop() { wakeup.Signal(i.wake) }

func (i *inbox[T]) take() (taken T) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken, i.queued = i.queued, taken
	return taken
}

// Inbox receives notifications for one [Service]. The services that send them are built before it.
type Inbox struct {
	inbox[events]
	changes chan struct{}
}

// NewInbox returns an empty inbox.
func NewInbox() *Inbox {
	return &Inbox{inbox[events]{wake: make(chan struct{}, 1)}, make(chan struct{}, 1)}
}

// NotifyChange makes the service read the inventory and the repairs now, or a quarter of a tick after the last such read.
func (i *Inbox) NotifyChange() { wakeup.Signal(i.changes) }

// ReportWrongBytes tells the service that server sent it bytes of object, at or after offset, that
// failed verification. It challenges that group at the next tick. It does not block.
func (i *Inbox) ReportWrongBytes(server signing.PublicKey, object content.Object, offset int64) {
	i.addForNextTick(func(queued *events) {
		if len(queued.suspicions) < maxQueuedSuspicionCount {
			queued.suspicions = append(queued.suspicions, suspicion{server, object, offset})
		}
	})
}
