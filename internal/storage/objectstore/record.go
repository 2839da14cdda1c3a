package objectstore

import (
	"bytes"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// recordDomain names the version of the envelope of pins and state files: a checksum, then data.
	recordDomain = "record/1"
	// maxRecordSize bounds a record that is read, in bytes.
	maxRecordSize = 4 << 20
)

func sealRecord(data []byte) []byte {
	checksum := signing.HashBytes(recordDomain, data)
	return append(checksum[:], data...)
}

func unsealRecord(sealed []byte) ([]byte, error) {
	data := sealed[min(len(sealed), len(signing.Hash{})):]
	if checksum := signing.HashBytes(recordDomain, data); !bytes.HasPrefix(sealed, checksum[:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrDamaged)
	}
	return data, nil
}

func (s *Store) readRecord(path string) ([]byte, error) {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return nil, s.classifyReadError(err)
	}
	defer func() { _ = file.Close() }() // Read-only.
	sealed, err := io.ReadAll(io.NewSectionReader(file, 0, maxRecordSize))
	if err != nil {
		return nil, s.classifyReadError(err)
	}
	return unsealRecord(sealed)
}

// retryRead is [durable.RetryRead] for a caller that discards a damaged record. It returns the last result of read.
func retryRead[T any](read func(string) (T, error), name string) (result T, err error) {
	_ = durable.RetryRead(func() error { // Its own error would not wrap ErrDamaged.
		result, err = read(name)
		return err
	})
	return result, err
}

// LoadRecord returns what [Store.SaveRecord] saved under name. The error wraps [ErrNotFound] if
// there is nothing, and [ErrDamaged] if the checksum fails.
func (s *Store) LoadRecord(name string) ([]byte, error) {
	data, err := retryRead(s.readRecord, s.join(name))
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", s.join(name), err)
	}
	return data, nil
}

// SaveRecord atomically and durably replaces a small, checksummed file in the store's directory.
// It is exempt from the quota.
func (s *Store) SaveRecord(name string, data []byte) error {
	temporaryPath := s.newTemporaryPath()
	writes := writeSet{store: s}
	if err := writes.writeFile(temporaryPath, sealRecord(data)); err != nil {
		writes.close()
		_ = s.fileSystem.Remove(temporaryPath) // The next start deletes what remains.
		return fmt.Errorf("save %s: %w", s.join(name), err)
	}
	return writes.publishFile(temporaryPath, s.join(name))
}

// publishFile durably replaces path with the set's temporary file, or deletes that file. It closes the set.
func (w *writeSet) publishFile(temporaryPath, path string) error {
	defer w.close()
	s := w.store
	err := w.sync()
	if err == nil {
		err = s.rename(temporaryPath, path)
	}
	if err == nil {
		err = w.syncNames([]string{path})
	}
	if err != nil {
		_ = s.fileSystem.Remove(temporaryPath) // The next start deletes what remains.
		return fmt.Errorf("save %s: %w", path, err)
	}
	return nil
}
