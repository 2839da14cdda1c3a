package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// largeRecheckInterval is the number of epochs between expensive checks of a change that waits.
	// Each costs thousands of reads, and the change rarely becomes invalid meanwhile.
	largeRecheckInterval = 16
	// largeRecheckDelay is the time without a new epoch after which a skipped check is made.
	largeRecheckDelay = time.Second
	// maxRetryShift caps the interval between a submitter's retries at 2^4 quarters of the round timeout.
	maxRetryShift = 4
	// submitBytesPerSecond is the transfer rate that retries assume: one cold, distant, shared link.
	submitBytesPerSecond = 256 << 10
)

var errNotReady = publicerror.Errorf("the server is starting, and has not yet caught up with its peers")

func getSubmitTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / submitBytesPerSecond
}

// Submit sends change to the upcoming proposers until this server has committed an epoch with
// its effect, and returns that epoch. A *[changeset.Rejection] is this server's own verdict on
// the change, never a peer's. After any other error the change may still be certified.
func (s *Service) Submit(ctx context.Context, change changeset.Change) (uint64, error) {
	return s.submit(ctx, change, true)
}

func (s *Service) submit(ctx context.Context, change changeset.Change, mayDelegate bool) (uint64, error) {
	startedAt := time.Now()
	select {
	case <-s.config.Ready:
	default:
		return 0, errNotReady
	}
	if err := s.config.CheckHistory(); err != nil {
		return 0, publicerror.Errorf("%w", err) // /v1/status has it too.
	}
	ctx, cancel := context.WithCancel(ctx)
	state := s.config.Ledger.Current()
	submission := &submission{
		service: s, change: change, hash: change.Hash(), byteCount: len(signing.Encode(change)), checkedEpoch: state.Header.Epoch,
		sentEpochs: map[signing.PublicKey]uint64{}, replies: make(chan submitReply),
	}
	defer submission.calls.Wait()
	defer cancel()
	for {
		ledgerChanged := s.config.Ledger.Changed()
		appliedEpoch, err := submission.findOutcome(ctx)
		if appliedEpoch != 0 {
			s.metrics.submitSeconds.Observe(time.Since(startedAt).Seconds())
		}
		if appliedEpoch != 0 || err != nil {
			return appliedEpoch, err
		}
		if err := submission.checkQuorum(ctx); err != nil {
			return 0, err
		}
		if mayDelegate {
			mayDelegate = false
			submission.calls.Go(func() { s.delegate(ctx, change) })
		}
		if err := submission.forwardUntil(ctx, ledgerChanged); err != nil {
			return 0, err
		}
	}
}

// submission is the state of one call of Submit.
type submission struct {
	service   *Service
	change    changeset.Change
	hash      signing.Hash
	byteCount int
	// checkedEpoch is the newest epoch that is known not to hold the change.
	checkedEpoch uint64
	// requestEpoch is that of request. A membership change has passed checkRemainingQuorum in it.
	requestEpoch uint64
	request      []byte
	// cached is nil unless the change is a large publication.
	cached *cachedChange
	// broadcast is zero unless this server has sent the change to all voters.
	broadcast  broadcast
	checkCount int
	// isCheckSkipped is set if the change was not checked in the newest epoch, and isCheckDue if it must be.
	isCheckSkipped, isCheckDue bool
	// sentEpochs holds the certified epoch at which each voter was last sent the change.
	sentEpochs map[signing.PublicKey]uint64
	// failedVoters and unreachableVoters list those that refused the change, and those that could not be reached, in this epoch.
	failedVoters, unreachableVoters []signing.PublicKey
	replies                         chan submitReply
	calls                           sync.WaitGroup
}

type submitReply struct {
	voter    signing.PublicKey
	position epoch.Position
	err      error
}

// findOutcome returns the epoch that has the change, or its rejection, or neither while it is pending.
func (u *submission) findOutcome(ctx context.Context) (uint64, error) {
	checker := u.service.checker
	for isRefreshed := false; ; {
		if appliedEpoch := u.searchNewEpochs(); appliedEpoch != 0 {
			return appliedEpoch, nil
		}
		u.checkCount++
		result := checker.checkIfInexpensive(ctx, u.change, u.byteCount)
		isExpensive := errors.Is(result.err, changeset.ErrExpensive)
		u.isCheckSkipped = isExpensive && u.request != nil && u.checkCount%largeRecheckInterval != 0 && !isRefreshed && !u.isCheckDue
		if u.isCheckSkipped {
			return 0, nil
		} else if isExpensive {
			result = checker.checkInSlot(ctx, localAccount, u.change, u.hash)
		}
		err := u.service.applyRefusals(result, u.change)
		rejection, isRejection := errors.AsType[*changeset.Rejection](err)
		if !isRejection {
			return 0, err
		}
		// The verdict may be about an epoch that holds the change. A new check instead could lag behind the epochs for ever.
		switch appliedEpoch := u.searchNewEpochs(); {
		case appliedEpoch != 0:
			return appliedEpoch, nil
		case rejection.Code == changeset.CodeDeferred:
			return 0, nil
		case rejection.Code == changeset.CodeApplied:
			return cmp.Or(rejection.Epoch, result.epoch), nil
		case isRefreshed:
			return 0, rejection
		default:
			// The change may depend on an epoch that this server has not seen.
			if err := u.service.config.Refresh(ctx); err != nil {
				return 0, fmt.Errorf("%w: %w", publicerror.Errorf("the change is invalid in epoch=%d, which may not be the newest", u.checkedEpoch), err)
			}
			isRefreshed = true
		}
	}
}

// searchNewEpochs looks for the change in the epochs committed since the last search, because a
// later change may already have undone its effect. It returns 0 if none holds it.
func (u *submission) searchNewEpochs() uint64 {
	newest := u.service.config.Ledger.Current().Header.Epoch
	for last := min(newest, u.checkedEpoch+ledger.RecentSetCount); u.checkedEpoch < last; {
		u.checkedEpoch++
		hashes, err := u.service.config.Ledger.ListChangeHashes(u.checkedEpoch)
		if err == nil && slices.Contains(hashes, u.hash) {
			return u.checkedEpoch
		}
	}
	u.checkedEpoch = newest
	return 0
}

// checkQuorum runs checkRemainingQuorum and encodes the request, at first and after each change of voters. It broadcasts a new large publication.
func (u *submission) checkQuorum(ctx context.Context) error {
	state := u.service.config.Ledger.Current()
	if u.request != nil && !hasVoterChangeSince(state, u.change, u.requestEpoch) {
		return nil
	}
	if err := u.service.checkRemainingQuorum(ctx, state, u.change); err != nil {
		return err
	}
	u.requestEpoch, u.request = state.Header.Epoch, signing.Encode(SubmitRequest{Epoch: state.Header.Epoch, Change: u.change})
	if s := u.service; u.cached == nil && isLargePublication(u.change, len(u.request)) {
		isNew := s.cache.findChange(u.hash) == nil
		u.cached = s.cacheChange(newPoolEntry(u.change, len(u.request), s.key, state.Members.FindAccount(s.key)))
		if isNew && !s.replicator.isEnabled() && canBroadcast(state, s.key, len(u.request)) {
			u.broadcast = broadcastChange(ctx, s.config.Network, state, s.key, u.request, &u.calls)
		}
	}
	clear(u.sentEpochs)
	return nil
}

// forwardUntil sends the change to more and more upcoming proposers until the next epoch, or until a check is due.
// The first one proposes it. The others wake the voters if it does not, and replace it.
func (u *submission) forwardUntil(ctx context.Context, ledgerChanged <-chan struct{}) error {
	s := u.service
	state := s.config.Ledger.Current()
	start := epoch.Position{Epoch: state.Header.Epoch + 1}
	u.failedVoters, u.unreachableVoters = nil, nil
	firstDelay := s.config.Policy.RoundTimeout/4 + getSubmitTime(len(u.request))
	retry := time.NewTimer(firstDelay)
	defer retry.Stop()
	reconnect := time.NewTicker(s.config.Policy.RoundTimeout)
	defer reconnect.Stop()
	var recheck <-chan time.Time
	if u.isCheckDue = false; u.isCheckSkipped {
		recheck = time.After(largeRecheckDelay)
	}
	for retryCount := 0; ; {
		u.sendToProposers(ctx, state, start, u.getTargetCount(retryCount))
		select {
		case <-ctx.Done():
			return publicerror.Errorf("submit change: %s: %w", s.Status().Explanation, ctx.Err())
		case <-s.stopped:
			return ErrStopped
		case <-ledgerChanged:
			return nil
		case <-recheck:
			u.isCheckDue = true
			return nil
		case <-reconnect.C: // The retries of a large change are too far apart to notice the end of an outage.
			u.unreachableVoters = slices.DeleteFunc(u.unreachableVoters, s.config.Network.IsReachable)
		case <-retry.C:
			retryCount++
			if retryCount%maxRetryShift == 0 {
				// A voter may have restarted with an empty pool.
				u.failedVoters, u.sentEpochs = nil, map[signing.PublicKey]uint64{}
			}
			retry.Reset(firstDelay << min(retryCount, maxRetryShift))
		case reply := <-u.replies:
			u.followReply(ctx, state, reply)
		}
	}
}

// getTargetCount returns how many proposers get the change. A paused one looks reachable, so
// a small change or a hash goes to several at once, and each retry doubles their number.
func (u *submission) getTargetCount(retryCount int) int {
	if len(u.request) > epoch.MaxInlineBytes && !u.broadcast.hasQuorum {
		return 1 + retryCount
	}
	return lookaheadCount << min(retryCount, maxRetryShift-1)
}

// followReply sends the change to the proposer that a voter's position names. The position is unproven.
func (u *submission) followReply(ctx context.Context, state *ledger.State, reply submitReply) {
	position := reply.position
	if reply.err != nil {
		switch {
		case errors.Is(reply.err, transport.ErrUnreachable):
			u.unreachableVoters = append(u.unreachableVoters, reply.voter)
		case len(u.request) > epoch.MaxInlineBytes:
			return // A busy voter keeps its turn until the next retry, or overload would send a large change to every voter.
		default:
			u.failedVoters = append(u.failedVoters, reply.voter)
		}
		delete(u.sentEpochs, reply.voter)
		return
	}
	if position.Epoch > state.Header.Epoch+1 {
		u.service.config.NotifyEpoch(reply.voter, position.Epoch-1)
	}
	if position.HasProposal {
		position = epoch.Position{Epoch: position.Epoch + 1}
	}
	if position.Epoch > state.Header.Epoch {
		u.sendToProposers(ctx, state, position, 1)
	}
}

// sendToProposers sends the change to the first count usable proposers from position on, unless they have it.
func (u *submission) sendToProposers(ctx context.Context, state *ledger.State, position epoch.Position, count int) {
	for offset := 0; offset < len(state.Voters) && count > 0; offset++ {
		voter := state.Voters[epoch.ProposerIndex(position.Epoch, position.Round+uint64(offset), len(state.Voters))]
		if slices.Contains(u.failedVoters, voter) || slices.Contains(u.unreachableVoters, voter) {
			continue
		}
		// A suspected voter is not counted, but gets a small change: the suspicion may be old.
		if !u.service.isSuspected(state.Members, voter) {
			count--
		} else if len(u.request) > epoch.MaxInlineBytes {
			continue
		}
		if sentEpoch, wasSent := u.sentEpochs[voter]; !wasSent || sentEpoch+entryEpochCount/2 < state.Header.Epoch {
			u.sentEpochs[voter] = state.Header.Epoch
			requestEpoch, request := u.requestEpoch, u.request
			u.calls.Go(func() { u.callVoter(ctx, voter, requestEpoch, request) })
		}
	}
}

// sendRequest sends a large publication only to a voter that does not accept its hash.
func (u *submission) sendRequest(ctx context.Context, voter signing.PublicKey, requestEpoch uint64, request []byte) ([]byte, error) {
	network := u.service.config.Network
	if len(request) <= epoch.MaxInlineBytes {
		return network.Call(ctx, voter, MethodSubmit, request)
	}
	if u.cached == nil {
		return network.Call(ctx, voter, MethodBulkSubmit, request)
	}
	submitByHash := func(method string, fallback func() ([]byte, error)) ([]byte, error) {
		response, err := network.Call(ctx, voter, method, signing.Encode(submitByHashRequest{Epoch: requestEpoch, Hash: u.hash}))
		if _, isRemote := errors.AsType[*transport.RemoteError](err); isRemote {
			return fallback() // The voter lacks the change or the method.
		}
		return response, err
	}
	sendChange := func() ([]byte, error) { return network.Call(ctx, voter, MethodBulkSubmit, request) }
	submitChange := func() ([]byte, error) {
		return submitByHash(MethodSubmitByHash, func() ([]byte, error) {
			if len(u.cached.transferSlot) == 0 {
				return u.cached.runTransfer(ctx, sendChange)
			}
			// The voter may receive a copy while this one waits.
			return u.cached.runTransfer(ctx, func() ([]byte, error) { return submitByHash(MethodSubmitByHash, sendChange) })
		})
	}
	if u.broadcast.waitForCopy(ctx, voter); u.broadcast.hasQuorum {
		return submitByHash(MethodSubmitBroadcast, submitChange)
	}
	return submitChange()
}

func (u *submission) callVoter(ctx context.Context, voter signing.PublicKey, requestEpoch uint64, request []byte) {
	reply := submitReply{voter: voter}
	response, err := u.sendRequest(ctx, voter, requestEpoch, request)
	reply.err = err
	if err == nil {
		reply.position, reply.err = signing.Decode[epoch.Position](response)
	}
	select {
	case u.replies <- reply:
	case <-ctx.Done():
	}
}
