//go:build !race

package ledger_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// indexDump is everything that the index answers.
type indexDump struct {
	records   []ledger.ObjectRecord
	locations []string
	shards    []ledger.ShardSummary
}

func dumpIndex(t *testing.T, l *ledgertest.Ledger) (dump indexDump) {
	t.Helper()
	for shard := range uint32(1 << testShardBits) {
		dump.shards = append(dump.shards, l.ShardSummary(shard))
		require.NoError(t, l.ScanShard(shard, func(record ledger.ObjectRecord) bool {
			stored, _, storedErr := l.LookupID(record.Object.ID)
			read, _, readErr := l.LookupHash(record.Object.SHA256, true)
			require.NoError(t, errors.Join(storedErr, readErr, l.ScanLocations(record.Object.ID, func(path string, epoch uint64) bool {
				dump.locations = append(dump.locations, fmt.Sprint(path, epoch))
				return true
			})))
			dump.records = append(dump.records, record, stored, read)
			return true
		}))
	}
	require.NoError(t, l.ScanAdded(l.Current().Header.Epoch-1, func(content.ID) bool { return true }, func(record ledger.ObjectRecord) bool {
		dump.records = append(dump.records, record)
		return true
	}))
	return dump
}

// stageWorkload edits two stages and the manifest. Most of its contents are new, and the others repeat a recent one.
type stageWorkload struct {
	source       *ledgertest.Ledger
	random       *rand.Rand
	staged       [2]map[manifest.Key]changeset.Operation
	contentCount int
}

func (w *stageWorkload) drawOperation(stageIndex int) changeset.Operation {
	w.contentCount++
	data := fmt.Append(nil, w.contentCount-w.random.IntN(3)/2*w.random.IntN(12))
	operation := changesettest.Put(w.source.Tree(), fmt.Sprintf("%d/%d", stageIndex, w.random.IntN(40)), data)
	if operation.Kind == changeset.Replace && w.random.IntN(4) == 0 {
		return changesettest.Retire(w.source.Tree(), operation.Path, "test")
	}
	return operation
}

func (w *stageWorkload) drawChange() changeset.Change {
	stageIndex := w.random.IntN(len(w.staged))
	staged, change := w.staged[stageIndex], newBatch(fmt.Sprint(stageIndex))
	keys, operation := slices.SortedFunc(maps.Keys(staged), manifest.Key.Compare), w.drawOperation(stageIndex)
	switch draw := w.random.IntN(16); {
	case draw < 2:
		return w.source.Sign(operation)
	case draw < 11 || len(keys) == 0:
		staged[operation.PriorKey()] = operation
		return w.source.SignStageChange(change, operation)
	case draw == 11: // It may be published without its stage.
		change.Removed, operation = keys[:1], staged[keys[0]]
		if delete(staged, keys[0]); w.source.CheckChange(w.source.Sign(operation)) != nil {
			return w.source.SignStageChange(change)
		}
		w.source.Advance(w.source.SignStageChange(change))
		return w.source.Sign(operation)
	case draw > 12:
		change.Action = changeset.StageCommit
		for _, key := range keys {
			change.Contents.AddOperation(staged[key])
		}
	}
	if clear(staged); w.source.CheckChange(w.source.SignStageChange(change)) != nil {
		change = changeset.StageChange{Action: changeset.StageDiscard, Name: change.Name}
	}
	return w.source.SignStageChange(change)
}

func TestImpliedCommitAnswersAsOneThatRewritesEachRecord(t *testing.T) {
	for _, isImporter := range []bool{false, true} {
		for _, maxBatchCount := range []int{0, 1000} {
			t.Run(fmt.Sprintf("isImporter=%t,maxBatchCount=%d", isImporter, maxBatchCount), func(t *testing.T) {
				t.Parallel()
				random, options := rand.New(rand.NewPCG(5, uint64(maxBatchCount))), ledger.Options{FileSystem: vfs.NewMem()}
				source, rewriting := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
				rewriting.SetMinImpliedCount(math.MaxUint64)
				var implying *ledgertest.Ledger
				openImplying := func() {
					implying = ledgertest.OpenDirectory(t, archive, "/ledger", options)
					implying.SetMinImpliedCount(1)
					if implying.SetMaxIncrementalEntryCount(maxBatchCount); !isImporter {
						source.Followers = []*ledger.Ledger{rewriting.Ledger, implying.Ledger}
					}
				}
				openImplying()
				workload := &stageWorkload{source: source, random: random, staged: [2]map[manifest.Key]changeset.Operation{{}, {}}}
				for step := range 240 {
					if source.Advance(workload.drawChange()); random.IntN(3) > 0 {
						continue
					}
					for _, l := range []*ledgertest.Ledger{rewriting, implying} {
						require.NoError(t, importFrom(t.Context(), l.Ledger, source.Ledger, fetchFrom(source.Ledger)))
					}
					if step < 30 {
						implying.ConvertToEarlierLayout(t)
					}
					if step%8 == 0 {
						require.NoError(t, implying.Close())
						openImplying()
					}
					if actual, expected := dumpIndex(t, implying), dumpIndex(t, rewriting); !reflect.DeepEqual(actual, expected) {
						t.Fatalf("step=%d: index=%+v, expected %+v", step, actual, expected)
					}
				}
				if count := implying.CountImpliedRecords(t); count < 5 {
					t.Errorf("impliedRecordCount=%d, expected at least 5", count)
				}
			})
		}
	}
}

func TestCommitRewritesOnlyTheRecordsOfObjectsThatWereNotNew(t *testing.T) {
	source, importer := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	source.Publish(map[string][]byte{"old": {1}})
	commit := source.Stage("name", append(listPuts(source, "", 2000), changesettest.Add("copy", []byte{1}))...)
	require.NoError(t, importFrom(t.Context(), importer.Ledger, source.Ledger, fetchFrom(source.Ledger)))
	source.Advance(source.SignStageChange(commit))
	source.Advance()
	require.NoError(t, importFrom(t.Context(), importer.Ledger, source.Ledger, fetchFrom(source.Ledger)))
	for _, l := range []*ledgertest.Ledger{source, importer} {
		require.NoError(t, verifyIndex(t, l.Ledger))
		if count, exceptionCount := l.CountImpliedRecords(t), l.CountKeys(t, ledger.ExceptionPrefix); count != 2000 || exceptionCount != 0 {
			t.Errorf("impliedRecordCount=%d exceptionCount=%d, expected 2000 and 0", count, exceptionCount)
		}
	}
}

func TestImportTellsACommitFromAnEarlierPublicationOfOneOfItsFiles(t *testing.T) {
	source, importer := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	importer.SetMinImpliedCount(1)
	operations, removal := listPuts(source, "", 3), newBatch("name")
	source.Stage("name", operations[0])
	commit := source.Stage("name", operations[1:]...)
	require.NoError(t, importFrom(t.Context(), importer.Ledger, source.Ledger, fetchFrom(source.Ledger)))
	removal.Removed = []manifest.Key{operations[0].PriorKey()}
	source.Advance(source.SignStageChange(removal))
	source.Apply(operations[0])
	source.Advance(source.SignStageChange(commit))
	require.NoError(t, importFrom(t.Context(), importer.Ledger, source.Ledger, fetchFrom(source.Ledger)))
	require.NoError(t, verifyIndex(t, importer.Ledger))
}

func TestEarlierReleaseRefusesALedgerWithPendingRecords(t *testing.T) {
	path := t.TempDir() + "/ledger"
	l := ledgertest.OpenDirectory(t, archive, path, ledger.Options{})
	l.Stage("name", changesettest.Add("a", nil))
	require.NoError(t, l.Close())
	if version := swapHeadVersion(t, path, 204); version <= membership.LatestFormat {
		t.Errorf("version=%d, expected one above every format", version)
	}
	if _, err := ledger.Open(path, archive.Genesis, ledger.Options{}); err == nil || ledger.NeedsRecovery(err) {
		t.Errorf("Open of a later layout = %v, expected a refusal", err)
	}
}

func TestCommitHasOneResultWhetherOrNotItsPagesFitInMemory(t *testing.T) {
	now := time.Now()
	options := func() ledger.Options {
		return ledger.Options{FileSystem: vfs.NewMem(), Now: func() time.Time { return now }}
	}
	source, spilling := ledgertest.OpenDirectory(t, archive, "/ledger", options()), ledgertest.OpenDirectory(t, archive, "/ledger", options())
	spilling.SetMaxIncrementalEntryCount(400) // The pages of two chunks exceed its limit.
	source.Followers = []*ledger.Ledger{spilling.Ledger}
	source.Advance(source.SignStageChange(source.Stage("name", listPuts(source, "", 9000)...)))
	for range 2 {
		now = now.Add(2 * ledger.PageRetention)
		source.Advance()
	}
	for _, l := range []*ledgertest.Ledger{source, spilling} {
		if actual, expected := l.CountKeys(t, ledger.PagePrefix), countPages(t, l.Current()); actual != expected {
			t.Errorf("pageCount=%d, expected %d", actual, expected)
		}
	}
}
