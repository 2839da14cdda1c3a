package holdings_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// Voters know only the purges of objects that the manifest has held.
func TestPurgeOfADiscardedObjectKeepsItsValidReceipt(t *testing.T) {
	h := newHarness(t).start()
	object := h.newObjects(1, 100)[0]
	offer := h.newOffer(object)
	offer.LastValidEpoch = h.config.Policy.ValidEpochCount
	_, result := h.post(h.encodeUpload(h.archive.PublisherKey, offer, 0))
	require.Equal(t, "hasReceipt", result.Receipt != nil, true)
	h.open()
	h.ledger.Stage("stage", changeset.Operation{Kind: changeset.Add, Path: "file", Object: object})
	h.ledger.Advance(h.ledger.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "stage"}))
	purge := membership.Change{Kind: membership.PurgeObjects, LastValidEpoch: changesettest.NeverExpires, Revision: h.ledger.Current().Members.AdminRevision, IDs: []signing.Hash{object.ID}}
	h.ledger.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: purge}.Endorse(h.archive.ID, h.archive.AdminKey))})
	require.ErrorIs(t, h.Collect(t.Context()), nil)
	require.Equal(t, "isStored while the receipt counts", h.isStored(object), true)
	h.collectExpiredPins()
	require.Equal(t, "isStored after its last valid epoch", h.isStored(object), false)
}
