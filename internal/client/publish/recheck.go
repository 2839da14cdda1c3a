package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// maxUncheckedReceiptAge is the time from a batch's receipts to its certificate after which the holders are asked again.
const maxUncheckedReceiptAge = 10 * time.Second

// receiptStamp describes the moment at which a batch had enough receipts.
type receiptStamp struct {
	time time.Time
	// retryCount is that of the draft at that time.
	retryCount int64
}

func (s *batchSave) newReceiptStamp() receiptStamp {
	return receiptStamp{time: time.Now(), retryCount: s.retryCount.Load()}
}

// needsRecheck reports whether the holders may have been restored between s and now.
func (s receiptStamp) needsRecheck(now receiptStamp) bool {
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	age := max(now.time.Sub(s.time), now.time.Round(0).Sub(s.time))
	return now.retryCount != s.retryCount || age >= maxUncheckedReceiptAge
}

// recheckItems uploads those of the certified items that the holders do not confirm.
// A receipt stays valid when its signer is restored from a backup that lacks the bytes.
func (p *publication) recheckItems(ctx context.Context, items []upload.Item, substitution *upload.Substitution) error {
	err := p.replicateItems(ctx, items, p.Timeout, func(batch upload.Batch, ctx context.Context) error {
		var unconfirmed []upload.Item
		for batch.Items = range slices.Chunk(items, protocol.MaxUploadObjects) {
			isUnconfirmed, err := batch.FindUnconfirmed(ctx)
			for index, item := range batch.Items {
				if err != nil || isUnconfirmed[index] {
					unconfirmed = append(unconfirmed, item)
				}
			}
		}
		batch.Items, batch.Substitution = unconfirmed, substitution
		if len(batch.Items) == 0 {
			return nil
		}
		return batch.Run(ctx, func([]changeset.AttachedReceipt) error { return nil })
	})
	if err = explainUploadFailure(ctx, items, err); err == nil || ctx.Err() != nil {
		return err
	}
	if errors.Is(err, model.ErrPurged) {
		return fmt.Errorf("the files were saved, but one has since lost its bytes: %w", err)
	}
	// Any other error of an upload would mean that the change had no effect.
	return fmt.Errorf("%w: the files are in the manifest, but their holders do not confirm the bytes; publish them again: %s", model.ErrUnavailable, err.Error())
}
