package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrNoPage is wrapped by the error of a [NewerEpoch] tree for a page that no peer has supplied.
var ErrNoPage = publicerror.Errorf("no peer has supplied a manifest page of the newest epoch")

const (
	// slowFetchDelay is how long a fetch of a certified epoch runs before reads consult that epoch.
	// Most fetches end sooner than a read could fetch its own pages.
	slowFetchDelay = 500 * time.Millisecond
	// lookupTimeout bounds the search for one page or one location. Another peer is asked each hedgeDelay.
	lookupTimeout      = 5 * time.Second
	maxLookupPeerCount = 8
	// maxLookupCount bounds the concurrent searches, and maxLocationsPerSecond those for a hash,
	// whose answers are not cached.
	maxLookupCount        = 32
	maxLocationsPerSecond = 100
	maxLocationPeerCount  = 3
	maxCachedPageCount    = 256
)

// NewerEpoch is a certified epoch that the ledger has not reached yet. Its manifest is read from
// the pages that the ledger has and, for the rest, from peers. Every page is verified by its hash.
type NewerEpoch struct {
	Epoch uint64
	Tree  manifest.Tree
	// FailFastTree is Tree, except that it asks no peer while the last search for a page has failed.
	FailFastTree manifest.Tree
	// Locate asks a few peers for a live path of digest, until isValid accepts one.
	Locate func(ctx context.Context, digest protocol.Digest, isValid func(path string) bool)

	pages *lru.Cache[signing.Hash, *manifest.Page]
	// nextVoterSetHash is that of the epoch's header.
	nextVoterSetHash signing.Hash
}

// newerEpochTracker holds the newest certified epoch that is ahead of the ledger.
type newerEpochTracker struct {
	current atomic.Pointer[NewerEpoch]
	// mutex serializes the writers of current, and guards changed.
	mutex   sync.Mutex
	changed chan struct{}
}

func (t *newerEpochTracker) getChanged() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed
}

// NewerEpoch returns the newest certified epoch that is known and that the ledger lacks, or nil.
// Call it before reading the ledger's state. It is one atomic load if the ledger is current.
func (s *Service) NewerEpoch() *NewerEpoch {
	newer := s.newer.current.Load()
	if newer != nil && newer.Epoch <= s.getEpoch() {
		s.newer.current.CompareAndSwap(newer, nil)
		return nil
	}
	return newer
}

// getKnownEpoch returns the newest epoch whose certificate has been verified. It never decreases.
func (s *Service) getKnownEpoch() uint64 {
	if newer := s.NewerEpoch(); newer != nil {
		return newer.Epoch
	}
	return s.getEpoch()
}

// recordCertifiedHeader takes a header whose certificate, from peer, has been verified.
func (s *Service) recordCertifiedHeader(header certificate.Header, peer signing.PublicKey) {
	s.recordUnstoredHeader(header)
	s.newer.mutex.Lock()
	defer s.newer.mutex.Unlock()
	if header.Epoch <= s.getKnownEpoch() {
		return
	}
	source := &remoteManifest{service: s, epoch: header.Epoch}
	source.peer.Store(&peer)
	if previous := s.NewerEpoch(); previous != nil {
		source.pages = previous.pages
	} else {
		source.pages, _ = lru.New[signing.Hash, *manifest.Page](maxCachedPageCount) // It fails only for a size below 1.
	}
	s.newer.current.Store(&NewerEpoch{
		Epoch: header.Epoch, Tree: manifest.Tree{Root: header.ManifestRoot, Source: source},
		FailFastTree: manifest.Tree{Root: header.ManifestRoot, Source: failFastSource{source}}, Locate: source.locate, pages: source.pages,
		nextVoterSetHash: header.NextVoterSetHash,
	})
	close(s.newer.changed)
	s.newer.changed = make(chan struct{})
}

// remoteManifest is the [manifest.PageSource] of one [NewerEpoch].
type remoteManifest struct {
	service *Service
	epoch   uint64
	pages   *lru.Cache[signing.Hash, *manifest.Page]
	// peer is the last one that answered, and is asked first.
	peer    atomic.Pointer[signing.PublicKey]
	fetches singleflight.Group
	// hasFailed is set if the last search for a page failed.
	hasFailed atomic.Bool
}

type failFastSource struct{ *remoteManifest }

func (f failFastSource) Page(hash signing.Hash) (*manifest.Page, error) {
	if !f.hasFailed.Load() {
		return f.remoteManifest.Page(hash)
	}
	page, err := f.findStoredPage(hash)
	if errors.Is(err, manifest.ErrMissingPage) {
		err = fmt.Errorf("page %s of epoch=%d: %w", hash, f.epoch, ErrNoPage)
	}
	return page, err
}

func (m *remoteManifest) findStoredPage(hash signing.Hash) (*manifest.Page, error) {
	if page, ok := m.pages.Get(hash); ok {
		return page, nil
	}
	return m.service.ledger.Pages().Page(hash)
}

// Page implements [manifest.PageSource]. Concurrent calls for one hash share a search.
func (m *remoteManifest) Page(hash signing.Hash) (*manifest.Page, error) {
	if page, err := m.findStoredPage(hash); !errors.Is(err, manifest.ErrMissingPage) {
		return page, err
	}
	page, err, _ := m.fetches.Do(string(hash[:]), func() (any, error) {
		if page, ok := m.pages.Get(hash); ok {
			return page, nil // Another search has ended since the lookup above.
		}
		m.search(context.Background(), maxLookupPeerCount, func(ctx context.Context, peer signing.PublicKey) bool {
			pages, err := m.service.fetchPages(ctx, peer, []signing.Hash{hash})
			if err == nil {
				m.pages.Add(hash, pages[0])
			}
			return err == nil
		})
		page, err := m.findStoredPage(hash)
		m.hasFailed.Store(err != nil)
		if errors.Is(err, manifest.ErrMissingPage) {
			err = fmt.Errorf("page %s of epoch=%d: %w", hash, m.epoch, ErrNoPage)
		}
		return page, err
	})
	return page.(*manifest.Page), err
}

func (m *remoteManifest) locate(ctx context.Context, digest protocol.Digest, isValid func(path string) bool) {
	if !m.service.locationLimiter.Allow() {
		return
	}
	// isValid may search for pages, so it runs after this search has released its slot.
	var mutex sync.Mutex
	var askedPeers []signing.PublicKey
	for range maxLocationPeerCount {
		var path string
		m.search(ctx, maxLocationPeerCount, func(ctx context.Context, peer signing.PublicKey) bool {
			mutex.Lock()
			isAsked := slices.Contains(askedPeers, peer)
			askedPeers = append(askedPeers, peer)
			mutex.Unlock()
			if isAsked {
				return false
			}
			answer, err := callPeer[string](ctx, m.service, peer, locateMethod, digest)
			if err != nil || manifest.ValidatePath(answer) != nil {
				return false
			}
			mutex.Lock()
			defer mutex.Unlock()
			path = answer
			return true
		})
		if path == "" || isValid(path) {
			return
		}
	}
}

// search calls ask for one peer after another, until a call succeeds, the ledger has the epoch, or
// lookupTimeout expires. A slow call is hedged. It returns after every call has.
func (m *remoteManifest) search(ctx context.Context, peerCount int, ask func(context.Context, signing.PublicKey) bool) {
	s := m.service
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer calls.Wait()
	defer cancel()
	calls.Go(func() {
		_ = s.ledger.WaitForEpoch(ctx, m.epoch) // Either result ends the search.
		cancel()
	})
	select {
	case s.lookups <- struct{}{}:
		defer func() { <-s.lookups }()
	case <-ctx.Done():
		return
	}
	first := *m.peer.Load()
	peers := append([]signing.PublicKey{first}, slices.DeleteFunc(s.pickPeers(peerCount-1), func(peer signing.PublicKey) bool { return peer == first })...)
	failures := make(chan struct{}, len(peers))
	for startedCount, failureCount := 0, 0; failureCount < len(peers); {
		if startedCount < len(peers) {
			peer := peers[startedCount]
			startedCount++
			calls.Go(func() {
				if ask(ctx, peer) {
					m.peer.Store(&peer)
					cancel()
				} else {
					failures <- struct{}{}
				}
			})
		}
		select {
		case <-failures:
			failureCount++
		case <-time.After(hedgeDelay):
		case <-ctx.Done():
			return
		}
	}
}
