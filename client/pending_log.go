package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// unknownEpoch stands for the last valid epoch of records that cannot be listed.
const unknownEpoch = math.MaxUint64

// pendingLog records the last valid epoch of each publication whose outcome is unknown. One is
// abandoned once no call waits for it. It is safe for concurrent use, also by several processes.
type pendingLog struct {
	// directory, if set, has an empty file for each publication, which is locked while a call waits for it.
	directory     string
	readDirectory func(name string) ([]os.DirEntry, error)

	mutex sync.Mutex
	// abandonedEpoch is the highest last valid epoch that this client has abandoned.
	abandonedEpoch uint64
}

func newPendingLog(archiveID Hash, stateDirectory string) *pendingLog {
	log := &pendingLog{readDirectory: os.ReadDir}
	if stateDirectory != "" {
		log.directory = filepath.Join(stateDirectory, archiveID.String()+".pending")
	}
	return log
}

// recordPublication precedes a submission, so that the record outlasts a killed process.
// The caller sets isDecided only if it has verified that no later epoch can have the publication.
func (l *pendingLog) recordPublication(lastValidEpoch uint64) (closeRecord func(isDecided bool)) {
	var lock *flock.Flock
	// An unwritable state directory stops no save. [Client.Close] reports it.
	if l.directory != "" && os.MkdirAll(l.directory, 0o700) == nil {
		lock = flock.New(filepath.Join(l.directory, fmt.Sprintf("%d-%s", lastValidEpoch, rand.Text())))
		_, _ = lock.TryLock() // Without the lock another call may cancel the publication, which is then signed again.
		_ = durable.SyncDirectory(l.directory)
	}
	return func(isDecided bool) {
		if !isDecided {
			l.mutex.Lock()
			l.abandonedEpoch = max(l.abandonedEpoch, lastValidEpoch)
			l.mutex.Unlock()
		}
		if lock == nil {
			return
		}
		needsRemoval := isDecided && os.Remove(lock.Path()) != nil
		_ = lock.Close()
		if needsRemoval { // Windows removes no open file.
			_ = os.Remove(lock.Path())
		}
	}
}

// findAbandoned returns the highest last valid epoch of the abandoned publications, or 0, and their files.
// The epoch is unknownEpoch if the directory may have records, but cannot be read.
func (l *pendingLog) findAbandoned() (lastValidEpoch uint64, filePaths []string) {
	l.mutex.Lock()
	lastValidEpoch = l.abandonedEpoch
	l.mutex.Unlock()
	entries, err := l.readDirectory(l.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && l.mayHaveRecords() {
		return unknownEpoch, nil
	}
	for _, entry := range entries {
		epochText, _, _ := strings.Cut(entry.Name(), "-")
		filePath := filepath.Join(l.directory, entry.Name())
		if epoch, err := strconv.ParseUint(epochText, 10, 64); err == nil && isUnlockedFile(filePath) {
			lastValidEpoch, filePaths = max(lastValidEpoch, epoch), append(filePaths, filePath)
		}
	}
	return lastValidEpoch, filePaths
}

// mayHaveRecords is false if this user cannot have created a file in the directory.
func (l *pendingLog) mayHaveRecords() bool {
	info, err := os.Stat(l.directory)
	if err == nil {
		return info.IsDir()
	}
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR)
}

// removeAbandoned takes the results of findAbandoned, once no later epoch can have those publications.
func (l *pendingLog) removeAbandoned(lastValidEpoch uint64, filePaths []string) {
	for _, filePath := range filePaths {
		_ = os.Remove(filePath) // Another process may have removed it.
	}
	if lastValidEpoch == unknownEpoch {
		// Later calls start a new directory. A record that was added since the cancellation is found by its intent.
		_ = os.Rename(l.directory, l.directory+"-unreadable-"+rand.Text()) // After a failure the next call cancels again.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.abandonedEpoch <= lastValidEpoch && lastValidEpoch != unknownEpoch {
		l.abandonedEpoch = 0
	}
}

// isUnlockedFile is also true for any file of a file system without locks.
func isUnlockedFile(filePath string) bool {
	lock := flock.New(filePath, flock.SetFlag(os.O_RDONLY))
	defer func() { _ = lock.Close() }()
	if isAcquired, err := lock.TryRLock(); err == nil && !isAcquired {
		return false
	}
	_, err := os.Stat(filePath)
	return !errors.Is(err, fs.ErrNotExist)
}
