package auditor

import (
	"sync"
	"sync/atomic"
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

// events is what other goroutines have queued for the loop.
type events struct {
	attestations []attestation.Verified
	// needsReload is set when attestations were missed, so that the loop reads the latest of each server.
	needsReload  bool
	observations []func(tracker *audit.Tracker, now time.Time)
	results      []*examination
	suspicions   []suspicion
	// referrals are to be sent, and receiptSamples have been received.
	referrals      []reportReferral
	receiptSamples []receiptSample
}

// inbox queues events without blocking. Attestations wait for the next tick; the rest wake the loop.
type inbox struct {
	mutex      sync.Mutex
	queued     events
	wake       chan struct{}
	needsScrub atomic.Bool
}

func (i *inbox) subscribe(config Config) {
	i.wake, i.queued.needsReload = make(chan struct{}, 1), true
	config.Gossip.OnAttestation(func(verified attestation.Verified) {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		if len(i.queued.attestations) < maxQueuedAttestationCount {
			i.queued.attestations = append(i.queued.attestations, verified)
		} else {
			i.queued.needsReload = true
		}
	})
	config.Gossip.OnEvidence(func(_ evidence.Evidence, finding evidence.Finding) {
		i.addObservation(func(tracker *audit.Tracker, _ time.Time) { tracker.Exclude(finding.Server) })
	})
	config.Gossip.OnLoss(func(loss challenge.Loss) {
		if response, err := loss.Verify(config.ArchiveID); err == nil {
			server, signedAt := loss.Server(), time.UnixMilli(response.UnixMilli)
			i.addObservation(func(tracker *audit.Tracker, now time.Time) { tracker.ObserveLoss(server, signedAt, now) })
		}
	})
	config.Gossip.OnConflict(func(conflict evidence.VoteConflict) {
		epoch, err := conflict.Verify(config.ArchiveID)
		if err == nil && epoch+maxConflictEpochLag >= config.Ledger.Current().Header.Epoch {
			i.addObservation(func(tracker *audit.Tracker, now time.Time) { tracker.ObserveConflict(conflict.Server(), epoch, now) })
		}
	})
}

// maxConflictEpochLag is the age in epochs past which a vote conflict no longer makes a server
// unverified. Gossip repeats stored conflicts at every start.
const maxConflictEpochLag = 8

func (i *inbox) addObservation(observe func(*audit.Tracker, time.Time)) {
	i.add(func(queued *events) { queued.observations = append(queued.observations, observe) })
}

func (i *inbox) add(edit func(queued *events)) {
	i.mutex.Lock()
	edit(&i.queued)
	i.mutex.Unlock()
	i.wakeLoop()
}

func (i *inbox) wakeLoop() {
	wakeup.Signal(i.wake)
}

func (i *inbox) take() events {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	taken := i.queued
	i.queued = events{}
	return taken
}

// ReportWrongBytes tells the service that server sent it bytes of object, at or after offset, that
// failed verification. It challenges that group at the next tick. It does not block.
func (s *Service) ReportWrongBytes(server signing.PublicKey, object content.Object, offset int64) {
	s.inbox.mutex.Lock()
	defer s.inbox.mutex.Unlock()
	if queued := &s.inbox.queued; len(queued.suspicions) < maxQueuedSuspicionCount {
		queued.suspicions = append(queued.suspicions, suspicion{server, object, offset})
	}
}
