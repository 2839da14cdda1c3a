package localcopy

import (
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/selection"
)

// maxFailureCount failures of each kind are named. That many of the local system stop a download.
const maxFailureCount = 20

// Summary counts the files of a download.
type Summary struct {
	FileCount int64 `json:"file_count"`
	// UnchangedCount is the number of files whose local copy was already correct.
	UnchangedCount      int64 `json:"unchanged_count"`
	DownloadedByteCount int64 `json:"downloaded_byte_count"`
	DeletedCount        int64 `json:"deleted_count"`
}

// failureList names the first maxFailureCount failures, and counts all.
type failureList struct {
	named []error
	count int
}

func (l *failureList) add(filePath string, err error) {
	if l.count++; l.count <= maxFailureCount {
		l.named = append(l.named, fmt.Errorf("save %q: %w", filePath, err))
	}
}

// join ends the list with omittedFormat, which takes the number of failures that are not named.
func (l *failureList) join(omittedFormat string) error {
	if l.count > maxFailureCount {
		return errors.Join(errors.Join(l.named...), fmt.Errorf(omittedFormat, l.count-maxFailureCount))
	}
	return errors.Join(l.named...)
}

// report collects the results of the files of a tree. It is safe for concurrent use.
type report struct {
	observer Observer

	mutex   sync.Mutex
	summary Summary
	// Every repetition would have the permanent failures. The mirrors have caused the remote ones.
	permanent, remote, local failureList
}

// addUnchanged counts the correct files of a run at once, since many goroutines would contend for each.
func (r *report) addUnchanged(fileCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.FileCount += fileCount
	r.summary.UnchangedCount += fileCount
}

// addResult returns an error if the download must stop. No number of failures that concern only their own files stops it.
func (r *report) addResult(filePath string, result FileResult, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.DownloadedByteCount += result.ByteCount
	switch {
	case err == nil:
		r.observer.AddDone(1, 0)
		r.summary.FileCount++
		if result.IsUnchanged {
			r.summary.UnchangedCount++
		}
	case durable.IsDiskFull(err) && !errors.Is(err, syscall.EFBIG):
		return fmt.Errorf("the disk or your quota is full: save %q: %w", filePath, err)
	case errors.Is(err, client.ErrRetired), errors.Is(err, errInvalidName), errors.Is(err, errNameCollision), errors.Is(err, syscall.ENAMETOOLONG):
		r.permanent.add(filePath, err)
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrVerification):
		r.remote.add(filePath, err)
	default:
		if r.local.add(filePath, err); r.local.count >= maxFailureCount {
			return fmt.Errorf("stopped after %d failed files", maxFailureCount)
		}
	}
	return nil
}

// joinFailures returns nil if stopErr is nil, no file has failed, and selector has found every path of its list.
func (r *report) joinFailures(stopErr error, selector *selection.Selector) error {
	advice := "repeat the command to resume"
	if stopErr == nil && r.remote.count+r.local.count == 0 {
		advice = "no repetition can download the files named above"
	}
	if stopErr == nil {
		stopErr = selector.CheckPathsFound()
	}
	err := errors.Join(r.permanent.join("%d more files are retired, or have a name that is invalid or collides"),
		r.remote.join("no mirror has delivered %d more files"), r.local.join("%d more files have failed"), stopErr)
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\n%d files are complete, and nothing was deleted; %s", err, r.summary.FileCount, advice)
}
