package catchup

import (
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
)

func TestOnlyAPeerWithTheCertificateProvesALaterEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certified, behind := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
		publishFiles(certified, "saved", 1)
		mesh := newMesh(t)
		holder, other := joinServer(t, mesh, 1, certified, nil), joinServer(t, mesh, 2, behind, nil)
		s := joinServer(t, mesh, 0, behind, nil)
		if withProof, withoutProof := s.FetchProvenEpoch(t.Context(), holder.self), s.FetchProvenEpoch(t.Context(), other.self); withProof != 1 || withoutProof != 0 {
			t.Errorf("FetchProvenEpoch = %d and %d, expected 1 and 0", withProof, withoutProof)
		}
	})
}
