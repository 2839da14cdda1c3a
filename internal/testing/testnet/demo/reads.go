package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	readsPerSecond = 200
	clientCount    = 8
	batchDuration  = 2 * time.Second
	readTimeout    = time.Minute
	reportInterval = 20 * time.Second
)

// readTally counts the answers of the background reads.
type readTally struct {
	readCount, failedCount, wrongCount int
	byteCount, wrongByteCount          int64
	firstError                         string
}

func (t readTally) String() string {
	return fmt.Sprintf("%d reads, %.0f MB, %d failed, %d wrong bytes", t.readCount, float64(t.byteCount)/1e6, t.failedCount, t.wrongByteCount)
}

// add counts all bytes of a read as wrong if its digest is.
func (t *readTally) add(record load.Record, expectedDigest string) {
	t.readCount++
	t.byteCount += record.ByteCount
	switch {
	case record.Error != "":
		t.failedCount++
		t.firstError = cmp.Or(t.firstError, record.Error)
	case record.SHA256 != expectedDigest:
		t.wrongCount++
		t.wrongByteCount += record.ByteCount
	}
}

// startReading reads random files until stop is called, and compares each with its source. stop
// returns an error if any read failed or was wrong.
func (r *runner) startReading(ctx context.Context, digests map[string]string) (stop func() error, err error) {
	readers, closeReaders, err := load.OpenReaders(r.network.State(), clientCount, 0, nil)
	if err != nil {
		return nil, err
	}
	r.printEvent("load", "%d clients read %d random files a second", clientCount, readsPerSecond)
	paths := slices.Collect(maps.Keys(digests))
	var tally readTally
	var isStopping atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for reportTime := time.Now(); !isStopping.Load(); {
			var requests []load.Request
			for offset := time.Duration(0); offset < batchDuration; offset += time.Second / readsPerSecond {
				requests = append(requests, load.Request{Offset: offset, Reference: archivePath + "/" + paths[rand.IntN(len(paths))]})
			}
			records := load.Replay(ctx, requests, load.Options{Readers: readers, Timeout: readTimeout, DigestInterval: 1})
			if ctx.Err() != nil {
				return
			}
			for index, record := range records {
				tally.add(record, digests[strings.TrimPrefix(requests[index].Reference, archivePath+"/")])
			}
			if time.Since(reportTime) >= reportInterval {
				reportTime = time.Now()
				r.printEvent("load", "%s so far", tally)
			}
		}
	})
	return func() error {
		isStopping.Store(true)
		group.Wait()
		r.printEvent("reads", "%s", tally)
		err := closeReaders()
		if tally.wrongCount > 0 {
			err = errors.Join(err, fmt.Errorf("promise P5 is broken: %d reads returned wrong bytes", tally.wrongCount))
		}
		if tally.failedCount > 0 {
			err = errors.Join(err, fmt.Errorf("%d reads failed while a holder was running; the first: %s", tally.failedCount, tally.firstError))
		}
		return err
	}, nil
}
