package voter

import (
	"cmp"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// perform carries out the effects of one step, in the order that [epoch.Effects] requires.
func (s *Service) perform(effects epoch.Effects) {
	if effects.IsCongested {
		s.replicator.recordCongestion()
	}
	if s.unsaved == nil && s.unsavedAnchor == nil {
		s.sendAll(effects.Messages)
	}
	s.unsaved, s.unsavedAnchor = cmp.Or(effects.State, s.unsaved), cmp.Or(effects.Anchor, s.unsavedAnchor)
	isSaved := s.saveState()
	s.reportRestart(isSaved)
	if isSaved {
		s.sendAll(effects.MessagesAfterSave)
		for _, decision := range effects.Decisions {
			s.commitDecision(decision)
		}
	}
	for _, hint := range effects.EpochHints {
		s.config.NotifyEpoch(hint.Peer, hint.Epoch)
	}
	for _, doubleVote := range effects.DoubleVotes {
		s.workers.Go(func() { s.reportDoubleVote(doubleVote) })
	}
}

// saveState syncs the unsaved state and then the anchor, and reports whether nothing remains. In the
// other order, a crash between the two would look like the loss of a lock.
func (s *Service) saveState() bool {
	if s.unsaved == nil && s.unsavedAnchor == nil {
		return true
	}
	startedAt := time.Now()
	var err error
	if s.unsaved != nil {
		if err = s.store.save(*s.unsaved); err == nil {
			s.recordLock(*s.unsaved)
			s.unsaved = nil
		}
	}
	if s.unsavedAnchor != nil && err == nil {
		if err = s.config.Anchor.SaveVoting(*s.unsavedAnchor, s.parent.Checkpoint(), s.parent.Certificate.Commits); err == nil {
			s.unsavedAnchor = nil
		}
	}
	s.metrics.saveSeconds.Observe(time.Since(startedAt).Seconds())
	if s.status.setSaveError(err) && err != nil {
		s.config.Logger.Error("not voting until the voting state can be saved", "error", err)
	}
	return err == nil
}

// reportRestart reports the end of Restart once the locks that it has adopted are saved.
func (s *Service) reportRestart(isSaved bool) {
	status := s.machine.Status()
	if status.Phase == epoch.PhaseNotVoting {
		status.RestartEpoch = 0
	}
	if status.RestartEpoch != s.restartEpoch && (isSaved || status.RestartEpoch == 0) {
		s.restartEpoch = status.RestartEpoch
		s.config.Observer.OnRestart(s.restartEpoch)
	}
}

// recordLock reports the lock of a saved state to the observer.
func (s *Service) recordLock(state epoch.State) {
	if state.Lock != nil {
		s.config.Observer.OnLock(state.Lock.Header)
	}
}

func (s *Service) sendAll(envelopes []epoch.Envelope) {
	// The envelopes for the relays of one proposal are consecutive, and share its vote.
	var proposalVote *epoch.SignedVote
	isCompact := false
	for _, envelope := range envelopes {
		if message := envelope.Message; message.Kind == epoch.KindProposal && message.Vote.Voter == s.key && len(message.ChangeSet) > epoch.MaxInlineBytes {
			if message.Vote != proposalVote {
				proposalVote, isCompact = message.Vote, s.sendCompactProposal(message)
			}
			if isCompact {
				continue
			}
		}
		method, data := MethodMessage, signing.Encode(envelope.Message)
		if len(envelope.Message.ChangeSet) > epoch.MaxInlineBytes {
			method = MethodBulkMessage
		}
		for _, peer := range envelope.To {
			s.config.Network.Send(peer, method, data)
		}
	}
}

func (s *Service) commitDecision(decision epoch.Decision) {
	header := decision.Certificate.Header
	if header.Epoch <= s.config.Ledger.Current().Header.Epoch {
		return
	}
	// No other voter remembers a sole voter's epoch, and its anchor follows its ledger. So nobody learns of one that the ledger lacks.
	isSoleVoter := len(s.parent.Voters) == 1
	if decision.From == s.key && !isSoleVoter {
		s.notifySubmitters(decision)
	}
	set, err := s.application.decodeSet(decision.ChangeSet)
	if err == nil {
		s.isCommitting.Store(true)
		err = s.config.Commit(decision.Certificate, set)
		s.isCommitting.Store(false)
	}
	if decision.From == s.key && isSoleVoter && err == nil {
		s.notifySubmitters(decision)
	}
	if err != nil {
		s.config.Logger.Warn("could not commit an epoch", "epoch", header.Epoch, "peer", decision.From, "error", err)
		_, isRejection := errors.AsType[*changeset.Rejection](err)
		if isRejection || errors.Is(err, certificate.ErrInvalid) || errors.Is(err, signing.ErrMalformed) || errors.Is(err, changeset.ErrHeaderMismatch) {
			s.machine.Distrust(decision.From)
		}
	}
}

// notifySubmitters sends a certificate that this proposer assembled to the waiting servers that do not vote.
func (s *Service) notifySubmitters(decision epoch.Decision) {
	var submitters []signing.PublicKey
	for _, submitter := range s.pool.listSubmitters() {
		if !s.isVoter(submitter) {
			submitters = append(submitters, submitter)
		}
	}
	if len(submitters) == 0 {
		return
	}
	message := &epoch.Message{
		Kind: epoch.KindDecision, Epoch: decision.Certificate.Header.Epoch,
		Header: &decision.Certificate.Header, Quorum: &decision.Certificate.Commits,
	}
	if len(decision.ChangeSet) <= epoch.MaxInlineBytes {
		message.ChangeSet = decision.ChangeSet
	}
	s.sendAll([]epoch.Envelope{{To: submitters, Message: message}})
}

func (s *Service) reportDoubleVote(doubleVote epoch.DoubleVote) {
	first, second := doubleVote.First, doubleVote.Second
	var err error
	if first.Vote.Incarnation == second.Vote.Incarnation {
		err = s.config.SubmitEvidence(evidence.NewDoubleVote(s.config.ArchiveID, first.Assemble(), second.Assemble()))
	} else {
		err = s.config.SubmitConflict(evidence.VoteConflict{First: first.Assemble(), Second: second.Assemble()})
	}
	s.metrics.doubleVotes.Inc()
	s.config.Logger.Warn("a voter signed two headers", "voter", first.Voter, "type", first.Vote.Type.String(),
		"epoch", first.Vote.Epoch, "round", first.Vote.Round, "error", err)
}
