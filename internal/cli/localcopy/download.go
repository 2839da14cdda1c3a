package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

const (
	// Files are started until they offer the client's scheduler maxStartedBytes to request, which is
	// its largest window. One file offers at most maxReadAheadBytes.
	maxStartedBytes   = 128 << 20
	maxReadAheadBytes = 16 << 20
	// maxFailureCount is the number of failed files at which a download stops.
	maxFailureCount = 20
)

var errInvalidName = errors.New("the name is not valid on this system")

// Summary counts the files of a download.
type Summary struct {
	FileCount int64 `json:"file_count"`
	// UnchangedCount is the number of files whose local copy was already correct.
	UnchangedCount      int64 `json:"unchanged_count"`
	DownloadedByteCount int64 `json:"downloaded_byte_count"`
	DeletedCount        int64 `json:"deleted_count"`
}

// treeDownload is the state of one call of [Tree.Download].
type treeDownload struct {
	Tree
	archive      *client.Client
	deletesExtra bool
	startedBytes *semaphore.Weighted
	syncer       *syncBatcher
	// collisions and orphans belong to the goroutine that reads the listing.
	collisions []error
	orphans    orphanFinder

	mutex       sync.Mutex
	summary     Summary
	failures    []error
	stagedPaths []string
	// permanentFailures holds the first of the permanentFailureCount failures that every repetition would have.
	permanentFailures     []error
	permanentFailureCount int
}

// Download makes the local copy hold every file, and keeps those that are already correct. It
// continues after a failed file; the error then names each one. With deletesExtra, it deletes what
// the archive lacks once every file is downloaded.
func (t Tree) Download(ctx context.Context, archive *client.Client, deletesExtra bool) (Summary, error) {
	d := &treeDownload{Tree: t, archive: archive, deletesExtra: deletesExtra, startedBytes: semaphore.NewWeighted(maxStartedBytes)}
	var extras []extraEntry
	var err error
	if deletesExtra {
		extras, err = d.planDeletion(ctx)
		if err != nil {
			return Summary{}, err
		}
	}
	if target := openVolume(t.Local); target != nil {
		defer func() { _ = target.Close() }() // It is read-only.
		if t.WorkerCount >= minBatchWorkerCount {
			d.syncer = newSyncBatcher(target)
		}
	}
	t.Files = d.listDistinctFiles
	err = t.visitRuns(ctx, d.downloadRun)
	if omittedCount := d.permanentFailureCount - len(d.permanentFailures); omittedCount > 0 {
		d.permanentFailures = append(d.permanentFailures, fmt.Errorf("%d more files are retired or have an invalid name", omittedCount))
	}
	advice := "repeat the command to resume"
	if err == nil && len(d.failures) == 0 {
		advice = "no repetition can download the files named above"
	}
	err = errors.Join(slices.Concat(d.collisions, d.permanentFailures, d.failures, []error{err})...)
	if err != nil {
		return d.summary, fmt.Errorf("%w\n%d files are complete, and nothing was deleted; %s", err, d.summary.FileCount, advice)
	}
	deleteErr := d.deleteExtra(extras)
	d.orphans.removeAll(t.Local)
	return d.summary, errors.Join(deleteErr, d.commitStaged())
}

// listDistinctFiles omits each file that would overwrite an earlier one. Such files do not count
// toward maxFailureCount, since no repetition would get past them.
func (d *treeDownload) listDistinctFiles(yield func(client.File, error) bool) {
	var probeErr error
	detector := collisionDetector{isSameName: func(directory, first, second string) bool {
		isSame, err := probeSameName(d.Local, directory, first, second)
		if err != nil {
			probeErr = fmt.Errorf("check whether this file system distinguishes %q from %q: %w", second, first, err)
		}
		return isSame
	}}
	collisionCount := 0
	for file, err := range d.Files {
		filePath := d.trimDirectory(file.Path)
		collision := detector.checkPath(filePath)
		err = cmp.Or(err, probeErr)
		if err == nil {
			d.orphans.addFile(d.Local, filePath)
		}
		if err != nil || collision == nil {
			if !yield(file, err) {
				return
			}
			continue
		}
		collisionCount++
		if collisionCount <= maxFailureCount {
			d.collisions = append(d.collisions, fmt.Errorf("save %q: %w", filePath, collision))
		}
	}
	if collisionCount > maxFailureCount {
		d.collisions = append(d.collisions, fmt.Errorf("the names of %d more files collide", collisionCount-maxFailureCount))
	}
}

func (d *treeDownload) downloadRun(ctx context.Context, run []*client.File) error {
	var parent parentDirectory
	defer parent.close()
	for _, file := range run {
		weight := min(file.Size, maxReadAheadBytes)
		if err := d.startedBytes.Acquire(ctx, weight); err != nil {
			return err
		}
		result, err := d.downloadFile(ctx, &parent, *file)
		d.startedBytes.Release(weight)
		if err != nil && ctx.Err() != nil {
			return ctx.Err()
		}
		if err := d.recordResult(d.trimDirectory(file.Path), result, err); err != nil {
			return err
		}
	}
	return nil
}

type fileResult struct {
	isUnchanged, isStaged bool
	byteCount             int64
}

// recordResult returns an error once too many files have failed, apart from those that no repetition would get past.
func (d *treeDownload) recordResult(filePath string, result fileResult, err error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.summary.DownloadedByteCount += result.byteCount
	if errors.Is(err, client.ErrRetired) || errors.Is(err, errInvalidName) || errors.Is(err, syscall.ENAMETOOLONG) {
		d.permanentFailureCount++
		if d.permanentFailureCount <= maxFailureCount {
			d.permanentFailures = append(d.permanentFailures, fmt.Errorf("save %q: %w", filePath, err))
		}
		return nil
	}
	if err != nil {
		if len(d.failures) < maxFailureCount {
			d.failures = append(d.failures, fmt.Errorf("save %q: %w", filePath, err))
		}
		if len(d.failures) == maxFailureCount {
			return fmt.Errorf("stopped after %d failed files", maxFailureCount)
		}
		return nil
	}
	d.Observer.AddDone(1, 0)
	d.summary.FileCount++
	if result.isUnchanged {
		d.summary.UnchangedCount++
	}
	if result.isStaged {
		d.stagedPaths = append(d.stagedPaths, filePath)
	}
	return nil
}

func (d *treeDownload) downloadFile(ctx context.Context, parent *parentDirectory, file client.File) (result fileResult, err error) {
	filePath := d.trimDirectory(file.Path)
	if _, err := filepath.Localize(filePath); err != nil {
		return result, fmt.Errorf("%w: %w", errInvalidName, err)
	}
	if topName, _, _ := strings.Cut(filePath, "/"); source.IsPartialName(topName) {
		return result, newReservedNameError(topName)
	}
	for name := range strings.SplitSeq(filePath, "/") {
		if strings.HasPrefix(name, probeName) && source.IsPartialName(name) { // orphanFinder would remove it.
			return result, newReservedNameError(name)
		}
	}
	result.isStaged, err = d.needsStaging(filePath)
	if err != nil {
		return result, convertNameError(err)
	}
	if result.isStaged {
		filePath = formatStagedPath(filePath)
	}
	directory, err := parent.open(d.Local, path.Dir(filePath))
	if err != nil {
		return result, err
	}
	name := path.Base(filePath)
	// A link is replaced even if its target is correct, since the target may be replaced or deleted next.
	info, err := directory.Lstat(name)
	if ignoreNotExist(err) != nil {
		return result, convertNameError(err)
	}
	if err == nil && info.Mode().IsRegular() {
		if state, _ := CompareFile(directory, name, file); state == Equal {
			d.Observer.AddDone(0, file.Size)
			result.isUnchanged = true
			return result, nil
		}
		if err := CheckReplaceable(ctx, d.archive, directory, name); err != nil {
			return result, err
		}
	}
	read := func(ctx context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		return d.archive.ReadFile(ctx, file, options, output)
	}
	saved, err := saveFile(ctx, read, client.ReadOptions{}, directory, name, d.Observer, d.syncer)
	result.byteCount = saved.ByteCount
	return result, err
}

// parentDirectory keeps the directory of the previous file open.
type parentDirectory struct {
	path string
	root *os.Root
}

// open returns the directory at path under local, and creates it if necessary.
func (p *parentDirectory) open(local *os.Root, path string) (_ *os.Root, err error) {
	if p.root != nil && p.path == path {
		return p.root, nil
	}
	p.close()
	p.path = path
	p.root, err = local.OpenRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		// Another worker may create the same directory, so only the second open decides.
		mkdirErr := local.MkdirAll(path, 0o777)
		p.root, err = local.OpenRoot(path)
		if err != nil && mkdirErr != nil {
			err = convertNameError(mkdirErr)
		}
	}
	return p.root, err
}

func (p *parentDirectory) close() {
	if p.root != nil {
		_ = p.root.Close() // Nothing is written through a directory handle.
	}
}
