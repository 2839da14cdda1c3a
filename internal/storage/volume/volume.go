// Package volume guards a server's data directory.
//
// Invariant: while [Volume.Check] succeeds, the directory is the one that was opened, it belongs
// to this archive, and no other process has it open.
package volume

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// format differs from each of earlierFormats, whose releases would take the ledger for corrupt. They refuse the directory instead.
	format         = "mirrormesh-data/3"
	markerName     = "volume.json"
	lockName       = "volume.lock"
	maxMarkerBytes = 4096
	// timeTolerance covers the resolution of modification times.
	timeTolerance = 2 * time.Second
	// These files show that a server has used a directory whose marker and lock were deleted.
	holdingsStateName, ledgerBackupName = "holdings.state", "ledger.backup"
)

// ErrMissing is wrapped by the error for a directory that is absent or has been replaced,
// as after an unmount. The server waits for it.
var ErrMissing = errors.New("the data directory is missing or was replaced")

type marker struct {
	Format    string       `json:"format"`
	ArchiveID signing.Hash `json:"archive_id"`
	// Checksum tells a marker of another archive or version from a damaged one.
	Checksum signing.Hash `json:"checksum"`
}

func (m marker) computeChecksum() signing.Hash { return signing.HashBytes(m.Format, m.ArchiveID[:]) }

func newMarker(format string, archiveID signing.Hash) marker {
	created := marker{Format: format, ArchiveID: archiveID}
	created.Checksum = created.computeChecksum()
	return created
}

func (m marker) save(path string) error {
	return durable.WriteFile(path, textfile.EncodeJSON(m), 0o644)
}

// Volume is an open, locked data directory.
type Volume struct {
	lock     *flock.Flock
	lockInfo fs.FileInfo
	marker   marker
	// directory is nil until the marker is written. While it is open, no other directory has its inode.
	directory *os.File
	// checkedAt is a time at which the path still named that directory.
	checkedAt atomic.Pointer[time.Time]
}

// Open locks directory and marks it as belonging to archiveID. It never creates directory.
func Open(directory string, archiveID signing.Hash) (*Volume, error) {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("data_directory=%s: %w", directory, ErrMissing)
	}
	if err := CheckOwnership(directory); err != nil {
		return nil, err
	}
	volume := &Volume{lock: flock.New(filepath.Join(directory, lockName))}
	volume.checkedAt.Store(new(time.Now()))
	isLocked, err := volume.lock.TryLock()
	if err == nil && !isLocked {
		err = errors.New("another mirrormesh process is using it")
	}
	if err == nil {
		volume.lockInfo, err = volume.lock.Stat()
	}
	if err == nil {
		volume.marker, err = claimMarker(filepath.Join(directory, markerName), archiveID)
	}
	if err == nil {
		volume.directory, err = os.Open(directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data_directory=%s: %w", directory, err), volume.Close())
	}
	return volume, nil
}

// CheckOwnership refuses a directory that has other files and that no server has used, since a server
// deletes and replaces files there. It allows hidden names, and objects restored from a backup.
func CheckOwnership(directory string) error {
	entries, err := listForeignEntries(directory)
	if err != nil {
		return fmt.Errorf("data_directory=%s: %w", directory, err)
	}
	if len(entries) > 0 {
		return fmt.Errorf("data_directory=%s contains %q and no %s, so the server could delete files that are not its own; use an empty directory, such as %s",
			directory, entries[len(entries)-1].Name(), markerName, filepath.Join(directory, "mirrormesh"))
	}
	return nil
}

// listForeignEntries returns the entries for which [CheckOwnership] refuses directory.
func listForeignEntries(directory string) (foreign []fs.DirEntry, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		switch name := entry.Name(); name {
		case markerName, lockName, holdingsStateName, ledgerBackupName:
			return nil, nil
		case "lost+found", "objects", "trees":
		default:
			if !strings.HasPrefix(name, ".") {
				foreign = append(foreign, entry)
			}
		}
	}
	return foreign, nil
}

var earlierFormats = []string{"mirrormesh-data/1", "mirrormesh-data/2"}

// claimMarker refuses an intact marker of another archive or a later version, and rewrites an earlier or damaged one.
func claimMarker(path string, archiveID signing.Hash) (marker, error) {
	expected := newMarker(format, archiveID)
	var data []byte
	err := durable.RetryRead(func() (err error) { data, err = textfile.Read(path, maxMarkerBytes); return err })
	if err != nil && !errors.Is(err, fs.ErrNotExist) && durable.ClassifyReadError(err) != durable.ReadDamaged {
		return expected, err // It may be of another archive or version.
	}
	var actual marker
	isIntact := json.Unmarshal(data, &actual) == nil && actual.Checksum == actual.computeChecksum()
	isEarlier := slices.Contains(earlierFormats, actual.Format) && actual.ArchiveID == archiveID
	switch {
	case isIntact && actual != expected && !isEarlier:
		return expected, fmt.Errorf("it has format=%q and archive=%s, expected format=%q and archive=%s", actual.Format, actual.ArchiveID, expected.Format, archiveID)
	case bytes.Equal(data, textfile.EncodeJSON(expected)):
		return expected, nil
	default:
		return expected, expected.save(path)
	}
}

// Check returns an error that wraps [ErrMissing] if the directory is no longer the one that was opened.
func (v *Volume) Check() error {
	now := time.Now()
	if info, err := os.Stat(v.lock.Path()); err != nil || !os.SameFile(info, v.lockInfo) {
		return fmt.Errorf("data_directory=%s: %w", filepath.Dir(v.lock.Path()), ErrMissing)
	}
	v.checkedAt.Store(&now)
	return nil
}

// hasOnlyNewForeignEntries reports whether the directory at the path would be refused, but only for entries that were
// written since the last successful [Volume.Check].
func (v *Volume) hasOnlyNewForeignEntries() bool {
	entries, _ := listForeignEntries(v.directory.Name()) // The next start reports the error.
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || v.checkedAt.Load().Sub(info.ModTime()) > timeTolerance || time.Until(info.ModTime()) > timeTolerance {
			return false
		}
	}
	return len(entries) > 0
}

// Close releases the lock. If the directory was emptied or replaced with an empty one meanwhile, it marks it again, since the server
// may have written further files before it noticed.
func (v *Volume) Close() error {
	if v.directory == nil {
		return v.lock.Close()
	}
	path := filepath.Join(v.directory.Name(), markerName)
	opened, err := v.directory.Stat()
	if current, statErr := os.Stat(v.directory.Name()); err == nil && statErr == nil && os.SameFile(opened, current) {
		if _, statErr := os.Lstat(path); errors.Is(statErr, fs.ErrNotExist) {
			err = v.marker.save(path)
		}
	} else if v.hasOnlyNewForeignEntries() {
		err = errors.Join(err, v.marker.save(path))
	}
	return errors.Join(err, v.directory.Close(), v.lock.Close())
}
