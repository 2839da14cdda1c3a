package catchup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// closedLinkNetwork is the network of a resumed server. The first call on a closed link fails,
// and the peer is then unreachable until a further call dials it.
type closedLinkNetwork struct {
	transport.Network
	mutex                 sync.Mutex
	isClosed, isInBackoff map[signing.PublicKey]bool
}

func (n *closedLinkNetwork) IsReachable(key signing.PublicKey) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !n.isInBackoff[key] && n.Network.IsReachable(key)
}

func (n *closedLinkNetwork) Call(ctx context.Context, peer signing.PublicKey, method string, request []byte) ([]byte, error) {
	n.mutex.Lock()
	isClosed := n.isClosed[peer]
	n.isClosed[peer], n.isInBackoff[peer] = false, isClosed
	n.mutex.Unlock()
	if isClosed {
		return nil, transport.ErrUnreachable
	}
	return n.Network.Call(ctx, peer, method, request)
}

// startWithoutInitialPoll runs s as a server that has been ready since before the test.
func (s server) startWithoutInitialPoll(t *testing.T) server {
	var workers sync.WaitGroup
	workers.Go(func() { s.followHints(t.Context()) })
	workers.Go(func() { s.serveRefreshes(t.Context()) })
	t.Cleanup(workers.Wait)
	close(s.ready)
	return s
}

func TestRefreshAfterAPauseFindsTheNewestEpoch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// staleOperators were paused too, and their links are open.
		staleOperators     []int
		isClosureProcessed bool
	}{
		"calls fail on closed links": {},
		"peers are in backoff":       {isClosureProcessed: true},
		"one stale peer answers":     {staleOperators: []int{1}},
		"two stale peers answer":     {staleOperators: []int{1, 2}, isClosureProcessed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, largerArchive := newMesh(t), membershiptest.New(7, 7)
			source, stale := ledgertest.Open(t, largerArchive), ledgertest.Open(t, largerArchive)
			publishFiles(source, "a", 1)
			resumed := joinServer(t, mesh, 0, ledgertest.Open(t, largerArchive), nil)
			network := &closedLinkNetwork{Network: resumed.network, isClosed: map[signing.PublicKey]bool{}, isInBackoff: map[signing.PublicKey]bool{}}
			for operator := 1; operator < 7; operator++ {
				if slices.Contains(test.staleOperators, operator) {
					close(joinServer(t, mesh, operator, stale, nil).ready)
					continue
				}
				peer := joinServer(t, mesh, operator, source, nil)
				close(peer.ready)
				network.isClosed[peer.self], network.isInBackoff[peer.self] = !test.isClosureProcessed, test.isClosureProcessed
			}
			resumed.network = network
			if err := resumed.startWithoutInitialPoll(t).Refresh(t.Context()); !errors.Is(err, ErrBehind) && (err != nil || resumed.getEpoch() != 1) {
				t.Errorf("Refresh = %v at epoch=%d, expected epoch 1 or ErrBehind", err, resumed.getEpoch())
			}
		})
	}
}

func TestOnlyAProvenClaimFailsARefresh(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]error{"valid": ErrBehind, "forged": nil, "withheld": nil} {
		t.Run(name+" certificate", func(t *testing.T) {
			t.Parallel()
			mesh, source, local := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			publishFiles(source, "a", 1)
			close(joinServer(t, mesh, 0, source, func(ctx context.Context, method string, response []byte) ([]byte, error) {
				switch {
				case method == epochMethod, method == snapshotMethod && name == "withheld":
					<-ctx.Done()
					return nil, ctx.Err()
				case method == snapshotMethod && name == "forged":
					forged := source.Current().Certificate
					forged.Header.ManifestRoot[0] ^= 1
					return signing.Encode(snapshotResponse{Chain: certificate.Chain{Latest: forged}}), nil
				}
				return response, nil
			}).ready)
			close(joinServer(t, mesh, 2, local, nil).ready)
			s := joinServer(t, mesh, 1, local, nil).startWithoutInitialPoll(t)
			if actual := s.Refresh(t.Context()); !errors.Is(actual, expected) {
				t.Errorf("Refresh = %v, expected %v", actual, expected)
			}
		})
	}
}

func TestIsolationTimeoutRestartsAfterAPause(t *testing.T) {
	var timer isolationTimer
	now := time.Now()
	for index, step := range []struct {
		gap      time.Duration
		expected bool
	}{
		{0, false}, {isolationTimeout - 1, false}, {1, true}, {maxPollGap, true},
		{maxPollGap + 1, false}, {isolationTimeout, true}, {-time.Second, false},
	} {
		now = now.Add(step.gap)
		if actual := timer.recordInconclusivePoll(now); actual != step.expected {
			t.Errorf("step %d, gap=%v: expired=%t, expected %t", index, step.gap, actual, step.expected)
		}
	}
}

func TestStoppedServiceDoesNotReportIsolation(t *testing.T) {
	s := joinServer(t, newMesh(t), 0, ledgertest.Open(t, archive), nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := errors.Join(s.Run(ctx), s.Refresh(t.Context())); !errors.Is(err, errStopped) || errors.Is(err, ErrNoPeer) {
		t.Errorf("Refresh after Run = %v, expected errStopped", err)
	}
}

// The voters still report a proposal for an epoch whose certificate a publisher holds, and announce nothing.
func TestRefreshFetchesAProposedEpochThatNobodyAnnounces(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	publishFiles(source, "a", 1)
	for _, operator := range []int{0, 2} {
		var answerCount atomic.Int64
		close(joinServer(t, mesh, operator, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == statusMethod && answerCount.Add(1) <= 2 {
				return signing.Encode(status{IsReady: true, HasProposal: true}), nil
			}
			return response, nil
		}).ready)
	}
	s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil).startWithoutInitialPoll(t)
	if err := s.Refresh(t.Context()); err != nil || s.getEpoch() != 1 {
		t.Errorf("Refresh = %v at epoch=%d, expected epoch 1", err, s.getEpoch())
	}
}

func TestOnlyAnAnswerWithoutTheClaimedEpochRefutesAClaim(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	publishFiles(source, "a", 1)
	ahead, current := joinServer(t, mesh, 0, source, nil), joinServer(t, mesh, 2, ledgertest.Open(t, archive), nil)
	s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil)
	for _, test := range []struct {
		name     string
		claim    peerStatus
		expected bool
	}{
		{"no newer epoch", peerStatus{status{Epoch: 1}, current.self}, true},
		{"unreachable", peerStatus{status{Epoch: 1}, archive.Genesis.Members.Operators[3].Voter}, false},
		{"true", peerStatus{status{Epoch: 1}, ahead.self}, false},
		{"too high", peerStatus{status{Epoch: 2}, ahead.self}, true},
	} {
		if actual := s.refuteClaim(t.Context(), test.claim); actual != test.expected {
			t.Errorf("refuteClaim(%s) = %t, expected %t", test.name, actual, test.expected)
		}
	}
	if actual := s.getKnownEpoch(); actual != 1 {
		t.Errorf("knownEpoch=%d, expected 1", actual)
	}
}
