package holdings

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// lacksTree reports whether id is live and stored, and needs a stored tree that is absent. Reads of such an object fail.
func (s *Service) lacksTree(id content.ID) bool {
	record, isKnown, _ := s.config.Ledger.LookupID(id) // After an error, the next failed read asks again.
	return isKnown && record.IsLive() && objectstore.HasStoredTree(record.Object.Size) && s.store.IsTreeAbsent(id) && !s.store.IsAbsent(id)
}

// rebuildTrees builds every absent tree, at the disk's speed, since one accident usually takes many.
// It only logs a failed write: a retry would hash files for nothing, and the next failed read starts one.
func (s *Service) rebuildTrees(ctx context.Context) error {
	if err := s.waitUntilCaughtUp(ctx); err != nil {
		return err
	}
	for prefix := range objectstore.PrefixCount {
		ids, err := s.store.List(byte(prefix))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, id := range ids {
			if !s.lacksTree(id) {
				continue
			}
			err := s.store.CheckReserve(0)
			if err == nil {
				err = s.checkObject(id, writerFunc(func(int) error { return ctx.Err() }))
			}
			if !objectstore.IsLost(err) && s.logFailure("rebuild absent trees", err) {
				return nil
			}
		}
	}
	return nil
}
