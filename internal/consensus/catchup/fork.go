package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrObsoleteLedger is wrapped by the error of [Service.Run] if the ledger is, or may be, on a branch
// that its voters began from old disks. The owner discards the ledger and the voting state, and
// starts again. The anchor then admits only the archive's own branch.
var ErrObsoleteLedger = errors.New("the ledger descends from an old copy of the archive")

const (
	// comparisonIntervalPerVoter spaces the comparisons with a random peer, up to the epoch interval.
	// The fewer voters a ledger has, the fewer old disks can fork it.
	comparisonIntervalPerVoter = 2 * time.Second
	// comparisonTimeout bounds the wait for a peer's chain.
	comparisonTimeout = 10 * time.Second
	// contactIntervalPerVoter makes the voters together dial the oldest server 8 times a second while it is unreachable.
	contactIntervalPerVoter = 125 * time.Millisecond
)

// detectObsoleteLedger checks a ledger at state against first, a verified certificate of its own
// voters. It trusts no other signer, so former voters cannot move a server to another branch.
func detectObsoleteLedger(state *ledger.State, self signing.PublicKey, first certificate.Certificate) error {
	header, nextEpoch := first.Header, state.Header.Epoch+1
	isConflict := header.Epoch < nextEpoch || (header.Epoch == nextEpoch && header.ParentHash != state.HeaderHash)
	// A server that has signed a later epoch was restored. It may have certified other epochs since if its
	// voters tolerate no lost disk, or if they have been replaced and so are outside the fault bound.
	mayHaveForked := state.Voters.QuorumSize() == len(state.Voters) || (state.Header.Epoch > 0 && header.ChangesVoters())
	switch {
	case header.VoterSetHash != state.Header.NextVoterSetHash:
		return nil
	case isConflict && header.ChangesVoters():
		// A change of voters prevails over whatever the former voters have signed instead of it.
		return fmt.Errorf("%w: it has forked, and lacks the change of its voters in epoch=%d", ErrObsoleteLedger, header.Epoch)
	case mayHaveForked && header.Epoch >= nextEpoch && header.ParentHash != state.HeaderHash && hasSigner(first, state.Voters, self):
		// An import cannot always check the descent of the membership.
		return fmt.Errorf("%w: it ends at epoch=%d, and this server has signed epoch=%d", ErrObsoleteLedger, state.Header.Epoch, header.Epoch)
	}
	return nil
}

// findLastVoterEpoch returns the last epoch that changed a voter, according to the certified membership. The ledger may
// have changed its voters, and changed them back, since the base of a chain was read or in epochs that an import omitted.
func findLastVoterEpoch(state *ledger.State) (epoch uint64) {
	for _, operator := range state.Members.Operators {
		epoch = max(epoch, operator.VoterEpoch)
	}
	return epoch
}

// checkBranch stops the service if verified, a chain from an epoch of the ledger, shows that the ledger is obsolete.
func (s *Service) checkBranch(verified certificate.VerifiedChain) error {
	state := s.ledger.Current()
	lastChangeEpoch := findLastVoterEpoch(state)
	first, transitions := verified.Chain.Latest, verified.Chain.Transitions
	isLater := func(transition certificate.Transition) bool {
		return transition.Certificate.Header.Epoch > lastChangeEpoch
	}
	if index := slices.IndexFunc(transitions, isLater); index >= 0 {
		first = transitions[index].Certificate
	}
	if first.Header.Epoch <= lastChangeEpoch {
		return nil
	}
	return s.reportObsolete(verified.Checkpoint, detectObsoleteLedger(state, s.self, first))
}

// checkParent stops the service if next, which peer sent for the epoch after state, proves that the voters of
// state have certified another parent. Either history may be the lost one, so the voters' current ledgers decide.
// Only the shorter history is ever abandoned. checkBranch covers a certificate that changes the voters.
func (s *Service) checkParent(ctx context.Context, state *ledger.State, next certificate.Certificate, peer signing.PublicKey) error {
	if next.Header.ParentHash == state.HeaderHash || next.Header.ChangesVoters() || !slices.Contains(state.Voters, peer) {
		return nil
	}
	isProven := next.Verify(s.ledger.ArchiveID(), state.Voters) == nil
	if !isProven || !s.haveVotersLeft(ctx, state, next.Header) || s.ledger.Current() != state {
		return nil
	}
	proven := certificate.Checkpoint{Header: next.Header, Voters: state.Voters}
	return s.reportObsolete(proven, fmt.Errorf("%w: its voters have certified epoch=%d with another parent", ErrObsoleteLedger, next.Header.Epoch))
}

// haveVotersLeft reports whether the voters of state continue the history of other. A voter requires a quorum
// that stores other. A mirror only requires that the voters which store its own header cannot block a quorum.
func (s *Service) haveVotersLeft(ctx context.Context, state *ledger.State, other certificate.Header) bool {
	isStoredBy := func(header certificate.Header, voterCount int) bool {
		return s.findCertificate(ctx, state.Voters, header.Epoch, func(stored certificate.Certificate) bool {
			if stored.Header == header {
				voterCount--
			}
			return voterCount == 0
		})
	}
	if slices.Contains(state.Voters, s.self) {
		return isStoredBy(other, state.Voters.QuorumSize())
	}
	return !isStoredBy(state.Header, len(state.Voters)-state.Voters.QuorumSize()+1) && ctx.Err() == nil
}

// findCertificate is findAnswer for the certificates of epoch.
func (s *Service) findCertificate(ctx context.Context, peers []signing.PublicKey, epoch uint64, isMatch func(certificate.Certificate) bool) bool {
	return findAnswer(ctx, s, peers, certificateMethod, epoch, func(stored certificate.Certificate) bool {
		return stored.Header.Epoch == epoch && isMatch(stored)
	})
}

// findAnswer calls method on the other servers among peers concurrently, and reports whether isMatch
// accepts an answer within certificateTimeout. isMatch gets unverified answers, one at a time.
func findAnswer[Response any](ctx context.Context, s *Service, peers []signing.PublicKey, method string, request any, isMatch func(Response) bool) bool {
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer calls.Wait()
	defer cancel()
	peers = slices.DeleteFunc(slices.Clone(peers), func(key signing.PublicKey) bool { return key == s.self })
	answers := make(chan *Response, len(peers))
	for _, peer := range peers {
		calls.Go(func() {
			if stored, err := callPeer[Response](ctx, s, peer, method, request); err == nil {
				answers <- &stored
			} else {
				answers <- nil
			}
		})
	}
	for range peers {
		if stored := <-answers; stored != nil && isMatch(*stored) {
			return true
		}
	}
	return false
}

// isAffirmedByVoters reports whether every quorum of voters has another server that answers method with true.
func (s *Service) isAffirmedByVoters(ctx context.Context, voters membership.VoterSet, method string, request any) bool {
	affirmationCount := 0
	return findAnswer(ctx, s, voters, method, request, func(isAffirmed bool) bool {
		if isAffirmed {
			affirmationCount++
		}
		return affirmationCount > len(voters)-voters.QuorumSize()
	})
}

var errOtherHistory = errors.New("its voters have certified another history")

// checkMembershipDescent returns an error if the membership of snapshot, which is verified from state, cannot
// descend from state, or if peer or one of a few others proves that they have certified another header of its epoch.
// A membership has no history, so only that header or the voters' records show a lost change whose revision has since been passed.
func (s *Service) checkMembershipDescent(ctx context.Context, state *ledger.State, snapshot snapshotResponse, peer signing.PublicKey) error {
	epoch, members := state.Header.Epoch, snapshot.Members
	if epoch == 0 || members.Root() == state.Header.MembershipRoot {
		return nil
	}
	if !members.MayDescendFrom(state.Members, epoch) {
		return fmt.Errorf("%w, which lacks a change of members up to epoch=%d", errOtherHistory, epoch)
	}
	if state.Header.ChangesVoters() {
		return nil // Former voters have signed that epoch.
	}
	var isConflict bool
	isConclusive := func(other certificate.Certificate) bool {
		isConflict = other.Header != state.Header && other.Verify(s.ledger.ArchiveID(), state.Voters) == nil
		return isConflict || other.Header == state.Header
	}
	// Another peer may be on the ledger's history, so its answer must not preempt that of peer.
	if !s.findCertificate(ctx, []signing.PublicKey{peer}, epoch, isConclusive) {
		s.findCertificate(ctx, s.pickPeers(certificatePeerCount), epoch, isConclusive)
		isConflict = isConflict || s.isMembershipLost(ctx, state, snapshot.Chain.Latest.Header)
	}
	if isConflict {
		return fmt.Errorf("%w, with another header of epoch=%d", errOtherHistory, epoch)
	}
	return nil
}

// reportObsolete returns err, and ends Run with it unless it is nil.
func (s *Service) reportObsolete(proven certificate.Checkpoint, err error) error {
	if err != nil {
		s.isObsolete.Store(true)
		s.anchor.clearConflicts(s.anchor.listConflicts()...)
		select {
		case s.obsolete <- obsoleteLedger{proven, err}:
		default:
		}
	}
	return err
}

// CheckObsolete returns an error once the service has decided to leave the ledger's history, which then loses any further change.
func (s *Service) CheckObsolete() error {
	if s.isObsolete.Load() {
		return errors.New("the server is leaving its history for another")
	}
	return nil
}

// obsoleteLedger is the reason for which Run ends, with a checkpoint of the archive's own branch.
type obsoleteLedger struct {
	proven certificate.Checkpoint
	err    error
}

func (s *Service) checkAnchor() error { return s.anchor.CheckLedger(s.ledger) }

// CheckLedger returns an error that wraps [ErrObsoleteLedger] if store contradicts the anchor.
func (a *AnchorStore) CheckLedger(store *ledger.Ledger) error {
	anchor := a.getCheckpoint()
	if store.Current().Header.Epoch < anchor.Header.Epoch {
		return nil
	}
	voters, err := store.FindVoters(anchor.Header.Epoch + 1)
	if err != nil {
		return err
	}
	stored, err := store.Certificate(anchor.Header.Epoch)
	// A ledger that was rebuilt from its backup file lacks most certificates.
	isLost := errors.Is(err, ledger.ErrNotStored) && a.checkAnchorDescent(store.Current().Header) != nil
	if isLost || !slices.Equal(voters, anchor.Voters) || (err == nil && stored.Header != anchor.Header) {
		return fmt.Errorf("%w: its epoch=%d differs from that of the anchor file or the archive file", ErrObsoleteLedger, anchor.Header.Epoch)
	}
	return nil
}

// ComparePeer asks peer, which may be outside the membership, what the ledger's voters have
// certified. If that is a later epoch, it returns when the ledger has fetched it or has stopped trying.
func (s *Service) ComparePeer(ctx context.Context, peer signing.PublicKey) {
	s.comparisonCount.Add(1)
	defer s.comparisonCount.Add(-1)
	snapshot, err := s.fetchComparison(ctx, s.ledger.Current(), peer, comparisonTimeout)
	if err != nil {
		return
	}
	provenEpoch := snapshot.Chain.Latest.Header.Epoch
	s.Notify(peer, provenEpoch)
	s.awaitClaim(ctx, provenEpoch)
}

// fetchComparison is fetchSnapshot from the epoch that appointed the voters of state.
func (s *Service) fetchComparison(ctx context.Context, state *ledger.State, peer signing.PublicKey, timeout time.Duration) (snapshotResponse, error) {
	base, err := s.ledger.FindLastVoterChange(state)
	if err != nil {
		return snapshotResponse{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.fetchSnapshot(ctx, state, base, peer)
}

// comparePeers compares with each peer whose later epoch the ledger has refused, and periodically
// with a random one: no hint reveals a fork whose epoch numbers have passed the archive's.
func (s *Service) comparePeers(ctx context.Context) {
	timer := time.NewTimer(comparisonIntervalPerVoter)
	defer timer.Stop()
	for {
		interval := min(time.Duration(len(s.ledger.Current().Voters))*comparisonIntervalPerVoter, s.ledger.Genesis().Policy.EpochInterval)
		select {
		case <-ctx.Done():
			return
		case peer := <-s.conflictingPeers:
			s.ComparePeer(ctx, peer)
		case <-timer.C:
			timer.Reset(interval)
			for _, peer := range s.anchor.listConflicts() {
				s.recheckConflict(ctx, peer)
			}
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
	for wakeup.Sleep(ctx, time.Duration(len(s.ledger.Current().Voters))*contactIntervalPerVoter) == nil {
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
