package localcopy

import (
	"context"
	"encoding/binary"
	"io/fs"
	"os"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

const (
	lockSuffix       = "lock" + partialSuffix
	lockPollInterval = 50 * time.Millisecond
	// maxLockAttemptCount bounds the attempts on a file system whose files have no stable identity.
	maxLockAttemptCount = 3
)

// lockFile makes a download wait for an equal one of another process, so that the bytes are fetched once. No result
// depends on it: a nil *lockFile stands for a file system that has no locks.
//
// It also records where a download resumes, since pieces that arrive out of order leave holes in the partial file.
type lockFile struct {
	directory *os.Root
	name      string
	file      *os.File
}

// acquireLock tells observer if it has to wait. It fails only when ctx ends.
func acquireLock(ctx context.Context, directory *os.Root, name string, observer Observer) (*lockFile, error) {
	for attemptCount := 0; attemptCount < maxLockAttemptCount; attemptCount++ {
		if info, err := directory.Lstat(name); err == nil && !info.Mode().IsRegular() {
			break
		}
		file, err := directory.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			break
		}
		lock := &lockFile{directory, name, file}
		for isHeldElsewhere(file) && ctx.Err() == nil {
			observer.ReportWait()
			attemptCount = 0
			time.Sleep(lockPollInterval)
		}
		if _, isNamed := lock.statIfNamed(); isNamed && ctx.Err() == nil { // The previous holder removes its file.
			return lock, nil
		}
		_ = file.Close() // Nothing was written.
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
	return nil, nil
}

func (l *lockFile) statIfNamed() (fs.FileInfo, bool) {
	opened, openedErr := l.file.Stat()
	named, namedErr := l.directory.Lstat(l.name)
	return opened, openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// release removes the file, unless it has a record.
func (l *lockFile) release() {
	if l == nil {
		return
	}
	if info, isNamed := l.statIfNamed(); isNamed && info.Size() == 0 {
		_ = l.directory.Remove(l.name) // A later run removes it otherwise.
	}
	_ = l.file.Close() // The record is only a hint.
}

// recordPrefix notes that the partial file of id has no hole in its first byteCount bytes.
func (l *lockFile) recordPrefix(id client.Hash, byteCount int64) {
	if l != nil {
		_, _ = l.file.WriteAt(binary.LittleEndian.AppendUint64(id[:], uint64(byteCount)), 0) // A resumed file is hashed before it is used.
	}
}

func (l *lockFile) clearPrefix() {
	if l != nil {
		_ = l.file.Truncate(0) // A resumed file is hashed before it is used.
	}
}

// limitPrefix returns how many of the size bytes of the partial file of id are probably right.
func (l *lockFile) limitPrefix(id client.Hash, size int64) int64 {
	var record [len(id) + 8]byte
	if l == nil {
		return size
	}
	if _, err := l.file.ReadAt(record[:], 0); err != nil || client.Hash(record[:]) != id {
		return size
	}
	return int64(min(uint64(size), binary.LittleEndian.Uint64(record[len(id):])))
}
