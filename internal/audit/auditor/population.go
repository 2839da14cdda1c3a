package auditor

import (
	"bytes"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// population is the files that samples are drawn from: those of shards that were added after afterEpoch, and those of parts.
type population struct {
	shards     []uint32
	afterEpoch uint64
	parts      []shardPart
}

// shardPart is the files of one shard that were added in epochs.
type shardPart struct {
	shard  uint32
	epochs attestation.EpochRange
}

func (p population) isEmpty() bool { return len(p.shards)+len(p.parts) == 0 }

// addParts adds the files of shard that were added in epochs, and not in gap.
func (p *population) addParts(shard uint32, epochs, gap attestation.EpochRange) {
	if last := min(epochs.Last, max(gap.First, 1)-1); epochs.First <= last {
		p.parts = append(p.parts, shardPart{shard, attestation.EpochRange{First: epochs.First, Last: last}})
	}
	if gap.Last < epochs.Last && epochs.First <= epochs.Last {
		p.parts = append(p.parts, shardPart{shard, attestation.EpochRange{First: max(epochs.First, gap.Last+1), Last: epochs.Last}})
	}
}

// fileSelector resolves inventories against the ledger.
type fileSelector struct{ config *Config }

// listShards returns the shards of set that have live files and gained a file after afterEpoch.
func (f fileSelector) listShards(set attestation.ShardSet, afterEpoch uint64) []uint32 {
	return f.config.Ledger.SelectShards(set.All(), afterEpoch)
}

func (f fileSelector) selectRetained(inventory *attestation.Inventory, shard uint32) attestation.IDRanges {
	return inventory.Retained.Select(attestation.GetShardRange(shard, f.config.Policy.ShardBits))
}

// findEmptyGap returns the gap of shard, or the zero value if inventory may retain files in it, which must be sampled too.
func (f fileSelector) findEmptyGap(inventory *attestation.Inventory, shard uint32) attestation.EpochRange {
	if inventory.PageRoot != (signing.Hash{}) || len(f.selectRetained(inventory, shard)) > 0 {
		return attestation.EpochRange{}
	}
	return inventory.FindGap(shard)
}

// selectCovered returns the files of shards that inventory covers, Missing aside.
func (f fileSelector) selectCovered(inventory *attestation.Inventory, shards attestation.ShardSet) population {
	return f.selectAdded(inventory, shards, 0)
}

func (f fileSelector) selectAdded(inventory *attestation.Inventory, shards attestation.ShardSet, afterEpoch uint64) population {
	p := population{afterEpoch: afterEpoch}
	if inventory.Epoch <= afterEpoch {
		return p
	}
	for _, shard := range f.listShards(shards, afterEpoch) {
		if !inventory.Incomplete.Contains(shard) {
			p.shards = append(p.shards, shard)
			continue
		}
		epochs := attestation.EpochRange{First: afterEpoch + 1, Last: min(inventory.Epoch, f.config.Ledger.ShardSummary(shard).LastAddedEpoch)}
		if gap := inventory.FindGap(shard); gap.Last < epochs.First || gap.First > epochs.Last {
			p.shards = append(p.shards, shard)
		} else {
			p.addParts(shard, epochs, f.findEmptyGap(inventory, shard))
		}
	}
	return p
}

// selectGrowth returns the files of the shards of baseline that inventory covers and baseline does not, Missing aside.
func (f fileSelector) selectGrowth(inventory, baseline *attestation.Inventory) population {
	shards := inventory.Shards.Intersect(baseline.Shards)
	p := f.selectAdded(inventory, shards, baseline.Epoch)
	for _, shard := range f.listShards(baseline.Incomplete.Intersect(shards), 0) {
		filled := baseline.FindGap(shard)
		filled.Last = min(filled.Last, baseline.Epoch, inventory.Epoch, f.config.Ledger.ShardSummary(shard).LastAddedEpoch)
		if inventory.PageRoot == baseline.PageRoot && bytes.Equal(f.selectRetained(inventory, shard), f.selectRetained(baseline, shard)) {
			p.addParts(shard, filled, inventory.FindGap(shard))
		} else {
			p.addParts(shard, filled, f.findEmptyGap(inventory, shard))
		}
	}
	return p
}

// isRetraction reports whether next withdraws a file, or a shard with files, that last claimed. It is true after an error.
func (f fileSelector) isRetraction(last, next *attestation.Inventory) bool {
	shardBits := f.config.Policy.ShardBits
	if len(f.listShards(last.Shards.Subtract(next.Shards), 0)) > 0 {
		return true
	}
	for shard := range next.Incomplete.Intersect(last.Shards).All() {
		gap, lastGap := next.FindGap(shard), last.FindGap(shard)
		lastRetained := f.selectRetained(last, shard)
		mayHaveRetainedMore := len(lastRetained) > 0 && !bytes.Equal(lastRetained, f.selectRetained(next, shard))
		if gap.First > last.Epoch || (lastGap.Extend(gap) == lastGap && !mayHaveRetainedMore) {
			continue
		}
		isWithdrawn := false
		err := f.config.Ledger.ScanShard(shard, func(record ledger.ObjectRecord) bool {
			isWithdrawn = record.IsLive() && gap.Contains(record.AddedEpoch) && !next.Retained.Contains(record.Object.ID) &&
				last.Covers(record.Object.ID, record.AddedEpoch, shardBits)
			return !isWithdrawn
		})
		if isWithdrawn || err != nil {
			return true
		}
	}
	return slices.ContainsFunc(next.Missing, func(id content.ID) bool {
		if last.IsMissing(id) {
			return false
		}
		record, found, err := f.config.Ledger.LookupID(id)
		return err != nil || (found && last.Covers(id, record.AddedEpoch, shardBits))
	})
}
