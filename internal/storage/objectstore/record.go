package objectstore

import (
	"bytes"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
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
	data, err := retryRead(s.home.readRecord, name)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", s.directory.FormatPath(name), err)
	}
	return data, nil
}

// SaveRecord atomically and durably replaces a small, checksummed file in the store's directory.
// It is exempt from the quota.
func (s *Store) SaveRecord(name string, data []byte) error {
	temporaryPath := newTemporaryPath()
	writes := s.home.NewWriter()
	if err := writeFile(writes, temporaryPath, sealRecord(data)); err != nil {
		writes.Close()
		_ = s.home.Remove(temporaryPath) // The next start deletes what remains.
		return fmt.Errorf("save %s: %w", s.directory.FormatPath(name), err)
	}
	return s.publishFile(writes, temporaryPath, name)
}

// publishFile durably replaces name with the temporary file of writes, or deletes that file. It closes writes.
func (s *Store) publishFile(writes backend.Writer, temporaryPath, name string) error {
	defer writes.Close()
	err := writes.Sync(nil)
	if err == nil {
		err = s.home.Rename(temporaryPath, name)
	}
	if err == nil {
		err = writes.Sync([]string{name})
	}
	if err != nil {
		_ = s.home.Remove(temporaryPath) // The next start deletes what remains.
		return fmt.Errorf("save %s: %w", s.directory.FormatPath(name), err)
	}
	return nil
}

func (d *disk) readRecord(path string) ([]byte, error) {
	file, err := d.Open(path)
	if err != nil {
		return nil, d.classifyReadError(err)
	}
	defer func() { _ = file.Close() }() // Read-only.
	sealed, err := io.ReadAll(io.NewSectionReader(file, 0, maxRecordSize))
	if err != nil {
		return nil, d.classifyReadError(err)
	}
	return unsealRecord(sealed)
}
