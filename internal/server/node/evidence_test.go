package node

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// reportRecorder receives the accused key of each report.
type reportRecorder chan signing.PublicKey

func (r reportRecorder) SubmitEvidence(e evidence.Evidence) error     { r <- e.Server(); return nil }
func (r reportRecorder) SubmitConflict(c evidence.VoteConflict) error { r <- c.Server(); return nil }

func TestEvidenceOfCertifiedChangesReachesGossip(t *testing.T) {
	archive := membershiptest.New(7, 7)
	l := ledgertest.OpenDirectory(t, archive, t.TempDir(), ledger.Options{})
	excludeServer := func(index int) {
		signStatement := func(unixMilli int64) attestation.Signed {
			return signing.Sign(archive.ServerKeys[index], archive.ID, attestation.Statement{Sequence: 1, UnixMilli: unixMilli})
		}
		l.Advance(changeset.Change{Evidence: new(evidence.NewDoubleAttestation(archive.ID, signStatement(1), signStatement(2)))})
		l.Advance()
	}
	reports := make(reportRecorder, 8)
	requireReport := func(index int) {
		t.Helper()
		select {
		case actual := <-reports:
			if actual != archive.ServerKeys[index].Public() {
				t.Fatalf("evidence against server=%s, expected serverIndex=%d", actual, index)
			}
		case <-time.After(testTimeout):
			t.Fatalf("no evidence against serverIndex=%d within timeout=%v", index, testTimeout)
		}
	}
	excludeServer(6) // Before the start, as after a crash.
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = storeCertifiedEvidence(ctx, l.Ledger, reports, slog.New(slog.DiscardHandler)) })
	requireReport(6)
	excludeServer(5)
	requireReport(5)
}
