package upload

import (
	"context"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// FetchAvailableBytes returns the free space of each server that answers before ctx ends. The batch has an item, which no server reads.
func (b Batch) FetchAvailableBytes(ctx context.Context) map[signing.PublicKey]int64 {
	c, available := b.newCollector(), map[signing.PublicKey]int64{}
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, mirror := range b.Mirrors {
		requests.Go(func() {
			// A server that does not know the second parameter must not store or pin anything.
			t := &transfer{batch: c, mirror: mirror, itemIndexes: []uint32{0}, mode: protocol.CheckParameter + "&" + protocol.SpaceParameter}
			result, err := t.post(ctx, protocol.UploadHeader{Offer: signing.Sign(b.Key, b.ArchiveID, t.newOffer(b.LastValidEpoch))})
			if err == nil && result.AvailableBytes != nil {
				mutex.Lock()
				defer mutex.Unlock()
				available[mirror.ID] = min(max(0, *result.AvailableBytes), maxAvailableBytes)
			}
		})
	}
	requests.Wait()
	return available
}

// maxAvailableBytes keeps the sum of all answers from overflowing.
const maxAvailableBytes = 1 << 52
