package voter

import (
	"context"
	"errors"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// The peer methods.
const (
	// MethodMessage is one-way, and carries an [epoch.Message] with at most
	// [epoch.MaxInlineBytes] of change set.
	MethodMessage = "epoch.message/1"
	// MethodBulkMessage is one-way, and carries an [epoch.Message] with a larger change set.
	MethodBulkMessage = "epoch.bulk-message/1"
	// MethodSubmit takes a [SubmitRequest] of at most [epoch.MaxInlineBytes], and returns the
	// receiver's [epoch.Position] once the change is in its pool.
	MethodSubmit = "voter.submit/1"
	// MethodBulkSubmit is MethodSubmit for a larger request.
	MethodBulkSubmit = "voter.bulk-submit/1"
	// MethodSubmitByHash is MethodBulkSubmit with a hash in place of the change. It fails unless the receiver has cached that,
	// and returns nothing if the receiver refuses it.
	MethodSubmitByHash = "voter.submit-by-hash/1"
	// MethodSubmitBroadcast is MethodSubmitByHash from a voter which claims that a quorum has cached the change.
	MethodSubmitBroadcast = "voter.submit-broadcast/1"
	// MethodQueryChanges takes the hashes of changes that the sender has cached, and returns one byte for each: 1 if that change is cached, and otherwise 0.
	MethodQueryChanges = "voter.query-changes/1"
	// MethodReplicate takes a [SubmitRequest] from a voter, and caches its change without submitting it.
	MethodReplicate = "voter.replicate/1"
	// MethodCompactProposal is one-way, and carries a proposal that names cached changes by their hashes.
	MethodCompactProposal = "epoch.compact-proposal/1"
	// MethodDelegate takes a [changeset.Change] of at most [epoch.MaxInlineBytes] from a server
	// without a vote, submits it, and returns the number of the epoch that has its effect.
	MethodDelegate = "voter.delegate/1"
	// MethodWake is one-way, and carries the [epoch.Position] of a voter whose pending change
	// the proposer has not certified. The receiver starts its round timer.
	MethodWake = "voter.wake/1"
	// MethodProbe takes nothing or proposerProbe, and has an empty response. It opens a link and shows that the peer runs.
	MethodProbe = "voter.probe/1"
	// MethodPosition has an empty request, and returns the receiver's [epoch.Position], whose epoch is 0 while it starts.
	MethodPosition = "voter.position/1"
	// MethodDiskFailure is one-way and empty. A voter repeats it while its disk keeps it from voting.
	MethodDiskFailure = "voter.disk-failure/1"
)

// wakeBurstCount is the number of wake messages that one voter may send at once. It regains
// one per round timeout, which bounds the empty epochs that a Byzantine voter can cause.
const wakeBurstCount = 4

// maxScreenedSizeFactor bounds a screened request, in multiples of its publication's size.
// The publisher does not sign the receipts, so any member can pad a copy with them.
const maxScreenedSizeFactor = 2

// SubmitRequest hands a change to an upcoming proposer.
type SubmitRequest struct {
	// Epoch is the certified epoch against which the sender found Change valid.
	Epoch  uint64           `cbor:"1,keyasint"`
	Change changeset.Change `cbor:"2,keyasint"`
}

func (s *Service) registerHandlers() {
	const envelopeBytes = 1 << 10
	high := func(maxBytes int) transport.Options {
		return transport.Options{MaxBytes: maxBytes, Priority: transport.PriorityHigh}
	}
	bulk := func(maxBytes int) transport.Options {
		return transport.Options{MaxBytes: maxBytes, Priority: transport.PriorityBulk}
	}
	network := s.config.Network
	network.Handle(MethodMessage, high(epoch.MaxControlBytes), s.handleMessage)
	network.Handle(MethodBulkMessage, bulk(epoch.MaxControlBytes+epoch.MaxChangeSetBytes), s.handleMessage)
	network.Handle(MethodSubmit, high(epoch.MaxInlineBytes), s.handleSubmit)
	network.Handle(MethodBulkSubmit, bulk(changeset.MaxChangeBytes+envelopeBytes), s.handleSubmit)
	network.Handle(MethodReplicate, bulk(changeset.MaxChangeBytes+envelopeBytes), s.handleReplicate)
	network.Handle(MethodCompactProposal, high(epoch.MaxControlBytes), s.handleCompactProposal)
	// These three have the normal priority, so that they wait for no change on the same link.
	network.Handle(MethodSubmitByHash, transport.Options{MaxBytes: envelopeBytes}, s.newSubmitByHashHandler(false))
	network.Handle(MethodSubmitBroadcast, transport.Options{MaxBytes: envelopeBytes}, s.newSubmitByHashHandler(true))
	network.Handle(MethodQueryChanges, transport.Options{}, s.replicator.answerQuery)
	// A delegated change waits for a whole epoch, so it must not hold the budget of votes.
	network.Handle(MethodDelegate, bulk(epoch.MaxInlineBytes), s.handleDelegate)
	network.Handle(MethodWake, high(envelopeBytes), s.handleWake)
	network.Handle(MethodDiskFailure, high(envelopeBytes), s.handleDiskFailure)
	network.Handle(MethodPosition, high(envelopeBytes), s.status.handlePosition)
	network.Handle(MethodProbe, high(envelopeBytes), s.handleProbe)
}

// proposerProbe is the request of [MethodProbe] that is answered once the receiver could propose.
var proposerProbe = []byte{1}

// handleProbe delays a proposerProbe during a slow store. The others then skip this voter's round instead of timing out.
func (s *Service) handleProbe(ctx context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
	if s.config.FindUnstoredHeader == nil || len(request) == 0 {
		return nil, nil
	}
	if header, _, ok := s.config.FindUnstoredHeader(); ok {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return nil, s.config.Ledger.WaitForEpoch(ctx, header.Epoch)
	}
	return nil, nil
}

func (s *Service) handleMessage(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	message, err := epoch.ParseMessage(request)
	if err != nil {
		s.metrics.invalidMessages.Inc()
		return nil, err
	}
	s.detector.recordContact(from)
	return nil, s.post(ctx, func() {
		s.followLedger()
		s.receiveMessage(from, message)
	})
}

func (s *Service) receiveMessage(from signing.PublicKey, message *epoch.Message) {
	effects, err := s.machine.Receive(s.getElapsed(), from, message)
	if err != nil {
		s.metrics.invalidMessages.Inc()
		s.config.Logger.Warn("ignoring a peer that sent an invalid message", "peer", from, "error", err)
	}
	s.perform(effects)
}

func (s *Service) handleSubmit(ctx context.Context, from signing.PublicKey, data []byte) ([]byte, error) {
	request, err := signing.Decode[SubmitRequest](data)
	if err != nil {
		return nil, err
	}
	return s.serveSubmission(ctx, from, request, len(data))
}

// canScreen reports whether [changeset.State.Screen] suffices for an expensive change that arrived in byteCount bytes.
func canScreen(change changeset.Change, byteCount int) bool {
	return change.Files != nil && byteCount <= max(epoch.MaxInlineBytes, maxScreenedSizeFactor*len(change.Files.Publication.Payload))
}

func (s *Service) serveSubmission(ctx context.Context, from signing.PublicKey, request SubmitRequest, byteCount int) ([]byte, error) {
	if request.Epoch > s.config.Ledger.Current().Header.Epoch {
		s.config.NotifyEpoch(from, request.Epoch)
		waitCtx, cancel := context.WithTimeout(ctx, s.config.Policy.RoundTimeout)
		defer cancel()
		_ = s.config.Ledger.WaitForEpoch(waitCtx, request.Epoch) // The check below decides.
	}
	position, err := s.admitRequest(ctx, from, request, byteCount, canScreen(request.Change, byteCount))
	if errors.Is(err, errDuplicatePublication) {
		position, err = s.admitRequest(ctx, from, request, byteCount, false)
	}
	if err != nil {
		return nil, err
	}
	return signing.Encode(position), nil
}

// admitRequest checks the change of request, or only screens it, and adds it to the pool.
func (s *Service) admitRequest(ctx context.Context, from signing.PublicKey, request SubmitRequest, byteCount int, mayScreen bool) (epoch.Position, error) {
	account := s.config.Ledger.Current().Members.FindAccount(from)
	isScreened, err := s.checkSubmittedChange(ctx, account, request.Change, byteCount, mayScreen)
	if err != nil {
		return epoch.Position{}, err
	}
	entry := newPoolEntry(request.Change, byteCount, from, account)
	state := s.config.Ledger.Current()
	_, entry.endsVote = s.previewVoters(state, request.Change)
	entry.checkedEpoch, entry.isScreened = min(request.Epoch, state.Header.Epoch), isScreened
	s.cacheChange(entry)
	return s.admitChange(ctx, entry)
}

// checkSubmittedChange checks change, or with mayScreen only screens it if that check is expensive.
// Every proposer receives every waiting change, and checks in full only the screened ones that it proposes.
func (s *Service) checkSubmittedChange(ctx context.Context, account int, change changeset.Change, byteCount int, mayScreen bool) (isScreened bool, _ error) {
	if err := s.config.CheckHistory(); err != nil {
		return false, err
	}
	result := s.checker.checkIfInexpensive(ctx, change, byteCount)
	if !errors.Is(result.err, changeset.ErrExpensive) {
		return false, s.applyRefusals(result, change)
	}
	if !mayScreen {
		return false, s.applyRefusals(s.checker.checkInSlot(ctx, account, change, change.Hash()), change)
	}
	release, err := s.checker.acquireSlot(ctx, account)
	if err != nil {
		return false, err
	}
	defer release()
	_, err = s.config.Ledger.ScreenChange(change)
	return true, err
}

func (s *Service) handleWake(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	position, err := signing.Decode[epoch.Position](request)
	if err != nil {
		return nil, err
	}
	return nil, s.post(ctx, func() {
		s.followLedger()
		if position.Epoch > s.machine.Position().Epoch {
			s.config.NotifyEpoch(from, position.Epoch-1)
		}
		if position.Epoch != s.machine.Position().Epoch || !s.isVoter(from) {
			return
		}
		if s.wakeLimiters[from] == nil {
			s.wakeLimiters[from] = rate.NewLimiter(rate.Every(s.config.Policy.RoundTimeout), wakeBurstCount)
		}
		if s.wakeLimiters[from].Allow() {
			s.wake()
		}
	})
}
