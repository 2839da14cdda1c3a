package objectstore_test

import (
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
)

// endlessSource delivers one byte for each read until isStopped.
type endlessSource struct {
	turnCount atomic.Int64
	isStopped atomic.Bool
	// lastReader has the current turn.
	lastReader atomic.Pointer[endlessReader]
}

type endlessReader struct{ *endlessSource }

func (r *endlessReader) Read([]byte) (int, error) {
	if r.isStopped.Load() {
		return 0, io.EOF
	}
	if r.lastReader.Swap(r) != r {
		r.turnCount.Add(1)
	}
	return 1, nil
}

// A goroutine that has given up its processor stands for a vote. It must not wait for every write to have had a turn.
func TestOtherWorkOvertakesManyWrites(t *testing.T) {
	processorCount := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(processorCount)
	writerCount, source := 100+8*processorCount, &endlessSource{}
	store := openStore(t, objectstoretest.Directory, objectstore.Options{FileSystem: objectstoretest.NewDisk()})
	var writers sync.WaitGroup
	defer writers.Wait()
	defer source.isStopped.Store(true)
	for range writerCount {
		writers.Go(func() {
			batch := store.NewBatch()
			_, _ = batch.Add(content.Object{ID: content.ID{1}, SHA256: [32]byte{1}, Size: 1 << 24}, &endlessReader{source}), batch.Commit(nil) // The source ends early.
		})
	}
	for source.turnCount.Load() < int64(2*writerCount) {
		runtime.Gosched()
	}
	var turnCounts []int64
	for range 5 {
		startCount := source.turnCount.Load()
		runtime.Gosched()
		turnCounts = append(turnCounts, source.turnCount.Load()-startCount)
	}
	if slices.Sort(turnCounts); turnCounts[2] > int64(writerCount/2) {
		t.Errorf("other work waited for turnCounts=%v of writerCount=%d, expected about processorCount=%d", turnCounts, writerCount, processorCount)
	}
}
