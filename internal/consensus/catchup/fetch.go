package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// maxReplayedEpochCount is the largest gap that is closed with change sets instead of pages.
	maxReplayedEpochCount = 8
	// maxReplayedVoteCount bounds the gap times the voters, since an import checks only one certificate.
	// A gap of minReplayedEpochCount is always closed with change sets.
	maxReplayedVoteCount  = 64
	minReplayedEpochCount = 2
	// epochReplayCost is the number of committed operations whose replay saves what a further certificate and sync cost.
	epochReplayCost = 256
	// callTimeout bounds a call for an epoch or a snapshot: 4 MiB at about 1 Mbit/s.
	callTimeout = 40 * time.Second
	// firstPageTimeout is the first timeout for a batch of pages. It doubles each time it expires.
	firstPageTimeout = 5 * time.Second
	maxPageTimeout   = 2 * time.Minute
	// maxPageSourceCount is the number of peers that an import tries for one batch before it fails.
	maxPageSourceCount = 8
	// pageHedgeDelay is the time after which a batch of pages is also requested from another peer.
	pageHedgeDelay = time.Second

	maxCertificateFetchCount = 4
	certificatePeerCount     = 6
	certificateTimeout       = 2 * time.Second
)

// errNoProof marks a snapshot that arrived and proves nothing. A peer that has a newer epoch never sends one.
var errNoProof = errors.New("the answer proves no epoch")

// fetchNewerEpoch moves the ledger past state with the help of claim.peer, and names the means.
func (s *Service) fetchNewerEpoch(ctx context.Context, state *ledger.State, claim hint) (string, error) {
	maxGap := min(max(maxReplayedVoteCount/len(state.Voters), minReplayedEpochCount), maxReplayedEpochCount)
	mayReplay := state.Header.Epoch >= s.anchor.Get().Checkpoint.Header.Epoch
	if mayReplay && claim.epoch-state.Header.Epoch <= uint64(maxGap) {
		if err := s.fetchNextEpoch(ctx, state, claim.peer); !isRefusal(err) {
			return "change_set", err
		}
		mayReplay = false
	}
	own := s.buildPosition(state)
	snapshot, err := s.fetchDescendant(ctx, state, own, claim.peer)
	if err != nil {
		return "tree", err
	}
	if latest := snapshot.Chain.Latest.Header; mayReplay && isReplayCheaper(state.Header, latest) {
		s.recordCertifiedHeader(latest, claim.peer)
		if err := s.fetchNextEpoch(ctx, state, claim.peer); !isRefusal(err) {
			return "change_set", err
		}
	}
	return "tree", s.importDescendant(ctx, state, own, claim.peer, snapshot)
}

// isRefusal reports whether a peer lacks a change set. One that imported the epoch still has its pages.
func isRefusal(err error) bool {
	_, isRemote := errors.AsType[*transport.RemoteError](err)
	return isRemote
}

// isReplayCheaper reports whether the epochs up to latest have committed more than they have staged. An import of a
// commit takes three times the CPU time of its replay, so a server that imported each would fall further behind.
func isReplayCheaper(own, latest certificate.Header) bool {
	gap := latest.Epoch - own.Epoch
	return gap <= ledger.RecentSetCount && own.StagedCount >= latest.StagedCount+gap*epochReplayCost
}

func (s *Service) fetchNextEpoch(ctx context.Context, state *ledger.State, peer signing.PublicKey) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	epoch := state.Header.Epoch + 1
	response, err := callPeer[epochResponse[changeset.Set]](ctx, s, peer, epochMethod, epoch)
	if err != nil {
		return err
	}
	if actual := response.Certificate.Header.Epoch; actual != epoch {
		return fmt.Errorf("the answer has epoch=%d, expected %d", actual, epoch)
	}
	defer s.watchSlowCommit(state, response.Certificate, func(header certificate.Header) { s.recordCertifiedHeader(header, peer) }).Stop()
	s.verifyAnswer(func() { err = s.ledger.Commit(response.Certificate, response.Set) })
	return err
}

// verifyAnswer runs verify. No attempt is hedged meanwhile, since the delay is
// then the local CPU's, and another attempt would verify the same certificates.
func (s *Service) verifyAnswer(verify func()) {
	s.verificationCount.Add(1)
	defer s.verificationCount.Add(-1)
	verify()
}

// importSnapshot moves the ledger at state to the epoch of peer, if that descends from own.
func (s *Service) importSnapshot(ctx context.Context, state *ledger.State, own certificate.Position, peer signing.PublicKey) error {
	snapshot, err := s.fetchDescendant(ctx, state, own, peer)
	if err != nil {
		return err
	}
	return s.importDescendant(ctx, state, own, peer, snapshot)
}

// importDescendant takes a result of fetchDescendant.
func (s *Service) importDescendant(ctx context.Context, state *ledger.State, own certificate.Position, peer signing.PublicKey, snapshot snapshotResponse) error {
	s.importCount.Add(1)
	defer s.importCount.Add(-1)
	s.recordCertifiedHeader(snapshot.Chain.Latest.Header, peer) // The ledger may be far behind, so no read may take it for the newest.
	startedAt, source := time.Now(), &pageFetcher{service: s, peer: peer, timeout: firstPageTimeout, hedgePeers: s.pickPeers(maxPageSourceCount)}
	err := s.ledger.Import(ctx, snapshot.Chain, snapshot.Members, source.fetch, source.fetchHashes)
	// The chain proves a fork only to the voters of state, which a concurrent commit may have replaced.
	if errors.Is(err, ledger.ErrNotDescendant) && s.ledger.Current() == state {
		own = s.buildLedgerPosition(state)
		own.IsNotAncestor = true
		if decision, err := s.ledger.Decide(own, snapshot.Chain); err == nil {
			s.applyDecision(state, own, peer, snapshot.Chain, decision)
		}
	}
	if err == nil {
		s.logger.Info("imported the manifest", "from_epoch", state.Header.Epoch, "epoch", snapshot.Chain.Latest.Header.Epoch, "elapsed", time.Since(startedAt))
	}
	return err
}

// fetchDescendant returns a chain from the ledger at state to a later epoch, with that epoch's membership. Its latest
// header is verified, and is or descends from that of own. The rest is verified only by an import.
func (s *Service) fetchDescendant(ctx context.Context, state *ledger.State, own certificate.Position, peer signing.PublicKey) (snapshotResponse, error) {
	request := snapshotRequest{MembershipRoot: state.Header.MembershipRoot, OwnEpoch: own.Header.Epoch}
	snapshot, err := s.fetchSnapshot(ctx, peer, state.Checkpoint(), request, &own.Checkpoint)
	if err != nil {
		return snapshotResponse{}, err
	}
	var decision certificate.Decision
	s.verifyAnswer(func() { decision, err = s.ledger.Decide(own, snapshot.Chain) })
	latest := snapshot.Chain.Latest.Header
	snapshot.Members = cmp.Or(snapshot.Members, state.Members)
	switch {
	case err != nil:
		return snapshotResponse{}, fmt.Errorf("%w: %w", errNoProof, err)
	case decision.Action > certificate.Import:
		return snapshotResponse{}, fmt.Errorf("%w: %w: %s", errNoProof, certificate.ErrConflict, decision.Reason)
	case latest.Epoch <= state.Header.Epoch || (decision.Action != certificate.Import && latest != own.Header):
		return snapshotResponse{}, fmt.Errorf("%w after epoch=%d", errNoProof, own.Header.Epoch)
	case snapshot.Members.Root() != latest.MembershipRoot:
		return snapshotResponse{}, fmt.Errorf("the membership has root=%s, expected %s", snapshot.Members.Root(), latest.MembershipRoot)
	default:
		return snapshot, nil
	}
}

// fetchSnapshot returns the answer of peer to request, with the parts of its chain from base joined. It verifies
// every part but the last, also from anchor unless that is nil, so that only the archive's voters can prolong the transfer.
func (s *Service) fetchSnapshot(ctx context.Context, peer signing.PublicKey, base certificate.Checkpoint, request snapshotRequest, anchor *certificate.Checkpoint) (snapshotResponse, error) {
	// A limit on the whole chain would end catch-up for good once an archive reached it. An honest peer
	// fills each part, so the limit on short ones only keeps a faulty peer from prolonging the transfer.
	verified := base.StartChain()
	for shortPartCount := 0; shortPartCount < certificate.MaxChainPartCount; {
		request.AfterEpoch = verified.Checkpoint.Header.Epoch
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := callPeer[snapshotResponse](callCtx, s, peer, snapshotMethod, request)
		cancel()
		if err != nil || !response.IsPartial {
			response.Chain.Transitions = append(verified.Chain.Transitions, response.Chain.Transitions...)
			return response, err
		}
		var part certificate.VerifiedChain
		s.verifyAnswer(func() {
			part, err = certificate.VerifyCertificates(s.ledger.ArchiveID(), verified.Checkpoint, response.Chain)
			if err == nil && anchor != nil && request.AfterEpoch < anchor.Header.Epoch && anchor.Header.Epoch <= part.Checkpoint.Header.Epoch {
				_, err = certificate.VerifyCertificates(s.ledger.ArchiveID(), *anchor, part.Chain)
			}
		})
		if err != nil || part.Checkpoint.Header.Epoch == request.AfterEpoch {
			return snapshotResponse{}, errors.Join(fmt.Errorf("%w after epoch=%d", errNoProof, request.AfterEpoch), err)
		}
		verified.AppendPart(part)
		if len(signing.Encode(part.Chain)) < certificate.MaxChainPartBytes/2 {
			shortPartCount++
		}
	}
	return snapshotResponse{}, fmt.Errorf("the chain has more than %d short parts", certificate.MaxChainPartCount)
}

// pageFetcher fetches the pages of one import. It stays with a peer until that peer fails, or another overtakes it.
type pageFetcher struct {
	service *Service

	mutex   sync.Mutex
	peer    signing.PublicKey
	timeout time.Duration
	// spares are the peers to try next.
	spares []signing.PublicKey
	// hedgePeers each get one hedged request, which bounds the extra traffic on a slow local link.
	hedgePeers []signing.PublicKey
	// hedgeMutex admits one hedged request, and guards hedgePeers.
	hedgeMutex sync.Mutex
}

func (f *pageFetcher) fetch(ctx context.Context, hashes []signing.Hash) (pages []*manifest.Page, err error) {
	for range maxPageSourceCount {
		f.mutex.Lock()
		peer, timeout := f.peer, f.timeout
		f.mutex.Unlock()
		pages, err = f.fetchFrom(ctx, peer, timeout, hashes)
		if err == nil || ctx.Err() != nil {
			break
		}
		f.replacePeer(peer, timeout, errors.Is(err, context.DeadlineExceeded))
	}
	return pages, err
}

// fetchHashes is a [ledger.AncestorFetcher]. The peer that has sent the chain has its ancestors.
func (f *pageFetcher) fetchHashes(ctx context.Context, start, count uint64) ([]signing.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return callPeer[[]signing.Hash](ctx, f.service, f.peer, ancestorsMethod, ancestorsRequest{start, count})
}

// replacePeer acts once for all the concurrent calls that failed with the same peer and timeout.
func (f *pageFetcher) replacePeer(failed signing.PublicKey, timeout time.Duration, isTimeout bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.peer != failed || f.timeout != timeout {
		return
	}
	if isTimeout {
		f.timeout = min(2*timeout, maxPageTimeout) // The slow link may be the local one.
	}
	if len(f.spares) == 0 {
		f.spares = slices.DeleteFunc(f.service.pickPeers(maxPageSourceCount), func(peer signing.PublicKey) bool { return peer == failed })
	}
	if len(f.spares) > 0 {
		f.peer, f.spares = f.spares[0], f.spares[1:]
	}
}

func (f *pageFetcher) fetchFrom(ctx context.Context, peer signing.PublicKey, timeout time.Duration, hashes []signing.Hash) ([]*manifest.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	hedged := make(chan []*manifest.Page, 1)
	go func() {
		pages := f.fetchHedged(ctx, peer, hashes)
		if hedged <- pages; pages != nil {
			cancel()
		}
	}()
	pages, err := f.service.fetchPages(ctx, peer, hashes)
	cancel()
	if hedgedPages := <-hedged; hedgedPages != nil {
		return hedgedPages, nil
	}
	return pages, err
}

// fetchHedged returns nil unless another peer supplies the pages before ctx ends. That peer then replaces slowPeer.
func (f *pageFetcher) fetchHedged(ctx context.Context, slowPeer signing.PublicKey, hashes []signing.Hash) []*manifest.Page {
	if wakeup.Sleep(ctx, pageHedgeDelay) != nil || !f.hedgeMutex.TryLock() {
		return nil
	}
	defer f.hedgeMutex.Unlock()
	f.hedgePeers = slices.DeleteFunc(f.hedgePeers, func(peer signing.PublicKey) bool { return peer == slowPeer })
	if len(f.hedgePeers) == 0 {
		return nil
	}
	peer := f.hedgePeers[0]
	f.hedgePeers = f.hedgePeers[1:]
	pages, err := f.service.fetchPages(ctx, peer, hashes)
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.peer = peer
	}
	return pages
}

// fetchPages returns the pages with the given hashes, verified.
func (s *Service) fetchPages(ctx context.Context, peer signing.PublicKey, hashes []signing.Hash) ([]*manifest.Page, error) {
	encoded, err := callPeer[[][]byte](ctx, s, peer, pagesMethod, hashes)
	if err != nil {
		return nil, err
	}
	if len(encoded) != len(hashes) {
		return nil, fmt.Errorf("server %s sent %d pages, expected %d", peer, len(encoded), len(hashes))
	}
	pages := make([]*manifest.Page, len(hashes))
	for index, hash := range hashes {
		pages[index], err = manifest.ParsePage(encoded[index])
		if err != nil {
			return nil, fmt.Errorf("page %s from server %s: %w", hash, peer, err)
		}
		if actual := pages[index].Hash(); actual != hash {
			return nil, fmt.Errorf("server %s sent page %s, expected %s", peer, actual, hash)
		}
	}
	return pages, nil
}

// Certificate is [ledger.Ledger.Certificate], but fetches, verifies and stores the certificate of
// an epoch that an import skipped. The error wraps [ledger.ErrNotStored] for a future epoch, and if
// none of a few peers supplies it.
func (s *Service) Certificate(ctx context.Context, epoch uint64) (certificate.Certificate, error) {
	stored, err := s.ledger.Certificate(epoch)
	if !errors.Is(err, ledger.ErrNotStored) || epoch > s.getEpoch() || s.ledger.Current().Members.BaseEpochs.IsSkipped(epoch, s.getEpoch()) {
		return stored, err
	}
	select {
	case s.certificateFetches <- struct{}{}:
		defer func() { <-s.certificateFetches }()
	case <-ctx.Done():
		return stored, errors.Join(err, ctx.Err())
	}
	for _, peer := range s.pickPeers(certificatePeerCount) {
		callCtx, cancel := context.WithTimeout(ctx, certificateTimeout)
		fetched, err := callPeer[certificate.Certificate](callCtx, s, peer, certificateMethod, epoch)
		cancel()
		if err == nil && fetched.Header.Epoch == epoch && s.mayHaveSameHistory(ctx, peer, fetched.Header) && s.ledger.AddCertificate(fetched) == nil {
			break
		}
	}
	return s.ledger.Certificate(epoch)
}

// mayHaveSameHistory reports whether the ledger can check header by its ancestry, or else peer names no header that the
// ledger contradicts. A lost history has certificates of the same voters, so their signatures do not show that.
func (s *Service) mayHaveSameHistory(ctx context.Context, peer signing.PublicKey, header certificate.Header) bool {
	if certificate.HasAncestry(header) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer cancel()
	answer, err := callPeer[status](ctx, s, peer, statusMethod, statusRequest{})
	return err == nil && !s.isOnOtherHistory(answer)
}

// isOnOtherHistory reports whether answer names a header that the ledger contradicts. The claim is unproven.
func (s *Service) isOnOtherHistory(answer status) bool {
	state := s.ledger.Current()
	hash, err := state.History.FindHeaderHash(answer.Epoch)
	return (err == nil && answer.HeaderHash != nil && hash != *answer.HeaderHash) || state.Members.BaseEpochs.IsSkipped(answer.Epoch, state.Header.Epoch)
}
