package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Errors with which [Service.Run] ends. After either, the owner starts the services again.
var (
	// ErrObsoleteLedger means that a signed recovery, or the operator, has replaced the ledger's history. The owner
	// abandons the ledger and the voting state. The anchor then admits only the new history.
	ErrObsoleteLedger = errors.New("another history has replaced that of the ledger")
	// ErrNewGeneration means that the ledger or the anchor has entered a generation, so that no state in memory applies.
	ErrNewGeneration = errors.New("a new generation has started")
)

const (
	// comparisonIntervalPerVoter spaces the comparisons with a random peer, up to the epoch interval.
	// The fewer voters a ledger has, the fewer old disks can fork it.
	comparisonIntervalPerVoter = 2 * time.Second
	// comparisonTimeout bounds the wait for a peer's chain.
	comparisonTimeout = 10 * time.Second
	// contactIntervalPerVoter makes the voters together dial the oldest server 8 times a second while it is unreachable.
	contactIntervalPerVoter = 125 * time.Millisecond
)

// historyChange is the reason for which Run ends, and the checkpoint to which the anchor then moves, if it does.
type historyChange struct {
	target *certificate.Checkpoint
	err    error
}

// buildLedgerPosition describes the ledger at state to [certificate.Decide].
func (s *Service) buildLedgerPosition(state *ledger.State) certificate.Position {
	own := certificate.Position{
		Checkpoint: state.Checkpoint(), Members: state.Members, GenesisVoters: membership.GetVoterKeys(s.ledger.Genesis().Members),
		IsVoter: slices.Contains(state.Voters, s.self), AcceptedHeaderHash: s.halts.get().AcceptedHeaderHash,
		FindHeaderHash: func(epoch uint64) (signing.Hash, bool) {
			hash, err := state.History.FindHeaderHash(epoch)
			return hash, err == nil
		},
	}
	if first, _ := state.History.FindRecovery(); first.Recovery != nil { // An error fails the ledger.
		own.Record = &first.Recovery.Record
	}
	return own
}

// buildPosition describes the server's newest header, which is the anchor's while the ledger at state is behind that.
func (s *Service) buildPosition(state *ledger.State) certificate.Position {
	own, anchor := s.buildLedgerPosition(state), s.anchor.Get().Checkpoint
	if anchor.Header.Epoch <= state.Header.Epoch {
		return own
	}
	if anchor.Header.RecordHash != state.Header.RecordHash {
		own.Record = nil
	}
	own.Checkpoint, own.IsVoter, own.FindHeaderHash = anchor, slices.Contains(anchor.Voters, s.self), nil
	return own
}

// ComparePeer compares the history of peer, which may be outside the membership, with the server's, and acts on the
// decision. If peer has a descendant, it returns when the ledger has fetched that or has stopped trying.
func (s *Service) ComparePeer(ctx context.Context, peer signing.PublicKey) {
	s.comparisonCount.Add(1)
	defer s.comparisonCount.Add(-1)
	s.sendRecoveryNotice(ctx, peer)
	if provenEpoch := s.compareHistories(ctx, peer); provenEpoch > 0 {
		s.Notify(peer, provenEpoch)
		s.awaitClaim(ctx, provenEpoch)
	}
}

// compareHistories returns the epoch of peer if the ledger can import it, and otherwise 0.
func (s *Service) compareHistories(ctx context.Context, peer signing.PublicKey) uint64 {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	state := s.ledger.Current()
	own := s.buildPosition(state)
	// Most peers are only behind or ahead, which a short chain shows.
	short, err := s.fetchSnapshot(ctx, peer, state.Checkpoint(), snapshotRequest{OwnEpoch: own.Header.Epoch, OmitsMembers: true}, &own.Checkpoint)
	if err != nil && !errors.Is(err, errNoProof) {
		return 0
	}
	latest := short.Chain.Latest.Header
	if hash, err := state.History.FindHeaderHash(latest.Epoch); err == nil && hash == latest.Hash() {
		s.conflicts.Delete(peer)
		return 0
	}
	var decision certificate.Decision
	s.verifyAnswer(func() { decision, _ = s.ledger.Decide(own, short.Chain) }) // After an error, the whole chain decides.
	if decision.Action == certificate.Import && own.Header == state.Header {
		s.conflicts.Delete(peer)
		return latest.Epoch
	}
	return s.compareWholeChain(ctx, peer)
}

// compareWholeChain is compareHistories for a peer whose epoch does not follow from the server's.
func (s *Service) compareWholeChain(ctx context.Context, peer signing.PublicKey) uint64 {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	state := s.ledger.Current()
	own := s.buildPosition(state)
	chain, decision, err := s.fetchDecision(ctx, own, peer)
	if err == nil && own.Header != state.Header && (decision.Action == certificate.Import || chain.Latest.Header == own.Header) {
		// The ledger may be from a backup of a history that the anchor has left.
		own = s.buildLedgerPosition(state)
		chain, decision, err = s.fetchDecision(ctx, own, peer)
	}
	if err != nil {
		return 0
	}
	if s.applyDecision(state, own, peer, chain, decision); decision.Action == certificate.Import {
		return chain.Latest.Header.Epoch
	}
	return 0
}

// fetchDecision fetches the chain of peer from the genesis, since no later epoch need be common to both histories.
func (s *Service) fetchDecision(ctx context.Context, own certificate.Position, peer signing.PublicKey) (certificate.Chain, certificate.Decision, error) {
	chain, err := s.fetchWholeChain(ctx, own.Header.Epoch, peer)
	var decision certificate.Decision
	if err == nil {
		s.verifyAnswer(func() { decision, err = s.ledger.Decide(own, chain) })
	}
	return chain, decision, err
}

// fetchWholeChain returns the certificates of peer, verified from the genesis, with its unverified proof for ownEpoch.
func (s *Service) fetchWholeChain(ctx context.Context, ownEpoch uint64, peer signing.PublicKey) (certificate.Chain, error) {
	genesis := certificate.GenesisCheckpoint(s.ledger.Genesis())
	snapshot, err := s.fetchSnapshot(ctx, peer, genesis, snapshotRequest{OwnEpoch: ownEpoch, OmitsMembers: true}, nil)
	var verified certificate.VerifiedChain
	if err == nil {
		s.verifyAnswer(func() { verified, err = certificate.VerifyCertificates(s.ledger.ArchiveID(), genesis, snapshot.Chain) })
	}
	verified.Chain.Ancestry = snapshot.Chain.Ancestry
	return verified.Chain, err
}

// applyDecision acts on a decision about chain, which peer has sent, for own while the ledger was at state.
func (s *Service) applyDecision(state *ledger.State, own certificate.Position, peer signing.PublicKey, chain certificate.Chain, decision certificate.Decision) {
	if decision.Action > certificate.Import && membership.GetGeneration(s.anchor.Get().Checkpoint.Header.Epoch) > membership.GetGeneration(own.Header.Epoch) {
		if own.Header == state.Header && s.ledger.Current() == state {
			s.changeHistory(nil, fmt.Errorf("%w: the anchor has followed a recovery that lost epoch=%d", ErrObsoleteLedger, state.Header.Epoch))
		}
		return
	}
	switch decision.Action {
	case certificate.Ignore, certificate.Import:
		s.conflicts.Delete(peer)
	case certificate.Follow:
		s.changeHistory(&decision.Verified.Checkpoint, fmt.Errorf("%w: %s", selectFollowCause(state, own), decision.Reason))
	case certificate.AwaitAcceptance, certificate.Halt:
		if isNew, err := s.halts.record(own.Header.Epoch, decision, chain); isNew {
			s.logger.Error("halting", "error", errors.Join(s.halts.check(own.Header.Epoch), err), "server", peer, "proof", s.halts.path)
			wakeup.Signal(s.halted)
		}
	case certificate.Report:
		// Only members are recorded, which bounds the map.
		if state.Members.FindAccount(peer) == membership.UnknownOperator {
			s.logger.Info("a server outside the membership has another history", "server", peer, "reason", decision.Reason)
		} else if _, isKnown := s.conflicts.Swap(peer, decision.Reason); !isKnown {
			s.logger.Warn("a server has another history, which does not affect this one", "server", peer, "reason", decision.Reason)
		}
	}
}

// selectFollowCause returns the error with which Run ends when the server leaves own while the ledger is at state.
// A ledger behind the anchor may be an ancestor of the new history, which the next comparison shows.
func selectFollowCause(state *ledger.State, own certificate.Position) error {
	if own.Header != state.Header {
		return ErrNewGeneration
	}
	return ErrObsoleteLedger
}

// changeHistory ends Run with err, and moves the anchor to target unless that is nil. Only the first call has an effect.
func (s *Service) changeHistory(target *certificate.Checkpoint, err error) {
	if !s.isChangingHistory.Swap(true) {
		s.historyChanges <- historyChange{target, err}
	}
}

// CheckHalted returns an error that wraps [ErrHalted] while the server must sign no vote and no freshness statement.
func (s *Service) CheckHalted() error {
	if s.isChangingHistory.Load() {
		return fmt.Errorf("%w: it is moving to another generation", ErrHalted)
	}
	epoch := s.getEpoch()
	if err := s.halts.check(epoch); err != nil || epoch >= s.anchor.Get().MinVotingEpoch {
		return err
	}
	return fmt.Errorf("%w: its operator has signed a recovery, which has not reached it; finish that with `mirrormesh recover sign`", ErrHalted)
}

// DescribeConflicts returns one sentence for each member whose history conflicts with the server's without halting it.
func (s *Service) DescribeConflicts() (descriptions []string) {
	for peer, reason := range s.conflicts.Range {
		descriptions = append(descriptions, fmt.Sprintf("Server %s has another history: %s.", peer, reason))
	}
	slices.Sort(descriptions)
	return descriptions
}

// checkAnchor halts the server if the anchor, or the archive file that it came from, contradicts the ledger in its generation.
func (s *Service) checkAnchor() {
	state, anchor := s.ledger.Current(), s.anchor.Get()
	header := anchor.Checkpoint.Header
	if header.Epoch > state.Header.Epoch || membership.GetGeneration(header.Epoch) < membership.GetGeneration(state.Header.Epoch) {
		return
	}
	hash, hashErr := state.History.FindHeaderHash(header.Epoch)
	voters, votersErr := s.ledger.FindVoters(header.Epoch + 1)
	if (hashErr == nil && hash != header.Hash()) || (votersErr == nil && !slices.Equal(voters.Voters, anchor.Checkpoint.Voters)) {
		decision := certificate.Decision{Action: certificate.Halt, Reason: fmt.Sprintf("the ledger's epoch=%d differs from that of the anchor file or the archive file", header.Epoch)}
		s.applyDecision(state, s.buildLedgerPosition(state), s.self, certificate.Chain{Latest: certificate.Certificate{Header: header, Commits: anchor.Commits}}, decision)
	}
}

// watchGeneration ends Run when the ledger leaves the generation in which the service was created.
func (s *Service) watchGeneration(ctx context.Context) {
	if s.ledger.WaitForEpoch(ctx, (s.generation+1)*membership.EpochsPerGeneration) == nil {
		s.changeHistory(nil, ErrNewGeneration)
	}
}

func (s *Service) getComparisonInterval() time.Duration {
	return min(time.Duration(len(s.ledger.Current().Voters))*comparisonIntervalPerVoter, s.ledger.Genesis().Policy.EpochInterval)
}

// comparePeers compares with each peer whose later epoch the ledger has refused, and periodically
// with a random one: no hint reveals a fork whose epoch numbers have passed the archive's.
func (s *Service) comparePeers(ctx context.Context) {
	timer := time.NewTimer(isolatedStartDelay) // An earlier comparison would delay the start.
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case peer := <-s.conflictingPeers:
			s.comparisonCount.Add(1)
			s.compareWholeChain(ctx, peer) // Its hint remains, in case it has a descendant.
			s.comparisonCount.Add(-1)
		case <-timer.C:
			timer.Reset(s.getComparisonInterval())
			// The first peers are those without a recent failure, which on a fork share it.
			if peers := s.pickPeers(membership.MaxOperatorCount); len(peers) > 0 {
				s.ComparePeer(ctx, peers[rand.IntN(len(peers))])
			}
		}
	}
}

// contactOldestServer dials the oldest active server while it is unreachable. If its whole machine is
// restored, it may know no other server, and it learns of the archive only from one that dials it.
// Every other server has it in each of its memberships.
func (s *Service) contactOldestServer(ctx context.Context) {
	isActive := func(server membership.Server) bool { return server.State == membership.ServerActive }
	// An interval of whole seconds shares its wake-up with the other loops.
	getInterval := func() time.Duration {
		interval := time.Duration(len(s.ledger.Current().Voters)) * contactIntervalPerVoter
		return cmp.Or(interval.Truncate(time.Second), interval)
	}
	for wakeup.SleepUntilTick(ctx, getInterval()) == nil {
		state := s.ledger.Current()
		index := slices.IndexFunc(state.Members.Servers, isActive)
		if index < 0 || (len(state.Voters) > 1 && !slices.Contains(state.Voters, s.self)) {
			continue
		}
		if oldest := state.Members.Servers[index].Key; !s.network.IsReachable(oldest) {
			s.poll(ctx, []signing.PublicKey{oldest}, 1)
		}
	}
}
