package upload

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// CollectStored asks the ranked servers of each item for a receipt if they store it already. It
// sends no bytes, and calls no Item.Open. The batch has at most [protocol.MaxUploadObjects] items.
// An item that no reachable server stores is in no receipt.
func (b Batch) CollectStored(ctx context.Context) []changeset.AttachedReceipt {
	c := b.newCollector()
	transfers := map[signing.PublicKey]*transfer{}
	for index := range b.Items {
		for _, serverIndex := range c.table.FindWindow(c.getShard(index), &b.Policy, nil) {
			mirror, isKnown := b.Mirrors[b.Members.Servers[serverIndex].Key]
			if !isKnown {
				continue
			}
			if transfers[mirror.ID] == nil {
				transfers[mirror.ID] = &transfer{batch: c, mirror: mirror}
			}
			transfers[mirror.ID].itemIndexes = append(transfers[mirror.ID].itemIndexes, uint32(index))
		}
	}
	var mutex sync.Mutex
	var receipts []changeset.AttachedReceipt
	var group errgroup.Group
	group.SetLimit(maxTransferCount)
	for _, t := range transfers {
		group.Go(func() error {
			receipt, err := t.requestStoredReceipt(ctx)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				receipts = append(receipts, receipt)
			}
			return err
		})
	}
	_ = group.Wait() // A server that fails counts as one that stores nothing.
	return receipts
}

// requestStoredReceipt repeats the offer without the objects that the server reports purged, and then missing.
func (t *transfer) requestStoredReceipt(ctx context.Context) (changeset.AttachedReceipt, error) {
	const maxOfferCount = 3
	ctx, cancel := context.WithTimeout(ctx, failureTimeout+2*t.estimateDiskTime())
	defer cancel()
	for offerCount := 0; offerCount < maxOfferCount && len(t.itemIndexes) > 0; offerCount++ {
		offer := t.newOffer(t.batch.LastValidEpoch)
		result, err := t.post(ctx, protocol.UploadHeader{Offer: signing.Sign(t.batch.Key, t.batch.ArchiveID, offer)})
		if err != nil {
			return changeset.AttachedReceipt{}, err
		}
		if result.Receipt != nil {
			return t.verifyReceipt(offer, *result.Receipt)
		}
		isAbsent := map[uint32]bool{}
		for _, position := range slices.Concat(result.Purged, result.Missing) {
			isAbsent[position] = true
		}
		var stored []uint32
		for position, index := range t.itemIndexes {
			if !isAbsent[uint32(position)] {
				stored = append(stored, index)
			}
		}
		t.itemIndexes = stored
	}
	return changeset.AttachedReceipt{}, errors.New("the server stores none of the objects")
}
