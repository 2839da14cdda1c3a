package holdings_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// commitAt certifies an epoch with the time headerTime.
func (h *harness) commitAt(headerTime time.Time, changes ...changeset.Change) {
	proposal, err := h.ledger.BuildProposal(changes, headerTime)
	require.NoError(h.t, err)
	require.NoError(h.t, h.ledger.Commit(certificatetest.Certify(h.ledger.Archive, h.ledger.Current().Checkpoint().VoterKeys, proposal.Header), proposal.Set))
}

// The sole voter certifies the idle epochs of a period at once, so only the times of its headers show that no period has passed.
func TestClockStepOfABusySoleVoterEndsNoRetention(t *testing.T) {
	const period = 40 * time.Hour
	for name, retireWithStep := range map[string]func(h *harness, path string){
		"ahead since the retirement": func(h *harness, path string) {
			h.ledger.Retire("test", path)
			time.Sleep(2 * period)
		},
		"behind during the retirement": func(h *harness, path string) {
			h.commitAt(time.Now().Add(-2*period), h.ledger.Sign(changesettest.Retire(h.ledger.Tree(), path, "test")))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod, policy.EpochInterval = period, time.Minute })
			h.archive = membershiptest.NewCustom(1, 1, h.config.Policy, func(*membership.Founding) {})
			h.ledger = ledgertest.Open(t, h.archive)
			h.config.ArchiveID, h.config.Ledger = h.archive.ID, h.ledger
			retired := h.start().publish(1, 100)[0]
			h.stop()
			requireExpired := func(step string, expected bool) {
				record, _, err := h.ledger.LookupID(retired.ID)
				require.NoError(t, err)
				actual, err := h.IsPastRetention(record)
				require.NoError(t, err)
				require.Equal(t, name+", "+step, actual, expected)
			}
			h.open()
			retireWithStep(h, retired.ID.String())
			h.ledger.Advance()
			h.certifyIdleEpochs()
			requireExpired("after the step", false)
			h.open()
			requireExpired("after a restart", false)
			h.certifyIdleEpochs()
			time.Sleep(period + time.Hour)
			h.ledger.Advance()
			requireExpired("after an outage", false)
			for range 2 * period / time.Hour {
				time.Sleep(30 * time.Minute)
				h.ledger.Advance()
			}
			requireExpired("after a period", true)
		})
	}
}

func TestHeaderTimeAloneDeletesNoRetiredObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, func(policy *membership.Policy) { policy.RetentionPeriod = time.Minute }).start()
		retired := h.publish(1, 100)[0]
		h.expirePins()
		h.ledger.Retire("test", retired.ID.String())
		h.certifyIdleEpochs()
		h.commitAt(time.Now().Add(2 * h.config.Policy.RetentionPeriod))
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "stored", h.isStored(retired), true)
	})
}
