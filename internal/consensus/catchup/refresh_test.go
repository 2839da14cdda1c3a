package catchup

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// startWithoutInitialPoll runs s as a server that has been ready since before the test.
func (s server) startWithoutInitialPoll(t *testing.T) server {
	var workers sync.WaitGroup
	workers.Go(func() { s.followHints(t.Context()) })
	workers.Go(func() { s.serveRefreshes(t.Context()) })
	t.Cleanup(workers.Wait)
	close(s.ready)
	return s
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

func TestStoppedServiceDoesNotReportIsolation(t *testing.T) {
	s := joinServer(t, newMesh(t), 0, ledgertest.Open(t, archive), nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := errors.Join(s.Run(ctx), s.Refresh(t.Context())); !errors.Is(err, errStopped) || errors.Is(err, ErrNoPeer) {
		t.Errorf("Refresh after Run = %v, expected errStopped", err)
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
