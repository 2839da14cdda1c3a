package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// localOperatorIndex is the pool budget of the changes of [Service.Enqueue].
	localOperatorIndex = -1
	// lookaheadCount is the number of upcoming proposers that a voter probes.
	lookaheadCount = 4
	// maxWakeShift caps the interval between wake messages at 2^4 halves of the round timeout.
	maxWakeShift = 4
)

// watchdog makes a voter that holds a pending change wake the others if the proposer is
// suspected or slow. Until then, the other voters run no timer.
type watchdog struct {
	deadline  time.Duration
	wakeCount int
	// followsWake is set if the previous epoch needed a wake message. Its proposer may have
	// omitted the change, and proposes again if its round was not round 0.
	followsWake bool
}

// Enqueue offers a change that every voter receives by gossip, such as evidence, to this
// server's own proposals until it is certified or rejected. It never blocks. If too many wait it
// drops the change, and loads dropped evidence again once the others are decided.
func (s *Service) Enqueue(change changeset.Change) {
	entry := &poolEntry{change: change, hash: change.Hash(), byteCount: len(signing.Encode(change)), operatorIndex: localOperatorIndex, isLocal: true}
	select {
	case s.enqueued <- entry:
	default:
		s.dropLocalEntry(entry, fmt.Errorf("%w: %d are queued", ErrBusy, maxLocalEntryCount))
	}
}

func (s *Service) dropLocalEntry(entry *poolEntry, cause error) {
	s.config.Logger.Warn("dropping a change", "error", cause)
	if entry.change.Evidence != nil {
		s.droppedEvidence.Store(entry.change.Evidence.Server(), true)
	}
}

func (s *Service) reloadDroppedEvidence() {
	var servers []signing.PublicKey
	for server := range s.droppedEvidence.Range {
		s.droppedEvidence.Delete(server)
		if servers = append(servers, server.(signing.PublicKey)); len(servers) == maxLocalEntryCount {
			break
		}
	}
	if len(servers) == 0 {
		return
	}
	s.workers.Go(func() {
		for _, server := range servers {
			if found, isStored := s.config.LoadEvidence(server); isStored {
				s.Enqueue(changeset.Change{Evidence: &found})
			}
		}
	})
}

func (s *Service) addLocalEntry(entry *poolEntry) {
	if s.isRejected(entry) {
		return
	}
	entry.classify(s.parent.Members)
	if err := s.pool.add(entry, s.parent.Header.Epoch); err != nil {
		s.dropLocalEntry(entry, err)
		return
	}
	s.wake()
}

// admitChange adds a checked change to the pool, and returns the position before any proposal of it.
func (s *Service) admitChange(ctx context.Context, entry *poolEntry) (epoch.Position, error) {
	var position epoch.Position
	done := make(chan error, 1)
	err := s.post(ctx, func() {
		s.followLedger()
		position, entry.submittedAt = s.machine.Position(), s.getElapsed()
		entry.classify(s.parent.Members)
		err := s.pool.add(entry, s.parent.Header.Epoch)
		done <- err
		if err == nil {
			s.perform(s.machine.Tick(s.getElapsed()))
			s.probeProposer(0, s.config.Policy.RoundTimeout/4)
		}
	})
	if err == nil {
		err = <-done
	}
	return position, err
}

// removeCertifiedChanges drops the large changes that the epochs after s.parent, up to newestEpoch,
// certified. They are the oldest of the pool, so they would displace pending ones from a proposal.
func (s *Service) removeCertifiedChanges(newestEpoch uint64) {
	if s.parent == nil || (s.pool.total.byteCount <= epoch.MaxInlineBytes && len(s.cache.listChanges()) == 0) {
		return
	}
	isCertified := map[signing.Hash]bool{}
	for number := newestEpoch; number > s.parent.Header.Epoch && number+entryEpochCount > newestEpoch; number-- {
		hashes, _ := s.config.Ledger.ListChangeHashes(number) // Without the set, BuildProposal finds them.
		for _, hash := range hashes {
			isCertified[hash] = true
		}
	}
	s.pool.removeIf(func(entry *poolEntry) bool { return isCertified[entry.hash] })
	s.cache.removeIf(func(cached *cachedChange) bool { return isCertified[cached.hash] })
}

func (s *Service) isRejected(entry *poolEntry) bool {
	// The full check of a publication may take seconds, and this is the event loop.
	_, err := s.config.Ledger.ScreenChange(entry.change)
	rejection, ok := errors.AsType[*changeset.Rejection](cmp.Or(err, s.refusals.checkChange(s.parent.Members, entry.change)))
	return (ok && rejection.Code != changeset.CodeDeferred) || s.hasStaleQuorumCheck(entry) || s.isAbandoned(entry)
}

// isAbandoned reports whether no request waits for entry. It could undo a later command if it were certified.
func (s *Service) isAbandoned(entry *poolEntry) bool {
	return !entry.isLocal && s.getElapsed()-entry.submittedAt > entryTimeout
}

func (s *Service) getProposer(roundOffset uint64) signing.PublicKey {
	position := s.machine.Position()
	return s.parent.Voters[epoch.ProposerIndex(position.Epoch, position.Round+roundOffset, len(s.parent.Voters))]
}

func (s *Service) probeProposer(roundOffset uint64, maxAge time.Duration) {
	if proposer := s.getProposer(roundOffset); proposer != s.key && s.machine.Status().Phase != epoch.PhaseNotVoting {
		s.detector.probe(proposer, maxAge)
	}
}

// probeProposers opens links to the upcoming proposers, and learns which of them are down,
// once per round. The next epoch's proposers are among those of the next rounds.
func (s *Service) probeProposers() {
	position := s.machine.Position()
	position.HasProposal = false
	if position == s.probed {
		return
	}
	s.probed = position
	s.probeLookahead(s.config.Policy.RoundTimeout)
}

// probeLargeProposer probes the proposer of a large or slow change set once per round timeout, since only traffic
// reveals a failed link. It returns the deadline of its next call.
func (s *Service) probeLargeProposer() time.Duration {
	if !s.machine.Status().IsAwaitingSlowProposal {
		return epoch.Never
	}
	s.probeProposer(0, s.config.Policy.RoundTimeout)
	return s.getElapsed() + s.config.Policy.RoundTimeout
}

func (s *Service) probeLookahead(maxAge time.Duration) {
	for offset := range uint64(lookaheadCount) {
		s.probeProposer(offset, maxAge)
	}
}

// wake starts this voter's round timer, and checks which of the next proposers run.
func (s *Service) wake() {
	s.perform(s.machine.Wake(s.getElapsed()))
	if !s.machine.Position().HasProposal {
		s.probeLookahead(s.config.Policy.RoundTimeout / 4)
	}
}

// watchPool runs the watchdog after each event.
func (s *Service) watchPool() {
	now, state := s.getElapsed(), &s.watchdog
	// Only the certificate of the epoch in which Restart finished shows which earlier votes took effect.
	isRestartEpoch := s.restartEpoch == s.machine.Position().Epoch
	if (len(s.pool.entries) == 0 && !isRestartEpoch) || s.machine.Status().Phase == epoch.PhaseNotVoting {
		state.deadline = epoch.Never
		return
	}
	if state.deadline == epoch.Never {
		// The proposer needs time to receive and check the large changes that this voter holds.
		largeBytes := min(max(0, s.pool.total.byteCount-epoch.MaxInlineBytes), changeset.MaxSetBytes)
		state.deadline = now + s.config.Policy.RoundTimeout/2 + getSubmitTime(largeBytes)/4
	}
	// The short delay lets an honest proposal arrive, or a round that is skipped in advance end.
	if state.wakeCount == 0 && !s.machine.Position().HasProposal && (state.followsWake || s.isSuspected(s.parent.Members, s.getProposer(0))) {
		state.deadline = min(state.deadline, now+s.config.Policy.RoundTimeout/16)
	}
	if now < state.deadline {
		return
	}
	// A proposal wakes the voters itself. One that reached only this voter leaves it stalled.
	if s.machine.Position().HasProposal && s.machine.Status().Phase != epoch.PhaseStalled {
		state.deadline, state.followsWake = now+s.config.Policy.RoundTimeout/2, false
		return
	}
	// Drop certified and rejected changes up to the first that is still pending.
	hasPending := false
	s.pool.removeIf(func(entry *poolEntry) bool {
		hasPending = hasPending || (!entry.isLocal && !s.isRejected(entry))
		return !hasPending && !entry.isLocal
	})
	state.wakeCount++
	state.deadline = now + s.config.Policy.RoundTimeout/2<<min(state.wakeCount, maxWakeShift)
	if len(s.pool.entries) == 0 && !isRestartEpoch {
		*state = watchdog{deadline: epoch.Never}
	}
	if !hasPending && !isRestartEpoch {
		return
	}
	request := signing.Encode(s.machine.Position())
	for _, voter := range s.parent.Voters {
		if voter != s.key {
			s.config.Network.Send(voter, MethodWake, request)
		}
	}
	s.wake()
}
