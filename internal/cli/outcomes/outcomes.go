// Package outcomes records what a publication does to each file, for output that names them all.
//
// Invariant: its memory is constant, except for 8 bytes for each restored file.
package outcomes

import (
	"encoding/gob"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tempfile"
)

var pathSeed = maphash.MakeSeed()

// Log holds the outcomes of the last plan of one call. The zero value is empty.
type Log struct {
	buffer  tempfile.Buffer
	encoder *gob.Encoder
	// restored has the hashes of paths.
	restored []uint64
}

// Attach makes a call with options record its outcomes in l.
func (l *Log) Attach(options *client.PublishOptions) {
	options.OnPlanned = func(index int, file client.PublishedFile) {
		if index == 0 {
			l.buffer.Reset()
			l.encoder = gob.NewEncoder(&l.buffer)
		}
		_ = l.encoder.Encode(&file) // The buffer repeats its error to a reader.
	}
	options.OnRestored = func(path string) { l.restored = append(l.restored, maphash.String(pathSeed, path)) }
}

// ListFiles yields the deleted paths if isDeleted is set, and otherwise the source files. An error is last.
func (l *Log) ListFiles(isDeleted bool) iter.Seq2[client.PublishedFile, error] {
	slices.Sort(l.restored)
	return func(yield func(client.PublishedFile, error) bool) {
		reader, err := l.buffer.NewReader()
		for decoder := gob.NewDecoder(reader); err == nil; {
			var file client.PublishedFile
			if err = decoder.Decode(&file); err != nil || (file.Action == client.ActionDelete) != isDeleted {
				continue
			}
			_, isRestored := slices.BinarySearch(l.restored, maphash.String(pathSeed, file.Path))
			if file.Restored = isRestored && file.Action == client.ActionUnchanged; !yield(file, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(client.PublishedFile{}, fmt.Errorf("store the list of files in TMPDIR: %w", err))
		}
	}
}

// Close deletes the temporary file.
func (l *Log) Close() { l.buffer.Reset() }
