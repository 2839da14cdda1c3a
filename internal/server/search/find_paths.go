package search

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const (
	maxWorkerCount = 4
	// A batch of blocks is searched concurrently. The first ones are small, since they may fill the page.
	maxBatchBlockCount = 64
)

// PathPage is a page of matching paths.
type PathPage struct {
	Matches []PathMatch
	// NextFrom is the first path that the search has not examined, or "" if it is complete.
	NextFrom string
	// ExtraTime is how long the workers beside the first one were busy.
	ExtraTime time.Duration
}

// CountWorkers returns the number of cores that [Snapshot.FindPaths] uses.
func CountWorkers() int { return min(max(1, runtime.GOMAXPROCS(0)/2), maxWorkerCount) }

// FindPaths returns the live paths under directory, starting at from, that match query. It stops at limit matches,
// or at deadline, after at least one block.
func (s *Snapshot) FindPaths(query Query, directory, from string, limit int, deadline time.Time) (page PathPage) {
	prefix, paths := manifest.FormatPrefix(directory), manifest.NewDirectoryRange(directory)
	from = max(from, prefix)
	workers := make([]pathWorker, CountWorkers())
	defer func() {
		for _, worker := range workers[1:] {
			page.ExtraTime += worker.busyTime
		}
	}()
	for index, batchSize := 0, 1; index < len(s.blocks); batchSize = min(2*batchSize, maxBatchBlockCount) {
		var batch []*block
		for ; index < len(s.blocks) && len(batch) < batchSize; index++ {
			isPassed := index+1 < len(s.blocks) && s.blocks[index+1].firstPath <= from
			if b := s.blocks[index]; !isPassed && !paths.IsBefore(b.firstPath) && b.mayContain(query.literals) {
				batch = append(batch, b)
			}
		}
		files, searchedCount := searchBlocks(workers, batch, query, prefix, func() bool { return batchSize > 1 && time.Now().After(deadline) })
		for _, file := range files {
			if file.Path < from {
				continue
			}
			if len(page.Matches) == limit {
				page.NextFrom = file.Path
				return page
			}
			file.Path = prefix + query.findShortestMatch(file.Path[len(prefix):])
			if page.Matches = append(page.Matches, file); strings.HasSuffix(file.Path, "/") {
				from = manifest.NewPrefixRange(file.Path).End
			}
		}
		if searchedCount < len(batch) {
			page.NextFrom = max(from, batch[searchedCount].firstPath)
			return page
		}
	}
	return page
}

// pathWorker is the state of one goroutine of a search.
type pathWorker struct {
	buffer   []byte
	busyTime time.Duration
}

// searchBlocks returns the files with prefix whose remaining path matches query, from the first searchedCount blocks.
func searchBlocks(workers []pathWorker, blocks []*block, query Query, prefix string, isLate func() bool) (_ []PathMatch, searchedCount int) {
	matches := make([][]PathMatch, len(blocks))
	var nextIndex atomic.Int64
	var running sync.WaitGroup
	for workerIndex := range min(len(workers), len(blocks)) {
		running.Go(func() {
			worker, startedAt := &workers[workerIndex], time.Now()
			for !isLate() {
				index := nextIndex.Add(1) - 1
				if index >= int64(len(blocks)) {
					break
				}
				matches[index] = worker.searchBlock(blocks[index], query, prefix)
			}
			worker.busyTime += time.Since(startedAt)
		})
	}
	running.Wait()
	return slices.Concat(matches...), min(int(nextIndex.Load()), len(blocks))
}

func (w *pathWorker) searchBlock(b *block, query Query, prefix string) (matches []PathMatch) {
	if w.buffer = decompress(w.buffer, b.folded); !query.hasLiterals(w.buffer) {
		return nil
	}
	var files []PathMatch
	matcher, foldedPrefix, lineIndex := pathMatcher{query: query}, foldText(prefix), -1
	for line := range strings.SplitSeq(string(w.buffer[:len(w.buffer)-1]), "\x00") {
		lineIndex++
		if relative, isInside := strings.CutPrefix(line, foldedPrefix); !isInside || !matcher.matches(relative) {
			continue
		}
		if files == nil {
			files = b.listFiles()
		}
		if strings.HasPrefix(files[lineIndex].Path, prefix) { // Another directory may have the same folded name.
			matches = append(matches, files[lineIndex])
		}
	}
	return matches
}
