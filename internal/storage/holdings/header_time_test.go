package holdings_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestHeaderTimeAloneDeletesNoRetiredObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Minute }).start()
		retired := h.publish(1, 100)[0]
		h.expirePins()
		h.ledger.Retire("test", retired.ID.String())
		h.certifyIdleEpochs()
		proposal, err := h.ledger.BuildProposal(nil, time.Now().Add(2*h.config.Policy.RetentionPeriod))
		require.ErrorIs(t, err, nil)
		require.ErrorIs(t, h.ledger.Commit(certificatetest.Certify(h.ledger.Archive, h.ledger.Current().Checkpoint().VoterKeys, proposal.Header), proposal.Set), nil)
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "stored", h.isStored(retired), true)
	})
}
