package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
)

func TestImportReplacesAPeerThatAnswersJustBeforeTheTimeout(t *testing.T) {
	delayPages := func(ctx context.Context, method string, response []byte) ([]byte, error) {
		if method != pagesMethod {
			return response, nil
		}
		return response, wakeup.Sleep(ctx, firstPageTimeout-time.Millisecond)
	}
	for _, hasOtherSource := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			mesh, source, other := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			publishFiles(source, "files", 2000)
			if hasOtherSource {
				other = source
			}
			joinServer(t, mesh, 2, other, nil)
			slowPeer, importer := joinServer(t, mesh, 1, source, delayPages), joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
			startedAt := time.Now()
			err := importer.importFromPeer(t.Context(), slowPeer)
			if elapsed := time.Since(startedAt); err != nil || (elapsed < 2*time.Second) != hasOtherSource {
				t.Errorf("hasOtherSource=%t: importSnapshot = %v, elapsed=%v", hasOtherSource, err, elapsed)
			}
		})
	}
}

func TestReadsKnowAnImportedEpochBeforeItsFirstPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newMesh(t)
		source := ledgertest.Open(t, archive)
		publishFiles(source, "files", 10)
		var importer server
		var knownEpoch atomic.Uint64
		peer := joinServer(t, mesh, 1, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == pagesMethod {
				knownEpoch.CompareAndSwap(0, importer.getKnownEpoch())
			}
			return response, nil
		})
		importer = joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
		if err := importer.importFromPeer(t.Context(), peer); err != nil || knownEpoch.Load() != source.Current().Header.Epoch {
			t.Errorf("knownEpoch=%d during the import, expected %d: %v", knownEpoch.Load(), source.Current().Header.Epoch, err)
		}
	})
}
