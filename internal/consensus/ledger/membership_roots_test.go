package ledger_test

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestMembershipRootsOutlastCertificatesAndAreBounded(t *testing.T) {
	t.Parallel()
	source, importer := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	source.SetRecentCertificateCount(0)
	source.SetChangeCertificateCount(2)
	expectedRoots := []signing.Hash{source.Current().Header.MembershipRoot}
	for epoch := 1; epoch <= ledger.PruneStepEpochCount; epoch++ {
		if epoch%10 == 0 && epoch <= 30 {
			claimVote(source, epoch/10)
		} else {
			source.Advance()
		}
		expectedRoots = append(expectedRoots, source.Current().Header.MembershipRoot)
		if epoch == 5 || epoch == 25 || epoch == 28 {
			chain, err := source.Chain(importer.Current().Header.Epoch)
			requireNoError(t, err)
			requireNoError(t, importer.Import(t.Context(), chain, source.Current().Members, nil, source.Current().History.ListHeaderHashes))
		}
	}
	if _, err := source.Certificate(25); !errors.Is(err, ledger.ErrNotStored) {
		t.Fatalf("Certificate(25): err=%v, expected ErrNotStored", err)
	}
	for epoch, expected := range expectedRoots {
		for l, expectsKnown := range map[*ledgertest.Ledger]bool{source: epoch >= 19, importer: epoch <= 5 || (epoch >= 25 && epoch <= 28)} {
			actual, isKnown, err := l.FindMembershipRoot(uint64(epoch))
			if err != nil || isKnown != expectsKnown || (isKnown && actual != expected) {
				t.Errorf("isSource=%t: FindMembershipRoot(%d) = %s, %t, %v, expected %s, %t", l == source, epoch, actual, isKnown, err, expected, expectsKnown)
			}
		}
	}
}
