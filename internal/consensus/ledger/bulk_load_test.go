//go:build unix

package ledger_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	bulkFileCount = flag.Int("bulk-files", 2_000_000, "files of BenchmarkBulkLoad, a multiple of 40,000")
	bulkDirectory = flag.String("bulk-directory", "", "existing directory that keeps the epochs of BenchmarkBulkLoad between runs")
)

const (
	bulkOperatorCount, bulkServerCount = 150, 600
	bulkStageCount, bulkSetBatchCount  = 8, 4
	// bulkEpochInterval makes 2 million files take 15 minutes.
	bulkEpochInterval = 8 * time.Second
)

type recordedEpoch struct {
	Certificate certificate.Certificate `cbor:"1,keyasint"`
	Set         changeset.Set           `cbor:"2,keyasint"`
}

func formatEpochPath(directory string, epoch uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%d-%d.cbor", *bulkFileCount, epoch))
}

// signBulkBatch returns a batch with the files from firstIndex, and with the receipts of 7 servers for each.
func signBulkBatch(l *ledgertest.Ledger, commit *changeset.StageChange, firstIndex int) changeset.Change {
	var operations []changeset.Operation
	indexes := make([][]uint32, bulkServerCount)
	for index := range changeset.MaxOperationCount {
		fileIndex := firstIndex + index
		path := fmt.Sprintf("archive-1/collection-%03d/series-%02d/sample-%07d.dat", fileIndex/50_000, fileIndex/1000%50, fileIndex)
		operations = append(operations, changesettest.Add(path, []byte(path)))
		commit.Contents.AddOperation(operations[index])
		for rank := range 7 {
			server := (int(content.Shard(operations[index].Object.ID, 14)) + 85*rank) % bulkServerCount
			indexes[server] = append(indexes[server], uint32(index))
		}
	}
	change := l.SignStageChange(newBatch(commit.Name), operations...)
	change.Files.Receipts = nil
	for server, operationIndexes := range indexes {
		var held []changeset.Operation
		for _, index := range operationIndexes {
			held = append(held, operations[index])
		}
		receipt := changesettest.SignReceipt(l.Archive, l.Archive.ServerKeys[server], changesettest.NeverExpires, held)
		receipt.OperationIndexes = operationIndexes
		change.Files.Receipts = append(change.Files.Receipts, receipt)
	}
	return change
}

// recordBulkLoad writes the epochs in which 8 stages grow in turn, and are then committed.
func recordBulkLoad(b *testing.B, archive membershiptest.Archive, directory string) {
	b.Helper()
	l := ledgertest.OpenDirectory(b, archive, filepath.Join(b.TempDir(), "ledger"), ledger.Options{})
	recordEpoch := func(changes ...changeset.Change) {
		next, set := l.Certify(changes...)
		require.NoError(b, errors.Join(l.Commit(next, set), os.WriteFile(formatEpochPath(directory, next.Header.Epoch), signing.Encode(recordedEpoch{next, set}), 0o644)))
	}
	var commits [bulkStageCount]changeset.StageChange
	var pending []changeset.Change
	for offset := 0; offset < *bulkFileCount/bulkStageCount; offset += changeset.MaxOperationCount {
		for index := range commits {
			commits[index].Action, commits[index].Name = changeset.StageCommit, fmt.Sprint(index)
			if pending = append(pending, signBulkBatch(l, &commits[index], *bulkFileCount/bulkStageCount*index+offset)); len(pending) == bulkSetBatchCount {
				recordEpoch(pending...)
				pending = nil
			}
		}
	}
	for _, commit := range commits {
		recordEpoch(l.SignStageChange(commit))
	}
	for range 120 { // These collect the garbage.
		recordEpoch()
	}
	require.NoError(b, l.Close())
}

func measureUsage() (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)                                        // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), 512 * int64(usage.Oublock) //nolint:unconvert // Its type depends on the platform.
}

func measureFileBytes(directory string) (byteCount int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil { // A compaction may have deleted it.
			byteCount += info.Size()
		}
	}
	return byteCount
}

// applyRecordedEpoch moves l to its next epoch, and reports whether there is one.
func applyRecordedEpoch(b *testing.B, l *ledgertest.Ledger, directory string, isVoter bool) bool {
	b.Helper()
	data, err := os.ReadFile(formatEpochPath(directory, l.Current().Header.Epoch+1))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	recorded, decodeErr := signing.Decode[recordedEpoch](data)
	require.NoError(b, errors.Join(err, decodeErr))
	if isVoter {
		require.NoError(b, l.CheckProposal(recorded.Certificate.Header, recorded.Set))
	}
	require.NoError(b, l.Commit(recorded.Certificate, recorded.Set))
	return true
}

// newBulkImporter returns a function that imports the next 3 epochs. Its time includes the source's reads of the pages from disk.
func newBulkImporter(b *testing.B, archive membershiptest.Archive, directory string) func(*ledgertest.Ledger) bool {
	b.Helper()
	var states []*ledger.State
	source := ledgertest.OpenDirectory(b, archive, filepath.Join(b.TempDir(), "ledger"), ledger.Options{Now: func() time.Time { return time.Unix(1, 0) }})
	for applyRecordedEpoch(b, source, directory, false) {
		states = append(states, source.Current())
	}
	fetchPages := func(_ context.Context, hashes []signing.Hash) (pages []*manifest.Page, err error) {
		pages = make([]*manifest.Page, len(hashes))
		for index := 0; index < len(hashes) && err == nil; index++ {
			var data []byte
			if data, err = source.EncodedPage(hashes[index]); err == nil {
				pages[index], err = manifest.ParsePage(data)
			}
		}
		return pages, err
	}
	return func(l *ledgertest.Ledger) bool {
		epoch := l.Current().Header.Epoch
		if int(epoch)+3 > len(states) {
			return false
		}
		target := states[epoch+2]
		chain, err := source.ChainTo(target, epoch, math.MaxInt)
		require.NoError(b, errors.Join(err, l.Import(b.Context(), chain, target.Members, fetchPages, target.History.ListHeaderHashes)))
		return true
	}
}

// measureBulkLoad does the ledger's work of one server until advance returns false, and reports its CPU time by phase.
func measureBulkLoad(b *testing.B, archive membershiptest.Archive, advance func(*ledgertest.Ledger) bool) {
	b.Helper()
	var elapsed atomic.Int64
	getTime := func() time.Time { return time.Unix(1_800_000_000, elapsed.Load()) }
	directory, maxDiskBytes := filepath.Join(b.TempDir(), "ledger"), int64(0)
	l := ledgertest.OpenDirectory(b, archive, directory, ledger.Options{Now: getTime})
	cpuTimes, longestCommit := map[string]time.Duration{}, time.Duration(0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, startBytes := measureUsage()
	for {
		parent := l.Current().Header
		elapsed.Store(int64(parent.Epoch) * int64(bulkEpochInterval))
		startTime, _ := measureUsage()
		if !advance(l) {
			break
		}
		header := l.Current().Header
		isHeld := func(id content.ID) bool { return id[0] < 3 } // 7 of 600.
		require.NoError(b, l.ScanAdded(parent.Epoch, isHeld, func(ledger.ObjectRecord) bool { return true }))
		endTime, _ := measureUsage()
		maxDiskBytes = max(maxDiskBytes, measureFileBytes(directory))
		phase := "3-afterwards"
		if header.StagedCount > parent.StagedCount {
			phase = "1-batches"
		} else if header.FileCount > parent.FileCount {
			phase, longestCommit = "2-commits", max(longestCommit, endTime-startTime)
		}
		cpuTimes[phase], cpuTimes["total"] = cpuTimes[phase]+endTime-startTime, cpuTimes["total"]+endTime-startTime
	}
	fileCount := float64(l.Current().Header.FileCount)
	for phase, cpuTime := range cpuTimes {
		b.ReportMetric(1e6*cpuTime.Seconds()/fileCount, phase+"-cpu-us/file")
	}
	_, endBytes := measureUsage()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(maxDiskBytes)/fileCount, "peak-disk-B/file")
	b.ReportMetric(longestCommit.Seconds(), "longest-commit-cpu-s")
	b.ReportMetric(float64(endBytes-startBytes)/fileCount, "written-B/file")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/fileCount, "allocated-B/file")
}

// BenchmarkBulkLoad measures what each of 600 servers does while 8 publishers fill an empty archive. Run it with -benchtime 1x -cpu 2.
func BenchmarkBulkLoad(b *testing.B) {
	archive, directory := membershiptest.NewWithPolicy(bulkOperatorCount, bulkServerCount, membership.DefaultPolicy()), *bulkDirectory
	if directory == "" {
		directory = b.TempDir()
	}
	if _, err := os.Stat(formatEpochPath(directory, 1)); err != nil {
		recordBulkLoad(b, archive, directory)
	}
	for _, role := range []string{"mirror", "voter"} {
		b.Run(role, func(b *testing.B) {
			measureBulkLoad(b, archive, func(l *ledgertest.Ledger) bool { return applyRecordedEpoch(b, l, directory, role == "voter") })
		})
	}
	b.Run("importer", func(b *testing.B) { measureBulkLoad(b, archive, newBulkImporter(b, archive, directory)) })
}
