//go:build linux

package catchup

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	scaleFileCount     = flag.Int("file-count", 100_000, "the number of files in the manifest of BenchmarkScale")
	scaleOperatorCount = flag.Int("operator-count", 150, "the number of voting operators of BenchmarkScale, with four servers each")
	scaleDirectory     = flag.String("source-directory", "", "keeps the source ledger of BenchmarkScale for later runs")
)

// makeScalePath returns a path of about 60 bytes. Consecutive indexes are adjacent in the manifest.
func makeScalePath(index int) string {
	return fmt.Sprintf("collection-%03d/station-%05d/observations-%08d.csv.gz", index/100_000, index/200, index)
}

func makeScaleAdd(path string) changeset.Operation { return changesettest.Add(path, []byte(path)) }

func measureCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readProcessCounter returns a number from /proc/self/name.
func readProcessCounter(b *testing.B, name, counter string) float64 {
	data, err := os.ReadFile("/proc/self/" + name)
	match := regexp.MustCompile(counter + `:\s*(\d+)`).FindSubmatch(data)
	if err != nil || match == nil {
		b.Fatalf("read %s from /proc/self/%s: %v", counter, name, err)
	}
	value, _ := strconv.ParseFloat(string(match[1]), 64)
	return value
}

// measureLiveHeap includes Pebble's caches and memtables only with CGO_ENABLED=0, as in the product.
func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func measureDirectory(b *testing.B, directory string) (byteCount float64) {
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if info, statErr := entry.Info(); err == nil && statErr == nil {
			byteCount += float64(info.Size())
		}
		return err
	})
	require.NoError(b, err)
	return byteCount
}

// measure prints the wall time, process CPU time and bytes written of each of count calls of run.
func measure(b *testing.B, name string, count int, run func(index int)) {
	startedAt, cpu, written := time.Now(), measureCPU(), readProcessCounter(b, "io", "wchar")
	for index := range count {
		run(index)
	}
	fmt.Printf("%-34s wall=%-12v cpu=%-12v written=%.1fKB\n", name, time.Since(startedAt)/time.Duration(count),
		(measureCPU()-cpu)/time.Duration(count), (readProcessCounter(b, "io", "wchar")-written)/1000/float64(count))
}

// BenchmarkScale prints the costs of a ledger on disk. Run it with -benchtime 1x.
// The source and the follower share the process, so a sync's CPU time and memory include both.
func BenchmarkScale(b *testing.B) {
	archive, directory := membershiptest.New(*scaleOperatorCount, 4**scaleOperatorCount), filepath.Join(b.TempDir(), "follower")
	source := ledgertest.OpenDirectory(b, archive, cmp.Or(*scaleDirectory, filepath.Join(b.TempDir(), "source")), ledger.Options{})
	if source.Current().Header.Epoch == 0 {
		const changeCount = 5 // As many as fit a set.
		measure(b, "build and commit 25,000 adds", *scaleFileCount/changeset.MaxOperationCount/changeCount, func(epoch int) {
			changes := make([]changeset.Change, changeCount)
			for changeIndex := range changes {
				operations := make([]changeset.Operation, changeset.MaxOperationCount)
				for index := range operations {
					operations[index] = makeScaleAdd(makeScalePath((epoch*changeCount+changeIndex)*len(operations) + index))
				}
				changes[changeIndex] = changesettest.Sign(archive, operations...)
			}
			source.Advance(changes...)
		})
	}
	mesh, follower := newMesh(b), ledgertest.OpenDirectory(b, archive, directory, ledger.Options{})
	peer, s := joinServer(b, mesh, 0, source, nil), joinServer(b, mesh, 1, follower, nil)
	synchronize := func(name string) {
		before := s.countBytes()
		measure(b, name, 1, func(int) {
			s.poll(b.Context(), s.pickPeers(2*1), 1)
			if s.getEpoch() < peer.getEpoch() {
				require.NoError(b, s.importFromPeer(b.Context(), peer))
			}
		})
		s.waitUntilEqual(b, source)
		fmt.Printf("  transferred=%d bytes, peak resident=%.0f MB\n", s.countBytes()-before, readProcessCounter(b, "status", "VmHWM")/1024)
	}
	synchronize(fmt.Sprintf("sync %d files from nothing", source.Current().Header.FileCount))
	synchronize("sync with equal roots")
	random := rand.New(rand.NewPCG(source.Current().Header.Epoch, 0))
	drawAdd := func() changeset.Operation {
		return makeScaleAdd(fmt.Sprintf("%s.%x", makeScalePath(random.IntN(*scaleFileCount)), random.Uint32()))
	}
	for range 100 {
		source.Apply(drawAdd())
	}
	synchronize("sync 100 scattered changes")
	require.NoError(b, follower.Close())
	fmt.Printf("  disk=%.0f bytes per entry\n", measureDirectory(b, directory)/float64(source.Current().Header.FileCount))
	heapBytes := measureLiveHeap()
	measure(b, "open", 1, func(int) { follower = ledgertest.OpenDirectory(b, archive, directory, ledger.Options{}) })
	fmt.Printf("  live heap of the ledger=%.1f MB\n", (measureLiveHeap()-heapBytes)/1e6)
	measureReads(b, follower, random)
	fmt.Printf("  live heap of the ledger=%.1f MB\n", (measureLiveHeap()-heapBytes)/1e6)
	measureCommits(b, "one add", source, follower, 100, 1, func(int) changeset.Operation { return drawAdd() })
	prefix := fmt.Sprintf("bulk-%x/", random.Uint32())
	measureCommits(b, "5,000 adjacent adds", source, follower, 20, 5000, func(index int) changeset.Operation { return makeScaleAdd(prefix + makeScalePath(index)) })
	measureCommits(b, "5,000 scattered adds", source, follower, 2, 5000, func(int) changeset.Operation { return drawAdd() })
}

func measureReads(b *testing.B, l *ledgertest.Ledger, random *rand.Rand) {
	requireFound := func(ok bool, err error) {
		if !ok {
			b.Fatalf("lookup: ok=false err=%v, expected a result", err)
		}
	}
	for _, keyCount := range []int{*scaleFileCount, 100} {
		operations := make([]changeset.Operation, 20_000)
		for index := range operations {
			operations[index] = makeScaleAdd(makeScalePath(random.IntN(keyCount) * (*scaleFileCount / keyCount)))
		}
		measure(b, fmt.Sprintf("path lookup among %d", keyCount), len(operations), func(index int) {
			_, ok, err := l.Tree().Latest(operations[index].Path)
			requireFound(ok, err)
		})
		measure(b, fmt.Sprintf("ID lookup among %d", keyCount), len(operations), func(index int) {
			_, ok, err := l.LookupID(operations[index].Object.ID)
			requireFound(ok, err)
		})
	}
	for _, name := range []string{"first audit sample of a shard", "later audit sample"} {
		measure(b, name, 1000, func(index int) {
			_, _, err := l.SampleObject(random, []uint32{uint32(index * 16)}, ledger.SampleFilter{ThroughEpoch: manifest.NewestEpoch, ByByte: true})
			require.NoError(b, err)
		})
	}
	recorder := manifest.NewRecorder(l.Pages())
	_, ok, err := manifest.Tree{Root: l.Tree().Root, Source: recorder}.Latest(makeScalePath(*scaleFileCount / 2))
	requireFound(ok, err)
	fmt.Printf("  proof=%d bytes in %d pages\n", recorder.ByteCount(), len(recorder.Pages()))
}

// measureCommits times epochs on a follower: first as a server without a vote, then as a voter.
func measureCommits(b *testing.B, name string, source, follower *ledgertest.Ledger, epochCount, operationCount int, makeOperation func(int) changeset.Operation) {
	for roleIndex, role := range []string{"commit ", "check and commit "} {
		states, sets := make([]*ledger.State, epochCount), make([]changeset.Set, epochCount)
		for epoch := range states {
			operations := make([]changeset.Operation, operationCount)
			for index := range operations {
				operations[index] = makeOperation((roleIndex*epochCount+epoch)*operationCount + index)
			}
			sets[epoch] = changeset.Set{changesettest.Sign(source.Archive, operations...)}
			states[epoch] = source.Advance(sets[epoch]...)
		}
		measure(b, role+name, epochCount, func(epoch int) {
			if roleIndex == 1 {
				require.NoError(b, follower.CheckProposal(states[epoch].Header, sets[epoch]))
			}
			require.NoError(b, follower.Commit(states[epoch].Certificate, sets[epoch]))
		})
	}
}
