package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// listPuts returns count operations in order of path, with contents that depend on version.
func listPuts(l *ledgertest.Ledger, version string, count int) (operations []changeset.Operation) {
	for index := range count {
		path := fmt.Sprintf("data/%04d/part-%07d.parquet", index/1000, index)
		operations = append(operations, changesettest.Put(l.Tree(), path, []byte(version+path)))
	}
	return operations
}

func newBatch(name string) changeset.StageChange {
	return changeset.StageChange{Action: changeset.StageBatch, Name: name}
}

func requireRejection(t *testing.T, err error, expected changeset.Code) {
	t.Helper()
	if rejection, ok := errors.AsType[*changeset.Rejection](err); !ok || rejection.Code != expected {
		t.Fatalf("err=%v, expected a rejection with code=%s", err, expected)
	}
}

func TestCommitOfAStageEqualsOnePublication(t *testing.T) {
	staged, follower, importer := ledgertest.Open(t, archive), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	staged.Followers = []*ledger.Ledger{follower.Ledger}
	staged.Publish(map[string][]byte{"a": {1}, "b/c": {2}, "c": {3}, "d": {4}})
	before := staged.Current().Header
	operations := append([]changeset.Operation{
		changesettest.Delete(staged.Tree(), "a"), changesettest.Add("a/file", nil), changesettest.Add("b", nil), changesettest.Delete(staged.Tree(), "b/c"),
		changesettest.Put(staged.Tree(), "c", nil), changesettest.Retire(staged.Tree(), "d", "test"),
	}, listPuts(staged, "", 17_000)...)
	commit := staged.Stage("name", operations...)
	if actual := staged.Current().Header; actual.ManifestRoot != before.ManifestRoot || actual.FileCount != 4 || actual.StagedCount != uint64(len(operations)) {
		t.Fatalf("header=%+v while staged, expected the manifest of %+v", actual, before)
	}
	require.NoError(t, importFrom(t.Context(), importer.Ledger, staged.Ledger, fetchFrom(staged.Ledger)))
	now := time.Now()
	expected, err := staged.BuildProposal([]changeset.Change{staged.Sign(operations...)}, now)
	require.NoError(t, err)
	actual, err := staged.BuildProposal([]changeset.Change{staged.SignStageChange(commit)}, now)
	if err != nil || len(expected.Rejections) > 0 || actual.Header.ManifestRoot != expected.Header.ManifestRoot || actual.Header.StagedCount != 0 {
		t.Fatalf("header=%+v err=%v rejections=%v, expected the manifest of %+v", actual.Header, err, actual.Rejections, expected.Header)
	}
	staged.Advance(staged.SignStageChange(commit))
	require.NoError(t, importFrom(t.Context(), importer.Ledger, staged.Ledger, fetchFrom(staged.Ledger)))
	require.NoError(t, errors.Join(verifyIndex(t, follower.Ledger), verifyIndex(t, importer.Ledger)))
}

func TestInvalidCommitIsRejected(t *testing.T) {
	add := func(path string) changeset.Operation { return changesettest.Add(path, nil) }
	for name, test := range map[string]struct {
		staged   []string
		later    func(*ledgertest.Ledger)
		expected changeset.Code
	}{
		"further operation": {[]string{"a"}, func(l *ledgertest.Ledger) { l.Stage("name", add("b")) }, changeset.CodeStage},
		"other content":     {[]string{"a"}, func(l *ledgertest.Ledger) { l.Stage("name", changesettest.Add("a", []byte{1})) }, changeset.CodeStage},
		"stale prior":       {[]string{"a"}, func(l *ledgertest.Ledger) { l.Apply(add("a")) }, changeset.CodeStale},
		"live directory":    {[]string{"a"}, func(l *ledgertest.Ledger) { l.Apply(add("a/b")) }, changeset.CodePathConflict},
		"live file":         {[]string{"a/b/c"}, func(l *ledgertest.Ledger) { l.Apply(add("a")) }, changeset.CodePathConflict},
		"staged file":       {[]string{"a", "a.txt", "a/b"}, func(*ledgertest.Ledger) {}, changeset.CodePathConflict},
		"discarded": {[]string{"a"}, func(l *ledgertest.Ledger) {
			l.Advance(l.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "name"}))
		}, changeset.CodeStage},
		"later fence": {[]string{"a"}, func(l *ledgertest.Ledger) {
			fence := &changeset.Precondition{Epoch: 1, Ranges: []manifest.PathRange{manifest.NewPathRange("a", "a")}}
			l.Advance(changesettest.SignAt(archive, l.Current().Members, 1, changeset.Publication{Precondition: fence}))
		}, changeset.CodeFenced},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledgertest.Open(t, archive)
			var contents changeset.StageContents
			for _, path := range test.staged {
				l.Stage("name", add(path))
				contents.AddOperation(add(path))
			}
			commit := l.SignStageChange(changeset.StageChange{Action: changeset.StageCommit, Name: "name", Contents: contents})
			test.later(l)
			requireRejection(t, l.CheckChange(commit), test.expected)
			proposal, err := l.BuildProposal([]changeset.Change{commit, l.Sign(add("other"))}, time.Now())
			if err != nil || len(proposal.Set) != 1 || proposal.Header.FileCount != l.Current().Header.FileCount+1 {
				t.Fatalf("proposal=%+v err=%v, expected only the other change", proposal, err)
			}
			requireRejection(t, proposal.Rejections[commit.Hash()], test.expected)
			proposal.Header.ChangeSetHash = changeset.Set{commit}.Hash()
			requireRejection(t, l.CheckProposal(proposal.Header, changeset.Set{commit}), test.expected)
		})
	}
}

// drawOperation returns an operation that is valid by its prior, on one of a few paths that nest.
func drawOperation(l *ledgertest.Ledger, random *rand.Rand) changeset.Operation {
	paths := []string{"a", "a.txt", "a/b", "a/b.txt", "a/b/c", "a/b/d", "a/b/c/e", "a/f", "g"}
	operation := changesettest.Put(l.Tree(), paths[random.IntN(len(paths))], make([]byte, random.IntN(3)))
	switch draw := random.IntN(4); {
	case operation.Kind == changeset.Add || draw == 0:
		return operation
	case draw == 1:
		return changesettest.Retire(l.Tree(), operation.Path, "test")
	default:
		return changesettest.Delete(l.Tree(), operation.Path)
	}
}

func TestCommitIsValidExactlyIfOnePublicationOfItsOperationsIs(t *testing.T) {
	random, l, verdictCounts := rand.New(rand.NewPCG(3, 4)), ledgertest.Open(t, archive), map[bool]int{}
	staged, baseEpoch := map[manifest.Key]changeset.Operation{}, uint64(0)
	for range 1500 {
		switch operation, draw := drawOperation(l, random), random.IntN(12); {
		case draw < 5:
			staged[operation.PriorKey()] = operation
			l.Stage("name", operation)
		case draw < 7:
			delete(staged, operation.PriorKey())
			l.Advance(l.SignStageChange(changeset.StageChange{Action: changeset.StageBatch, Name: "name", Removed: []manifest.Key{operation.PriorKey()}}))
		case draw < 10 && l.CheckChange(l.Sign(operation)) == nil:
			l.Apply(operation)
		case draw == 10:
			fence := &changeset.Precondition{Epoch: manifest.NewestEpoch, Ranges: []manifest.PathRange{manifest.NewDirectoryRange("a")}, Exclusions: []string{operation.Path}}
			baseEpoch = l.Advance(changesettest.SignAt(archive, l.Current().Members, l.Current().Header.Epoch, changeset.Publication{Precondition: fence})).Header.Epoch - 1
		default:
			clear(staged)
			l.Advance(l.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "name"}))
		}
		commit := &changeset.StageChange{Action: changeset.StageCommit, Name: "name"}
		for _, operation := range staged {
			commit.Contents.AddOperation(operation)
		}
		check := func(publication changeset.Publication) error {
			return l.CheckChange(changesettest.SignAt(archive, l.Current().Members, baseEpoch, publication))
		}
		if len(staged) > 0 {
			actual, expected := check(changeset.Publication{Stage: commit}), check(changeset.Publication{Operations: slices.Collect(maps.Values(staged))})
			if verdictCounts[actual == nil]++; (actual == nil) != (expected == nil) {
				t.Fatalf("commit of %+v: err=%v, expected %v", staged, actual, expected)
			}
		} else if row, err := findFirstRow(l, "j"); row != "" || err != nil {
			t.Fatalf("row=%q err=%v remains without a stage", row, err)
		}
		baseEpoch = l.Current().Header.Epoch
	}
	if verdictCounts[true] < 100 || verdictCounts[false] < 100 {
		t.Errorf("verdictCounts=%v, expected at least 100 of each", verdictCounts)
	}
}

func findFirstRow(l *ledgertest.Ledger, prefix string) (key string, _ error) {
	err := l.Current().Table.Scan(prefix, "", func(row manifest.Row) bool { key = row.Key; return false })
	return key, err
}

func TestPurgeRemovesTheStagedOperationsOfItsObject(t *testing.T) {
	l, secret := ledgertest.Open(t, archive), changesettest.Add("secret", []byte("secret"))
	addedEpoch := l.Apply(secret).Header.Epoch
	copied := changesettest.Add("copy", []byte("secret"))
	commit := l.Stage("earlier", copied, changesettest.Add("other", nil))
	l.Retire("test", "secret")
	state := l.Advance(l.NewPurge("secret", addedEpoch), l.SignStageChange(newBatch("same epoch"), copied))
	record, _, err := l.LookupID(secret.Object.ID)
	if err != nil || state.FindPurgeEpoch(record) != state.Header.Epoch || state.Header.StagedCount != 1 {
		t.Errorf("record=%+v err=%v stagedCount=%d, expected a purge in effect and 1", record, err, state.Header.StagedCount)
	}
	requireRejection(t, l.CheckChange(l.SignStageChange(commit)), changeset.CodeStage)
}

func TestCommitRespectsPrefixesThatWereSetAfterItsBatches(t *testing.T) {
	l, add := ledgertest.Open(t, archive), func(path string) changeset.Operation { return changesettest.Add(path, nil) }
	commits := map[string]changeset.StageChange{}
	for _, path := range []string{"a", "b.txt", "b/c", "c/d", "d", "e"} {
		commits[path] = l.Stage(path, add("b/a"), add(path))
	}
	changePublisher(l, membership.Change{Kind: membership.UpdatePublisher, PathPrefixes: []string{"b", "d"}})
	for path, commit := range commits {
		if err := l.CheckChange(l.SignStageChange(commit)); path == "b/c" || path == "d" {
			require.NoError(t, err)
		} else {
			requireRejection(t, err, changeset.CodeUnauthorized)
		}
	}
}

func TestInvalidBatchIsRejected(t *testing.T) {
	l, operation := ledgertest.Open(t, archive), changesettest.Add("a", nil)
	withoutReceipts := l.SignStageChange(newBatch("name"), operation)
	withoutReceipts.Files.Receipts = nil
	requireRejection(t, l.CheckChange(withoutReceipts), changeset.CodeReceipts)
	for _, change := range []changeset.StageChange{
		{Name: "name"}, newBatch(""), {Action: changeset.StageDiscard, Name: "name"},
		{Action: changeset.StageBatch, Name: "name", Removed: []manifest.Key{operation.PriorKey()}},
		{Action: changeset.StageBatch, Name: "name", Removed: []manifest.Key{{Path: "/"}}},
	} {
		requireRejection(t, l.CheckChange(l.SignStageChange(change, operation)), changeset.CodeInvalid)
	}
	for index := range changeset.MaxStageCount {
		l.Stage(fmt.Sprint(index), operation)
	}
	requireRejection(t, l.CheckChange(l.SignStageChange(newBatch("name"), operation)), changeset.CodeInvalid)
	require.NoError(t, l.CheckChange(l.SignStageChange(newBatch("0"), changesettest.Add("b", nil))))
	operation.Object.Size++
	requireRejection(t, l.CheckChange(l.Sign(operation)), changeset.CodeDescription)
}

func TestEndOfAStageIsTheOnlyChangeOfItsSet(t *testing.T) {
	l := ledgertest.Open(t, archive)
	pending := []changeset.Change{l.SignStageChange(l.Stage("name", changesettest.Add("a", nil))), l.Sign(changesettest.Add("b", nil))}
	for range pending {
		proposal, err := l.BuildProposal(pending, time.Now())
		require.NoError(t, err)
		requireRejection(t, proposal.Rejections[pending[1].Hash()], changeset.CodeDeferred)
		slices.Reverse(pending)
	}
}

func changePublisher(l *ledgertest.Ledger, change membership.Change) {
	change.Keys, change.LastValidEpoch, change.Revision = append(change.Keys, archive.PublisherKey.Public()), l.Current().Header.Epoch+1, l.Current().Members.AdminRevision
	l.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(archive.ID, archive.AdminKey))})
}

func advanceAt(t *testing.T, l *ledgertest.Ledger, now time.Time) {
	t.Helper()
	proposal, err := l.BuildProposal(nil, now)
	vote := certificate.Vote{Type: certificate.Commit, Epoch: proposal.Header.Epoch, HeaderHash: proposal.Header.Hash()}
	require.NoError(t, err)
	require.NoError(t, l.Commit(certificate.Certificate{Header: proposal.Header, Commits: certificatetest.SignQuorum(archive, l.Current().Checkpoint().VoterKeys, vote)}, nil))
}

func TestStageEndsAfterItsLifetimeOrARevocation(t *testing.T) {
	l := ledgertest.Open(t, archive)
	l.Stage("name", changesettest.Add("a", nil))
	for _, step := range []struct {
		offset   time.Duration
		expected uint64
	}{{-time.Minute, 1}, {time.Minute, 1}, {time.Minute, 0}} {
		if advanceAt(t, l, time.Now().Add(changeset.StageLifetime+step.offset)); l.Current().Header.StagedCount != step.expected {
			t.Fatalf("%+v: stagedCount=%d", step, l.Current().Header.StagedCount)
		}
	}
	l.Stage("name", changesettest.Add("a", nil))
	changePublisher(l, membership.Change{Kind: membership.RevokePublisher})
	if header := l.Advance().Header; header.StagedCount != 0 || header.FileCount != 0 {
		t.Errorf("header=%+v after a revocation, expected no file and no staged operation", header)
	}
}

// verifyStagedViews checks, for each content of applyRandomEpoch and 4 further ones, what holders and readers see.
func verifyStagedViews(t *testing.T, l *ledgertest.Ledger, staged map[manifest.Key]changeset.Operation) {
	t.Helper()
	entries, added, expectedCount := listEntries(t, l), map[content.ID]bool{}, int64(0)
	require.NoError(t, l.ScanAdded(0, func(content.ID) bool { return true }, func(record ledger.ObjectRecord) bool { added[record.Object.ID] = true; return true }))
	for size := range 16 {
		object := content.DescribeBytes(make([]byte, size))
		isStaged := slices.ContainsFunc(slices.Collect(maps.Values(staged)), func(operation changeset.Operation) bool { return operation.Object == object })
		isPublished := slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.Object == object })
		isReadable := slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.Object == object && !entry.IsRetired() })
		stored, isKnown, storedErr := l.LookupID(object.ID)
		read, isFound, readErr := l.LookupHash(object.SHA256, true)
		require.NoError(t, errors.Join(storedErr, readErr))
		isStored := isStaged || isReadable
		if (isKnown && stored.IsLive()) != isStored || added[object.ID] != isStored || stored.IsStaged() != (isStaged && !isReadable) ||
			isFound != isPublished || (isFound && read.IsLive()) != isReadable {
			t.Fatalf("size=%d: stored=%+v read=%+v, expected isStaged=%t isPublished=%t isReadable=%t", size, stored, read, isStaged, isPublished, isReadable)
		}
		if isStored {
			expectedCount++
		}
	}
	for shard := range uint32(1 << testShardBits) {
		expectedCount -= l.ShardSummary(shard).FileCount
	}
	if expectedCount != 0 || l.Current().Header.StagedCount != uint64(len(staged)) {
		t.Fatalf("the shards lack %d objects, or stagedCount=%d is not %d", expectedCount, l.Current().Header.StagedCount, len(staged))
	}
}

func TestHoldersSeeStagedObjectsAndReadersDoNot(t *testing.T) {
	random, source := rand.New(rand.NewPCG(1, 2)), ledgertest.Open(t, archive)
	importer, rebuilder, staged := ledgertest.Open(t, archive), ledgertest.Open(t, archive), map[manifest.Key]changeset.Operation{}
	rebuilder.SetMaxIncrementalEntryCount(0)
	for range 300 {
		keys := slices.SortedFunc(maps.Keys(staged), manifest.Key.Compare)
		switch draw := random.IntN(10); {
		case draw < 2:
			applyRandomEpoch(source, random)
		case draw < 7 || len(keys) == 0:
			operation := changesettest.Put(source.Tree(), fmt.Sprintf("staged/%d", random.IntN(6)), make([]byte, random.IntN(16)))
			if operation.Kind == changeset.Replace && random.IntN(2) == 0 {
				operation = changesettest.Retire(source.Tree(), operation.Path, "test")
			}
			staged[operation.PriorKey()] = operation
			source.Stage("name", operation)
		case draw == 7:
			delete(staged, keys[0])
			source.Advance(source.SignStageChange(changeset.StageChange{Action: changeset.StageBatch, Name: "name", Removed: keys[:1]}))
		case draw == 8:
			clear(staged)
			source.Advance(source.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "name"}))
		default:
			var contents changeset.StageContents
			for _, key := range keys {
				contents.AddOperation(staged[key])
			}
			clear(staged)
			source.Advance(source.SignStageChange(changeset.StageChange{Action: changeset.StageCommit, Name: "name", Contents: contents}))
		}
		verifyStagedViews(t, source, staged)
		if follower := []*ledgertest.Ledger{importer, rebuilder, nil, nil}[random.IntN(4)]; follower != nil {
			require.NoError(t, importFrom(t.Context(), follower.Ledger, source.Ledger, fetchFrom(source.Ledger)))
			verifyStagedViews(t, follower, staged)
		}
	}
}

func TestRetirementBesideAStageKeepsTheEpochOfItsObject(t *testing.T) {
	l, importer, operation := ledgertest.Open(t, archive), ledgertest.Open(t, archive), changesettest.Add("new", []byte("shared"))
	expected := l.Publish(map[string][]byte{"old": []byte("shared")}).Header.Epoch
	l.Stage("name", operation)
	l.Retire("test", "old")
	require.NoError(t, importFrom(t.Context(), importer.Ledger, l.Ledger, fetchFrom(l.Ledger)))
	for _, store := range []*ledgertest.Ledger{l, importer} {
		if record, _, err := store.LookupID(operation.Object.ID); err != nil || !record.IsStaged() || record.AddedEpoch != expected {
			t.Errorf("record=%+v err=%v, expected a staged object of epoch=%d", record, err, expected)
		}
	}
}

func TestDiscardedObjectIsRetiredForHoldersAlsoAfterARebuild(t *testing.T) {
	l, operation := ledgertest.Open(t, archive), changesettest.Add("a", nil)
	l.SetMaxIncrementalEntryCount(0)
	l.Stage("name", operation)
	discardEpoch := l.Advance(l.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "name"})).Header.Epoch
	l.Advance(l.SignStageChange(l.Stage("name", changesettest.Add("b", []byte{1}))))
	if record, ok, err := l.LookupID(operation.Object.ID); !ok || record.RetiredEpoch != discardEpoch || record.RetiredUnix == 0 {
		t.Errorf("record=%+v ok=%t err=%v, expected retiredEpoch=%d", record, ok, err, discardEpoch)
	}
}

func TestStageSurvivesABackupAndItsPagesAreCollectedAfterTheCommit(t *testing.T) {
	now, path := time.Now(), filepath.Join(t.TempDir(), "backup")
	source, l := ledgertest.Open(t, archive), ledgertest.OpenDirectory(t, archive, "/ledger", ledger.Options{FileSystem: vfs.NewMem(), Now: func() time.Time { return now }})
	commit := source.Stage("name", listPuts(source, "", 500)...)
	waitForBackup(t, source, path)
	require.NoError(t, l.ImportBackup(t.Context(), path))
	_, err := l.BuildProposal([]changeset.Change{l.SignStageChange(commit)}, now.Add(-time.Hour)) // It is never certified.
	require.NoError(t, err)
	l.Advance(l.SignStageChange(commit))
	for range 2 {
		now = now.Add(2 * ledger.PageRetention)
		l.Advance()
	}
	expected := countPages(t, l.Current())
	if actual := l.CountKeys(t, ledger.PagePrefix); actual != expected || l.Current().Header.FileCount != 500 {
		t.Errorf("pageCount=%d fileCount=%d, expected %d and 500", actual, l.Current().Header.FileCount, expected)
	}
}

// measureStep reports the duration of step, and the most heap memory that it keeps alive.
func measureStep(b *testing.B, name string, step func()) {
	b.Helper()
	var isDone atomic.Bool
	peak := make(chan uint64)
	runtime.GC()
	go func() {
		var statistics runtime.MemStats
		var byteCount uint64
		for ; !isDone.Load(); time.Sleep(50 * time.Millisecond) {
			runtime.ReadMemStats(&statistics)
			byteCount = max(byteCount, statistics.HeapAlloc)
		}
		peak <- byteCount
	}()
	start := time.Now()
	step()
	b.ReportMetric(time.Since(start).Seconds(), name+"-s")
	isDone.Store(true)
	b.ReportMetric(float64(<-peak>>20), name+"-MiB")
}

var benchmarkFileCount = flag.Int("staged-files", 1_000_000, "files of BenchmarkCommitOfAStage")

// BenchmarkCommitOfAStage adds files in one epoch, and replaces them in another. Run it with -benchtime 1x.
func BenchmarkCommitOfAStage(b *testing.B) {
	open := func() *ledgertest.Ledger {
		return ledgertest.OpenDirectory(b, archive, filepath.Join(b.TempDir(), "ledger"), ledger.Options{})
	}
	proposer, voter, follower, importer := open(), open(), open(), open()
	for _, version := range []string{"add", "replace"} {
		b.Run(version, func(b *testing.B) {
			commit := proposer.SignStageChange(proposer.Stage("name", listPuts(proposer, version, *benchmarkFileCount)...))
			for _, target := range []*ledgertest.Ledger{voter, follower, importer} {
				require.NoError(b, importFrom(b.Context(), target.Ledger, proposer.Ledger, fetchFrom(proposer.Ledger)))
			}
			var next certificate.Certificate
			var set changeset.Set
			measureStep(b, "1-build", func() { next, set = proposer.Certify(commit) })
			measureStep(b, "2-check", func() { require.NoError(b, voter.CheckProposal(next.Header, set)) })
			measureStep(b, "3-commit", func() { require.NoError(b, voter.Commit(next, set)) })
			measureStep(b, "follow", func() { require.NoError(b, follower.Commit(next, set)) })
			require.NoError(b, proposer.Commit(next, set))
			measureStep(b, "import", func() {
				require.NoError(b, importFrom(b.Context(), importer.Ledger, proposer.Ledger, fetchFrom(proposer.Ledger)))
			})
		})
	}
}
