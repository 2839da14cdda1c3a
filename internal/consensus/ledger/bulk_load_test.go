//go:build unix

package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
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

// replayBulkLoad does the ledger's work of one server for each recorded epoch, and reports its CPU time by phase.
func replayBulkLoad(b *testing.B, archive membershiptest.Archive, directory string, isVoter bool) {
	b.Helper()
	var elapsed atomic.Int64
	getTime := func() time.Time { return time.Unix(1_800_000_000, elapsed.Load()) }
	l := ledgertest.OpenDirectory(b, archive, filepath.Join(b.TempDir(), "ledger"), ledger.Options{Now: getTime})
	cpuTimes, longestCommit := map[string]time.Duration{}, time.Duration(0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, startBytes := measureUsage()
	for {
		parent := l.Current().Header
		data, err := os.ReadFile(formatEpochPath(directory, parent.Epoch+1))
		if errors.Is(err, fs.ErrNotExist) {
			break
		}
		startTime, _ := measureUsage()
		recorded, decodeErr := signing.Decode[recordedEpoch](data)
		require.NoError(b, errors.Join(err, decodeErr))
		header := recorded.Certificate.Header
		elapsed.Add(int64(bulkEpochInterval))
		if isVoter {
			require.NoError(b, l.CheckProposal(header, recorded.Set))
		}
		require.NoError(b, l.Commit(recorded.Certificate, recorded.Set))
		isHeld := func(id content.ID) bool { return id[0] < 3 } // 7 of 600.
		require.NoError(b, l.ScanAdded(parent.Epoch, isHeld, func(ledger.ObjectRecord) bool { return true }))
		endTime, _ := measureUsage()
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
	b.Run("mirror", func(b *testing.B) { replayBulkLoad(b, archive, directory, false) })
	b.Run("voter", func(b *testing.B) { replayBulkLoad(b, archive, directory, true) })
}
