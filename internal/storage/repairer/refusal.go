package repairer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// blockScanPauseFactor times the duration of a scan for blocked files is the pause before a new manifest is scanned.
const blockScanPauseFactor = 100

// blockScan holds the shards in which list names a live file of the header with roots.
type blockScan struct {
	list   *blocklist.List
	roots  [2]signing.Hash
	shards []uint32
	nextAt time.Time
}

// MarkRefusedShards sets both flags of each shard that this server does not send in full: its operator blocks a file
// of it, or it exceeds what the monthly cap leaves to readers. Other servers then do not rely on this copy. It does no I/O.
func (s *Service) MarkRefusedShards(flags attestation.ShardFlags) attestation.ShardFlags {
	refused := s.refusedShards.Load()
	if refused == nil { // Until the first scan has succeeded, any shard may have a blocked file.
		refused = new(s.listRefusedShards(s.blocked.Load() != nil))
	}
	if len(*refused) == 0 {
		return flags
	}
	flags.Linked, flags.Oversized = flags.Linked.With(*refused...), flags.Oversized.With(*refused...)
	return flags
}

// ListUnmatchedBlocks returns the entries of the block list that name no file of the archive.
func (s *Service) ListUnmatchedBlocks() []string {
	return s.blocked.Load().ListUnmatched(s.config.Ledger.Current().Tree, func(id content.ID) bool {
		_, isKnown, err := s.config.Ledger.LookupID(id)
		return isKnown || err != nil
	})
}

// trackRefusals keeps the shards of [Service.MarkRefusedShards] current until ctx ends.
func (s *Service) trackRefusals(ctx context.Context) {
	var scan blockScan
	for {
		err := s.updateBlockScan(ctx, &scan)
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot find the blocked files", "error", err)
		}
		if err == nil || s.refusedShards.Load() != nil {
			s.refusedShards.Store(new(slices.Concat(scan.shards, s.listRefusedShards(false))))
		}
		if wakeup.SleepUntilTick(ctx, s.pollInterval) != nil {
			return
		}
	}
}

// listRefusedShards returns the shards that exceed the monthly budget, or every shard if refusesAll is set.
func (s *Service) listRefusedShards(refusesAll bool) (shards []uint32) {
	remainingBytes, isCapped := s.config.GetMonthlyBudget()
	for shard := uint32(0); (isCapped || refusesAll) && int(shard) < s.config.Policy.ShardCount(); shard++ {
		if refusesAll || s.config.Ledger.ShardSummary(shard).ByteCount > remainingBytes {
			shards = append(shards, shard)
		}
	}
	return shards
}

// updateBlockScan leaves scan unchanged after an error.
func (s *Service) updateBlockScan(ctx context.Context, scan *blockScan) error {
	startedAt := time.Now()
	next := blockScan{list: s.blocked.Load(), roots: s.config.Ledger.Current().Header.ListRoots()}
	if next.list == scan.list && (next.list == nil || next.roots == scan.roots || startedAt.Before(scan.nextAt)) {
		return nil
	}
	for shard := uint32(0); next.list != nil && int(shard) < s.config.Policy.ShardCount(); shard++ {
		if s.config.Ledger.ShardSummary(shard).FileCount == 0 {
			continue
		}
		err := s.config.Ledger.ScanShard(shard, func(record ledger.ObjectRecord) bool {
			isBlocked := record.IsLive() && next.list.Contains(record.Object.ID, record.Path)
			if isBlocked {
				next.shards = append(next.shards, shard)
			}
			return !isBlocked
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	if next.list != scan.list {
		for _, entry := range s.ListUnmatchedBlocks() {
			s.config.Logger.Warn("an entry of public.blocked names no file of the archive", "entry", entry)
		}
	}
	next.nextAt = time.Now().Add(blockScanPauseFactor * time.Since(startedAt))
	*scan = next
	return nil
}
