package ledger_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const testShardBits = 3

var archive = newArchive()

func newArchive() membershiptest.Archive {
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	return membershiptest.NewWithPolicy(4, 8, policy)
}

func makeFiles(directory string, count int) map[string][]byte {
	files := map[string][]byte{}
	for index := range count {
		path := fmt.Sprintf("%s/%05d", directory, index)
		files[path] = []byte(path)
	}
	return files
}

// applyRandomEpoch adds, replaces and retires a few of 40 paths, which share 12 contents.
func applyRandomEpoch(l *ledgertest.Ledger, random *rand.Rand) {
	var operations []changeset.Operation
	for _, index := range random.Perm(40)[:1+random.IntN(12)] {
		path := fmt.Sprintf("d%d/f%d", index%3, index)
		operation := changesettest.Put(l.Tree(), path, make([]byte, random.IntN(12)))
		if operation.Kind == changeset.Replace && random.IntN(4) > 0 {
			operation = changesettest.Retire(l.Tree(), path, "test")
		}
		operations = append(operations, operation)
	}
	l.Apply(operations...)
}

func fetchFrom(source *ledger.Ledger) ledger.PageFetcher {
	return func(_ context.Context, hashes []signing.Hash) (pages []*manifest.Page, err error) {
		for _, hash := range hashes {
			page, err := source.Pages().Page(hash)
			if err != nil {
				return nil, err
			}
			pages = append(pages, page)
		}
		return pages, nil
	}
}

func importFrom(ctx context.Context, target, source *ledger.Ledger, fetch ledger.PageFetcher) error {
	chain, err := source.Chain(target.Current().Header.Epoch)
	if err != nil {
		return err
	}
	return target.Import(ctx, chain, source.Current().Members, fetch, source.Current().History.ListHeaderHashes)
}

// computeExpectedRecord derives an object's epochs from its entries by testing every epoch.
func computeExpectedRecord(entries []manifest.Entry, currentEpoch uint64) ledger.ObjectRecord {
	record, wasLive := ledger.ObjectRecord{Object: entries[0].Object}, false
	for epoch := uint64(1); epoch <= currentEpoch; epoch++ {
		isLive := slices.ContainsFunc(entries, func(entry manifest.Entry) bool {
			return entry.IsLiveAt(epoch) || (entry.StoredEpoch() <= epoch && (!entry.IsRetired() || epoch < entry.RetiredEpoch))
		})
		if isLive && !wasLive {
			record.AddedEpoch, record.RetiredEpoch = epoch, 0
		} else if wasLive && !isLive {
			record.RetiredEpoch = epoch
		}
		wasLive = isLive
	}
	return record
}

// verifyIndex reads the whole manifest and compares every index with it. A read error is returned;
// a wrong answer fails the test.
func verifyIndex(t *testing.T, l *ledger.Ledger) error {
	t.Helper()
	state, versions := l.Current(), map[content.ID][]manifest.Entry{}
	err := state.Tree.Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
		versions[entry.Object.ID] = append(versions[entry.Object.ID], entry)
		return true
	})
	if err != nil {
		return err
	}
	var expectedShards [1 << testShardBits]ledger.ShardSummary
	for id, entries := range versions {
		expected := computeExpectedRecord(entries, state.Header.Epoch)
		actual, _, idErr := l.LookupID(id)
		bySHA256, _, sha256Err := l.LookupHash(expected.Object.SHA256, true)
		if err := errors.Join(idErr, sha256Err); err != nil {
			return err
		}
		expected.Path, expected.RetiredUnix = actual.Path, actual.RetiredUnix
		expected.VersionEpoch = actual.VersionEpoch
		for _, entry := range entries {
			expected.PurgedEpoch = max(expected.PurgedEpoch, entry.PurgedEpoch)
		}
		located, _, err := state.Tree.Lookup(actual.Path, cmp.Or(actual.LookupEpoch(), manifest.NewestEpoch))
		if err != nil {
			return err
		}
		isCurrent := slices.ContainsFunc(entries, manifest.Entry.IsLive)
		hasPath := located.Object == expected.Object && located.IsLive() == isCurrent &&
			computeExpectedRecord([]manifest.Entry{located}, state.Header.Epoch).RetiredEpoch == expected.RetiredEpoch
		if actual != expected || bySHA256 != expected || !hasPath || (actual.RetiredUnix == 0) != expected.IsLive() {
			t.Fatalf("epoch=%d: record=%+v bySHA256=%+v, expected %+v with a path among %+v", state.Header.Epoch, actual, bySHA256, expected, entries)
		}
		summary := &expectedShards[content.Shard(id, testShardBits)]
		summary.LastAddedEpoch = max(summary.LastAddedEpoch, expected.AddedEpoch)
		if expected.IsLive() {
			summary.FileCount, summary.ByteCount = summary.FileCount+1, summary.ByteCount+expected.Object.Size
		}
		if expected.IsLive() && !isCurrent {
			summary.SupersededFileCount++
			summary.SupersededByteCount += expected.Object.Size
		}
	}
	recordCount := 0
	supersededFileCount, supersededByteCount := l.MeasureSuperseded()
	for shard, expected := range expectedShards {
		supersededFileCount -= expected.SupersededFileCount
		supersededByteCount -= expected.SupersededByteCount
		actual := l.ShardSummary(uint32(shard))
		expected.LastAddedTime = actual.LastAddedTime
		if actual != expected {
			t.Fatalf("epoch=%d: ShardSummary(%d) = %+v, expected %+v", state.Header.Epoch, shard, actual, expected)
		}
		err := l.ScanShard(uint32(shard), func(record ledger.ObjectRecord) bool {
			recordCount++
			return content.Shard(record.Object.ID, testShardBits) == uint32(shard)
		})
		if err != nil {
			return err
		}
	}
	if supersededFileCount != 0 || supersededByteCount != 0 {
		t.Fatalf("epoch=%d: MeasureSuperseded differs from the shards by fileCount=%d and byteCount=%d", state.Header.Epoch, supersededFileCount, supersededByteCount)
	}
	if recordCount != len(versions) {
		t.Fatalf("epoch=%d: the shards hold %d records, expected %d", state.Header.Epoch, recordCount, len(versions))
	}
	return nil
}
