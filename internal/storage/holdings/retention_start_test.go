package holdings_test

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestRetentionOfARestorableVersionStartsWhenItsPathIsRetired(t *testing.T) {
	h := newHarness(t, func(policy *membership.Policy) {
		policy.RetentionPeriod, policy.EpochInterval = 24*time.Hour, 24*time.Hour
	})
	h.archive = membershiptest.NewCustom(1, 1, h.config.Policy, func(founding *membership.Founding) { founding.Format = 1 })
	h.ledger = ledgertest.Open(t, h.archive)
	h.config.ArchiveID, h.config.Ledger = h.archive.ID, h.ledger
	applyTwoDaysAgo := func(operation changeset.Operation) {
		proposal, err := h.ledger.BuildProposal([]changeset.Change{changesettest.Sign(h.archive, operation)}, time.Now().Add(-48*time.Hour))
		require.ErrorIs(t, err, nil)
		require.ErrorIs(t, h.ledger.Commit(certificatetest.Certify(h.archive, h.ledger.Current().Checkpoint().VoterKeys, proposal.Header), proposal.Set), nil)
	}
	for _, path := range []string{"early", "late", "version"} {
		applyTwoDaysAgo(changesettest.Put(h.ledger.Tree(), path, []byte(path)))
		applyTwoDaysAgo(changesettest.Put(h.ledger.Tree(), path, []byte("corrected")))
	}
	applyTwoDaysAgo(changesettest.Retire(h.ledger.Tree(), "early", "test"))
	h.ledger.Retire("test", "late")
	upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 2, LastValidEpoch: changesettest.NeverExpires}}
	h.ledger.Advance(changeset.Change{Membership: new(upgrade.Endorse(h.archive.ID, h.archive.AdminKey))})
	replaced, _, err := h.ledger.Tree().Lookup("version", 5)
	require.ErrorIs(t, err, nil)
	h.ledger.Apply(changesettest.RetireVersion(replaced, "test"))
	h.start()
	for path, expected := range map[string]bool{"early": true, "late": false, "version": false} {
		record, _, err := h.ledger.LookupID(content.DescribeBytes([]byte(path)).ID)
		require.ErrorIs(t, err, nil)
		isExpired, err := h.IsPastRetention(record)
		require.ErrorIs(t, err, nil)
		require.Equal(t, "isPastRetention of "+path, isExpired, expected)
	}
}
