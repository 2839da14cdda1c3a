package catchup

import (
	"context"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// FuzzResponses replaces the answer of one method. The ledger keeps its epoch or reaches the certified one.
func FuzzResponses(f *testing.F) {
	methods, source := []string{epochMethod, snapshotMethod, pagesMethod, ancestorsMethod}, ledgertest.Open(f, archive)
	publishFiles(source, "a", 2)
	certified, honest := source.Current().Header, joinServer(f, newMesh(f), 0, source, nil)
	epochAnswer, epochErr := honest.serveEpoch(f.Context(), 1)
	snapshot, snapshotErr := honest.serveSnapshot(snapshotRequest{})
	pages, pagesErr := honest.servePages([]signing.Hash{certified.ManifestRoot})
	if epochErr != nil || snapshotErr != nil || pagesErr != nil {
		f.Fatal(epochErr, snapshotErr, pagesErr)
	}
	for index, seed := range []any{epochAnswer, snapshot, pages, []signing.Hash{certified.ParentHash}} {
		f.Add(uint8(index), signing.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, data []byte) {
		mesh, replacedMethod := newMesh(t), methods[int(methodIndex)%len(methods)]
		peer := joinServer(t, mesh, 0, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == replacedMethod {
				return data, nil
			}
			return response, nil
		})
		s := joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil)
		state, fetch := s.ledger.Current(), func(ctx context.Context, _ *ledger.State, _ signing.PublicKey) error {
			return s.importFromPeer(ctx, peer)
		}
		if replacedMethod == epochMethod {
			fetch = s.fetchNextEpoch
		}
		err := fetch(t.Context(), state, peer.self)
		actual, expected := s.ledger.Current().Header, certified
		if err != nil {
			expected = state.Header
		}
		// The header's time differs between the processes of one fuzz run.
		if actual.Epoch != expected.Epoch || actual.ManifestRoot != expected.ManifestRoot || len(s.ledger.Failed()) > 0 {
			t.Errorf("%s: err=%v header=%+v, expected %+v and an intact ledger", replacedMethod, err, actual, expected)
		}
	})
}
