package backend

import (
	"errors"
	"runtime"
	"syscall"
	"testing"
)

// blockingVolume is a descriptor whose Sync returns the next of results.
type blockingVolume struct {
	File
	results chan error
}

func (v blockingVolume) Sync() error { return <-v.results }

func TestWritersDuringASyncShareTheNextOneOnTheOldestDescriptor(t *testing.T) {
	var commits groupCommit
	start := func(number uint64) (volume blockingVolume, result chan error) {
		volume, result = blockingVolume{results: make(chan error)}, make(chan error, 1)
		go func() { result <- commits.sync(&volumeDescriptor{volume, number}) }()
		return volume, result
	}
	waitForOldest := func(expected uint64) {
		for actual := uint64(0); actual != expected; runtime.Gosched() {
			commits.mutex.Lock()
			if commits.next != nil {
				actual = commits.next.oldest.number
			}
			commits.mutex.Unlock()
		}
	}
	commits.running.Lock() // An earlier round is running.
	_, newerResult := start(3)
	waitForOldest(3)
	older, olderResult := start(2)
	waitForOldest(2)
	if len(newerResult)+len(olderResult) > 0 {
		t.Fatal("a writer returned before a sync had started")
	}
	commits.running.Unlock()
	older.results <- syscall.EIO
	for _, result := range []chan error{newerResult, olderResult} {
		if err := <-result; !errors.Is(err, syscall.EIO) {
			t.Errorf("err=%v, expected the error of the oldest descriptor", err)
		}
	}
	late, lateResult := start(4)
	late.results <- nil
	if err := <-lateResult; err != nil {
		t.Errorf("err=%v, expected a round of its own", err)
	}
}
