package api

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

// maxScannedObjectCount bounds the search for files at risk in one shard.
const maxScannedObjectCount = 1024

func isWholeShardAtRisk(source *ledger.Ledger, shard protocol.ShardReport) bool {
	return shard.FileCount >= source.ShardSummary(shard.Shard).FileCount
}

// ListObjectsAtRisk returns up to limit published objects of shard with fewer than safeHolderCount holders. limit must be positive.
func ListObjectsAtRisk(source *ledger.Ledger, resolver *audit.Resolver, shard protocol.ShardReport, safeHolderCount, limit int) (records []ledger.ObjectRecord, err error) {
	scannedCount, isWholeShard := 0, isWholeShardAtRisk(source, shard)
	isAtRisk := func(record ledger.ObjectRecord) bool {
		holderCount, _ := repair.CountFileHolders(resolver, record.Object.ID, record.AddedEpoch, safeHolderCount)
		return holderCount < safeHolderCount
	}
	err = source.ScanShard(shard.Shard, func(record ledger.ObjectRecord) bool {
		scannedCount++
		if record.IsLive() && !record.IsStaged() && (isWholeShard || isAtRisk(record)) {
			records = append(records, record)
		}
		return len(records) < limit && scannedCount < maxScannedObjectCount
	})
	return records, err
}
