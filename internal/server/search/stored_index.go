package search

import (
	"cmp"
	"errors"
	"iter"
	"path/filepath"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// The files of a stored index. One that is absent or damaged is built again.
const (
	// pathsName has a storedHeader, a list of storedBlock, and the list of the lookup.File of each document.
	pathsName = "paths"
	// summariesName has a storedHeader without an epoch, and a list of storedSummary.
	summariesName = "summaries"
	// storedVersion must increase with each change of a block, a summary or [foldText].
	storedVersion = 1
)

var errOtherVersion = errors.New("the stored index is of another version or generation")

type storedHeader struct {
	Version int
	Epoch   uint64
}

type storedBlock struct {
	FirstPath                   string
	Folded, Originals, Trigrams []byte
}

type storedSummary struct {
	Path                  string
	ID                    content.ID
	Title, Authors, Words string
}

// openPaths returns the epoch of the stored paths, or 0 and a reader without records if they cannot lead to targetEpoch.
func openPaths(directory string, targetEpoch uint64) (_ *recordReader, epoch uint64) {
	records := openRecords(filepath.Join(directory, pathsName))
	header := readRecord[storedHeader](records)
	if header.Version != storedVersion || membership.GetGeneration(header.Epoch) != membership.GetGeneration(targetEpoch) {
		records.err, header.Epoch = cmp.Or(records.err, errOtherVersion), 0
	}
	return records, header.Epoch
}

func readBlocks(records *recordReader) iter.Seq[*block] {
	return func(yield func(*block) bool) {
		for stored := readRecord[storedBlock](records); stored.FirstPath != ""; stored = readRecord[storedBlock](records) {
			b := &block{firstPath: stored.FirstPath, folded: stored.Folded, originals: stored.Originals}
			if copy(b.trigrams[:], stored.Trigrams); !yield(b) {
				return
			}
		}
	}
}

func readDocumentFiles(records *recordReader) map[string]*document {
	documents := map[string]*document{}
	for file := readRecord[lookup.File](records); file.Path != ""; file = readRecord[lookup.File](records) {
		documents[file.Path] = &document{file: file}
	}
	return documents
}

// readSummaries yields the stored summaries that precede any damage.
func readSummaries(directory string) iter.Seq[storedSummary] {
	return func(yield func(storedSummary) bool) {
		records := openRecords(filepath.Join(directory, summariesName))
		defer records.close()
		for isOpen := readRecord[storedHeader](records).Version == storedVersion; isOpen; {
			stored := readRecord[storedSummary](records)
			isOpen = stored.Path != "" && yield(stored)
		}
	}
}

// loadSnapshot returns the index that directory has for the generation of targetEpoch, or else an empty one.
func loadSnapshot(directory string, reader Reader, targetEpoch uint64) *Snapshot {
	if directory == "" {
		return &Snapshot{reader: reader}
	}
	var summaries []storedSummary
	var loading sync.WaitGroup
	loading.Go(func() { summaries = slices.Collect(readSummaries(directory)) })
	records, epoch := openPaths(directory, targetEpoch)
	defer records.close()
	loaded := &Snapshot{Epoch: epoch, reader: reader, blocks: slices.Collect(readBlocks(records))}
	loaded.documents = readDocumentFiles(records)
	loaded.dataSets = listDataSets(loaded.documents)
	if loading.Wait(); records.err != nil {
		return &Snapshot{reader: reader}
	}
	for _, stored := range summaries {
		if d := loaded.documents[stored.Path]; d != nil && d.file.Object.ID == stored.ID {
			d.summary.Store(&summary{stored.Title, stored.Authors, stored.Words})
		}
	}
	return loaded
}
