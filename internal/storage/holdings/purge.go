package holdings

import (
	"cmp"
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// purgeBatchCount is the number of purged objects that are checked against the pins together.
const purgeBatchCount = 4096

// deletePurged deletes every object for which a purge is in effect.
func (s *Service) deletePurged(ctx context.Context) error {
	var ids []content.ID
	var deleteErr error
	err := s.config.Ledger.ScanPurged(func(id content.ID) bool {
		ids = append(ids, id)
		if len(ids) == purgeBatchCount {
			deleteErr = cmp.Or(s.deletePurgedBatch(ids), ctx.Err())
			ids = nil
		}
		return deleteErr == nil
	})
	return errors.Join(err, deleteErr, s.deletePurgedBatch(ids))
}

// deletePurgedBatch ignores the pins that may predate an object's purge, since format 2 voters do
// not count their receipts. In format 1 it leaves a pinned object, which is deleted when its pin expires.
func (s *Service) deletePurgedBatch(ids []content.ID) error {
	state := s.config.Ledger.Current()
	idsByExpiredEpoch := map[uint64][]content.ID{}
	for _, id := range ids {
		record, _, err := s.config.Ledger.LookupID(id)
		if err != nil {
			return err
		}
		purgeEpoch := state.FindPurgeEpoch(record)
		if purgeEpoch == 0 {
			continue
		}
		expiredEpoch := state.Header.Epoch
		if state.Members.HasFormat(2) {
			expiredEpoch = max(expiredEpoch, s.config.Policy.MaxReceiptEpoch(purgeEpoch-1))
		}
		idsByExpiredEpoch[expiredEpoch] = append(idsByExpiredEpoch[expiredEpoch], id)
	}
	var errs []error
	for expiredEpoch, purged := range idsByExpiredEpoch {
		errs = append(errs, s.afterRemoval(s.store.Remove(purged, expiredEpoch, s.isExpired)))
	}
	return errors.Join(errs...)
}

// findPurged returns the indexes of the objects for which a purge is in effect.
func (s *Service) findPurged(objects []content.Object) ([]uint32, error) {
	state := s.config.Ledger.Current()
	if !state.Members.HasFormat(2) || state.Members.AdminRevision == 0 { // Every purge advances the revision.
		return nil, nil
	}
	var purged []uint32
	for index, object := range objects {
		record, _, err := s.config.Ledger.LookupID(object.ID)
		if err != nil {
			return nil, err
		}
		if state.FindPurgeEpoch(record) != 0 {
			purged = append(purged, uint32(index))
		}
	}
	return purged, nil
}
