package search

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
)

// minFreeBytes of the volume are left to the ledger.
const minFreeBytes = 512 << 20

// recordReader decodes a file of gob values in checksummed chunks. After an error it decodes nothing.
type recordReader struct {
	file    *os.File
	decoder *gob.Decoder
	err     error
}

func openRecords(path string) *recordReader {
	file, err := os.Open(path)
	return &recordReader{file, gob.NewDecoder(s2.NewReader(file)), err}
}

// readRecord returns the zero value after an error. That value also ends each list of records.
func readRecord[Record any](r *recordReader) (record Record) {
	if r.err == nil {
		r.err = r.decoder.Decode(&record)
	}
	if r.err != nil {
		return *new(Record)
	}
	return record
}

func (r *recordReader) close() { _ = r.file.Close() } // It is read-only.

// syncingWriter keeps no more than one chunk unsynced, so that a large file does not delay a sync of the ledger.
type syncingWriter struct{ file *os.File }

func (w syncingWriter) Write(chunk []byte) (int, error) {
	usage, err := vfs.Default.GetDiskUsage(filepath.Dir(w.file.Name()))
	if err != nil || usage.AvailBytes < minFreeBytes {
		return 0, cmp.Or(err, fmt.Errorf("freeBytes=%d is below minFreeBytes=%d", usage.AvailBytes, minFreeBytes))
	}
	count, err := w.file.Write(chunk)
	return count, cmp.Or(err, w.file.Sync())
}

// replaceRecords replaces path by the records that encodeAll writes, unless either fails. write reports whether it has succeeded.
func replaceRecords(path string, encodeAll func(write func(record any) bool) error) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }() // It is absent after a success.
	chunks := s2.NewWriter(syncingWriter{file}, s2.WriterUncompressed(), s2.WriterConcurrency(1))
	encoder, writeErr := gob.NewEncoder(chunks), error(nil)
	err = encodeAll(func(record any) bool {
		if writeErr == nil {
			writeErr = encoder.Encode(record)
		}
		return writeErr == nil
	})
	if err = errors.Join(cmp.Or(writeErr, err, chunks.Close()), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
