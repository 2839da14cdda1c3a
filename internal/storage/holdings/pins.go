package holdings

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// pinKeeper keeps the objects of each receipt for as long as a voter can count it, or an auditor challenge it.
type pinKeeper struct{ *environment }

// pinOffer pins the objects of offer from the newest epoch that is known to precede it. The publisher may be ahead of this server.
func (p pinKeeper) pinOffer(offer protocol.UploadOffer) *objectstore.Pin {
	ids := make([]content.ID, len(offer.Objects))
	for index, object := range offer.Objects {
		ids[index] = object.ID
	}
	uploadEpoch := p.getLedgerEpoch()
	if !offer.AllowsPurged { // Otherwise its receipt lasts longer, and is refused by a server that is behind.
		uploadEpoch = max(uploadEpoch, p.estimatePublisherEpoch(offer.LastValidEpoch))
	}
	var condition []byte
	if offer.Condition != (changeset.Condition{}) {
		condition = signing.Encode(offer.Condition)
	}
	return p.store.Pin(uploadEpoch, offer.LastValidEpoch, ids, condition)
}

// estimatePublisherEpoch returns the epoch at which a publisher asks for a receipt with lastValidEpoch.
func (p pinKeeper) estimatePublisherEpoch(lastValidEpoch uint64) uint64 {
	return lastValidEpoch - min(lastValidEpoch, p.config.Policy.ValidEpochCount)
}

// endDecidedPins ends each pin whose receipt no later epoch can use, once the auditors have judged that receipt.
func (p pinKeeper) endDecidedPins() error {
	policy, tree := &p.config.Policy, p.config.Ledger.Current().Tree
	return p.store.EndPins(policy.ReceiptGracePeriod+policy.PassLifetime, func(encoded []byte) (bool, error) {
		condition, err := signing.Decode[changeset.Condition](encoded)
		if err != nil {
			return false, err
		}
		return condition.HasEnded(tree)
	})
}

// findUncertified returns the objects that are pinned at epoch and are not live. It omits
// those that were retired after their last upload, since that upload has been certified.
func (p pinKeeper) findUncertified(epoch uint64) (map[content.ID]bool, error) {
	uncertified := map[content.ID]bool{}
	return uncertified, p.store.VisitPinned(epoch, func(id content.ID, pin objectstore.PinEpochs) error {
		if !pin.HasUploadEpoch {
			pin.UploadEpoch = p.estimatePublisherEpoch(pin.LastValidEpoch)
		}
		record, isKnown, err := p.config.Ledger.LookupID(id)
		if !isKnown || (!record.IsLive() && pin.UploadEpoch >= record.RetiredEpoch) {
			uncertified[id] = true
		}
		return err
	})
}

// CountPins returns how often the unexpired pins name an object of each shard. It reads every pin.
func (p pinKeeper) CountPins() (map[uint32]int64, error) {
	counts := map[uint32]int64{}
	return counts, p.store.VisitPinned(p.getLedgerEpoch(), func(id content.ID, _ objectstore.PinEpochs) error {
		counts[p.getShard(id)]++
		return nil
	})
}

// RestorePins takes back the pins that [objectstore.MovePins] moved into directory, so that they expire.
func (p pinKeeper) RestorePins(directory string) error { return p.store.RestorePins(directory) }

// ReleaseObjects writes an expired pin for ids, so that those which the ledger has no use for are deleted as orphans.
func (p pinKeeper) ReleaseObjects(ids []content.ID) {
	for part := range slices.Chunk(ids, protocol.MaxUploadObjects) {
		p.store.Pin(0, 0, part, nil).Close() // After an error the objects only take space.
	}
}
