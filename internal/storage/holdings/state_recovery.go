package holdings

import (
	"context"
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// recoverOccupiedShards marks, and returns, the shards that have objects although the state does not say so.
func (s *Service) recoverOccupiedShards(ctx context.Context) (shards []uint32, _ error) {
	for prefix := range objectstore.PrefixCount {
		ids, err := s.store.List(byte(prefix))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		s.withLock(func() {
			for _, id := range ids {
				if shard := s.getShard(id); !s.claims.has(shard, isOccupied) {
					s.claims.markOccupied(shard)
					shards = append(shards, shard)
				}
			}
		})
	}
	return shards, nil
}

// recoverClaims claims those of shards that are complete, once the ledger has caught up. A full server needs it
// after the loss of its state, since it is assigned only the shards that it claims.
func (s *Service) recoverClaims(ctx context.Context, shards []uint32) error {
	if !s.isCaughtUp() {
		select {
		case <-s.config.Ready:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer s.announce()
	err := s.followLedger(ctx)
	for _, shard := range shards {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		_, _, err = s.scanShardAndApply(shard, 0, func(c *claims, missing missingSet) {
			if len(missing) == 0 && c.has(shard, isOccupied) && !c.has(shard, isClaimed) && s.surplus[shard] == nil {
				c.shards[shard] |= isClaimed
				c.markChanged()
			}
		})
	}
	return err
}
