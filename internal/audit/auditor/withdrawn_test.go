package auditor

import (
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// failingLedger fails every lookup, as after a read error.
type failingLedger struct{ Ledger }

func (failingLedger) LookupID(content.ID) (ledger.ObjectRecord, bool, error) {
	return ledger.ObjectRecord{}, false, io.ErrUnexpectedEOF
}

func TestKnownIssueFailedLookupForgetsAWithdrawnSample(t *testing.T) {
	run := &auditRun{service: &Service{config: Config{Ledger: failingLedger{}}}}
	run.withdrawn = []challenge.Sample{{ID: content.ID{1}}}
	reopenReclaimed(run)
	knownissue.ExpectFailure(t, len(run.withdrawn)+len(run.open) == 1, "withdrawn=%v open=%v after a failed lookup of one sample", run.withdrawn, run.open)
}
