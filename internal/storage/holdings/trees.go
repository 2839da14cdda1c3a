package holdings

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// lacksTree reports whether id is live and stored, and needs a stored tree that is absent. Reads of such an object fail.
func (d *damageChecker) lacksTree(id content.ID) bool {
	record, isKnown, _ := d.config.Ledger.LookupID(id) // After an error, the next failed read asks again.
	return isKnown && record.IsLive() && objectstore.HasStoredTree(record.Object.Size) && d.store.IsTreeAbsent(id) && !d.store.IsAbsent(id)
}

// rebuildTrees builds every absent tree, at the disk's speed, since one accident usually takes many.
// It only logs a failed write: a retry would hash files for nothing, and the next failed read starts one.
func (d *damageChecker) rebuildTrees(ctx context.Context) error {
	if err := d.waitUntilCaughtUp(ctx); err != nil {
		return err
	}
	for prefix := range objectstore.PrefixCount {
		ids, err := d.store.List(byte(prefix))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, id := range ids {
			if !d.lacksTree(id) {
				continue
			}
			err := d.store.CheckReserve(0)
			if err == nil {
				err = d.checkObject(id, writerFunc(func(int) error { return ctx.Err() }))
			}
			if !objectstore.IsLost(err) && d.logFailure("rebuild absent trees", err) {
				return nil
			}
		}
	}
	return nil
}
