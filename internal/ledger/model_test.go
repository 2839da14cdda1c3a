package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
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
	return target.Import(ctx, chain, source.Current().Members, fetch)
}

// computeExpectedRecord derives an object's epochs from its entries by testing every epoch.
func computeExpectedRecord(entries []manifest.Entry, currentEpoch uint64) ledger.ObjectRecord {
	record, wasLive := ledger.ObjectRecord{Object: entries[0].Object}, false
	for epoch := uint64(1); epoch <= currentEpoch; epoch++ {
		isLive := slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.IsLiveAt(epoch) })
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
		bySHA256, _, sha256Err := l.LookupSHA256(expected.Object.SHA256)
		if err := errors.Join(idErr, sha256Err); err != nil {
			return err
		}
		expected.Path, expected.RetiredUnix = actual.Path, actual.RetiredUnix
		hasPath := slices.ContainsFunc(entries, func(entry manifest.Entry) bool {
			return entry.Path == actual.Path && entry.RetiredEpoch == expected.RetiredEpoch
		})
		if actual != expected || bySHA256 != expected || !hasPath || (actual.RetiredUnix == 0) != expected.IsLive() {
			t.Fatalf("epoch=%d: record=%+v bySHA256=%+v, expected %+v with a path among %+v", state.Header.Epoch, actual, bySHA256, expected, entries)
		}
		summary := &expectedShards[content.Shard(id, testShardBits)]
		if summary.LastAddedEpoch = max(summary.LastAddedEpoch, expected.AddedEpoch); expected.IsLive() {
			summary.FileCount, summary.ByteCount = summary.FileCount+1, summary.ByteCount+expected.Object.Size
		}
	}
	recordCount := 0
	for shard, expected := range expectedShards {
		actual := l.ShardSummary(uint32(shard))
		if expected.LastAddedTime = actual.LastAddedTime; actual != expected {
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
	if recordCount != len(versions) {
		t.Fatalf("epoch=%d: the shards hold %d records, expected %d", state.Header.Epoch, recordCount, len(versions))
	}
	return nil
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestIndexMatchesManifestAfterCommitsAndImports(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, follower := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
		for range 30 {
			for range 1 + random.IntN(4) {
				applyRandomEpoch(source, random)
				requireNoError(t, verifyIndex(t, source.Ledger))
			}
			follower.SetMaxIncrementalEntryCount([]int{0, 1000, 1000}[random.IntN(3)])
			requireNoError(t, importFrom(t.Context(), follower.Ledger, source.Ledger, fetchFrom(source.Ledger)))
			requireNoError(t, verifyIndex(t, follower.Ledger))
			if actual, expected := follower.CountKeys(t, ledger.AliasPrefix), source.CountKeys(t, ledger.AliasPrefix); actual != expected || follower.Current().Header != source.Current().Header {
				t.Fatalf("seed=%d: aliasCount=%d header=%+v, expected %d and %+v", seed, actual, follower.Current().Header, expected, source.Current().Header)
			}
		}
	}
}

func TestScanAddedVisitsExactlyTheNewLiveObjects(t *testing.T) {
	t.Parallel()
	l, random := ledgertest.Open(t, archive), rand.New(rand.NewPCG(7, 0))
	for range 40 {
		applyRandomEpoch(l, random)
		afterEpoch := random.Uint64N(l.Current().Header.Epoch)
		visited := map[content.ID]bool{}
		requireNoError(t, l.ScanAdded(afterEpoch, func(record ledger.ObjectRecord) bool { visited[record.Object.ID] = true; return true }))
		for size := range 12 {
			id := content.DescribeBytes(make([]byte, size)).ID
			record, _, err := l.LookupID(id)
			if expected := record.IsLive() && record.AddedEpoch > afterEpoch; err != nil || visited[id] != expected {
				t.Fatalf("afterEpoch=%d record=%+v: visited=%t err=%v, expected %t", afterEpoch, record, visited[id], err, expected)
			}
		}
	}
}

func TestSampleObjectFollowsWeightsAndEpochs(t *testing.T) {
	t.Parallel()
	l, random, shards := ledgertest.Open(t, archive), rand.New(rand.NewPCG(1, 0)), []uint32{0, 1, 2, 3, 4, 5, 6, 7}
	files := makeFiles("small", 20) // 12 bytes of weight each.
	files["large"], files["retired"] = make([]byte, 239), make([]byte, 100_000)
	l.Publish(files)
	l.Publish(map[string][]byte{"new": nil})
	l.Retire("test", "retired")
	measureShare := func(path string, afterEpoch, throughEpoch uint64, byByte bool) float64 {
		count := 0.0
		for range 2000 {
			record, ok, err := l.SampleObject(random, shards, afterEpoch, throughEpoch, byByte)
			if requireNoError(t, err); ok && record.Path == path {
				count++
			}
		}
		return count / 2000
	}
	for name, share := range map[string][3]float64{ // Actual, lowest expected and highest expected.
		"by file":      {measureShare("large", 0, 3, false), 0.03, 0.06},
		"by byte":      {measureShare("large", 0, 3, true), 0.45, 0.55},
		"retired":      {measureShare("retired", 0, 3, true), 0, 0},
		"newly added":  {measureShare("new", 1, 3, true), 1, 1},
		"not yet held": {measureShare("new", 0, 1, false), 0, 0},
	} {
		if share[0] < share[1] || share[0] > share[2] {
			t.Errorf("%s: share=%.3f, expected between %.2f and %.2f", name, share[0], share[1], share[2])
		}
	}
	if record, ok, err := l.SampleObject(random, shards, 2, 3, false); ok || err != nil {
		t.Errorf("SampleObject after the last add = %+v, %t, %v, expected no object", record, ok, err)
	}
}
