package holdings_test

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
)

func TestHeaderTimeAloneDeletesNoRetiredObject(t *testing.T) {
	h := newHarness(t).start()
	retired := h.publish(1, 100)[0]
	h.expirePins()
	h.ledger.Retire("test", retired.ID.String())
	proposal, err := h.ledger.BuildProposal(nil, time.Now().Add(2*h.config.Policy.RetentionPeriod))
	requireError(t, err, nil)
	requireError(t, h.ledger.Commit(certificatetest.Certify(h.ledger.Archive, h.ledger.Current().Checkpoint().VoterKeys, proposal.Header), proposal.Set), nil)
	requireError(t, h.Scrub(t.Context()), nil)
	requireEqual(t, "stored", h.isStored(retired), true)
}
