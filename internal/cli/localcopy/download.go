package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// DownloadOptions configures [Tree.Download] and [Tree.Plan].
type DownloadOptions struct {
	// DeletesExtra deletes what the archive lacks, once every file is downloaded.
	DeletesExtra bool
	// JobCount, if not 0, bounds the files that are downloaded at once.
	JobCount int
	// KeptPaths are never deleted, nor is anything above or under them. They are relative to the tree.
	KeptPaths []string
	// Guard refuses to replace or delete a local entry that an exclusion was meant to protect.
	Guard source.ExcludeGuard
}

// treeDownload is the state of one call of [Tree.Download] or [Tree.Plan].
type treeDownload struct {
	Tree
	DownloadOptions
	archive *client.Client
	report  report
	// stagedPaths has the paths of the files that are saved in stagingDirectory, as keys.
	stagedPaths sync.Map
}

// Download makes the local copy hold every file, and keeps those that are already correct. It continues after a
// failed file; the error then names each one. The caller holds the [TreeLock].
func (t Tree) Download(ctx context.Context, archive *client.Client, options DownloadOptions) (Summary, error) {
	d := &treeDownload{Tree: t, DownloadOptions: options, archive: archive, report: report{observer: t.Observer}}
	extras, err := d.planDeletion(ctx)
	if err != nil {
		return Summary{}, err
	}
	var orphans orphanFinder
	if err := d.report.joinFailures(d.saveChangedFiles(ctx, d.newNameFilter(&orphans)), t.Selector); err != nil {
		return d.report.summary, err
	}
	deleteErr := d.deleteExtra(extras)
	orphans.removeAll(t.Local)
	return d.report.summary, errors.Join(deleteErr, d.commitStaged())
}

// Plan returns the result that [Tree.Download] would have if every transfer succeeded, and changes nothing in the
// tree. It calls visit, one call at a time, for each path that would be downloaded or deleted.
func (t Tree) Plan(ctx context.Context, archive *client.Client, options DownloadOptions, visit func(path string, isDeleted bool)) (Summary, error) {
	d := &treeDownload{Tree: t, DownloadOptions: options, archive: archive, report: report{observer: t.Observer}}
	extras, err := d.planDeletion(ctx)
	if err != nil {
		return Summary{}, err
	}
	var visitMutex sync.Mutex
	err = d.findChangedFiles(ctx, keepAll, func(_ context.Context, target *Target) error {
		filePath := d.trimDirectory(target.File.Path)
		if target.File.RetiredEpoch != 0 {
			return d.report.addResult(filePath, FileResult{}, &client.RetiredError{File: target.File})
		}
		visitMutex.Lock()
		defer visitMutex.Unlock()
		visit(filePath, false)
		t.Observer.AddDone(0, target.File.Size)
		return d.report.addResult(filePath, FileResult{ReadResult: client.ReadResult{ByteCount: target.File.Size}}, nil)
	})
	err = d.report.joinFailures(err, t.Selector)
	for _, extra := range extras {
		if err == nil && extra.err == nil && !extra.isDirectory {
			visit(extra.path, true)
			d.report.summary.DeletedCount++
		}
	}
	return d.report.summary, err
}

func keepAll(*Target) (bool, error) { return true, nil }

// newNameFilter returns a filter for the sorted listing. It omits each file that would overwrite an earlier one, and adds the others to orphans.
func (d *treeDownload) newNameFilter(orphans *orphanFinder) func(*Target) (bool, error) {
	var probeErr error
	detector := collisionDetector{isSameName: func(directory, first, second string) bool {
		isSame, err := probeSameName(d.Local, directory, first, second)
		if err != nil {
			probeErr = fmt.Errorf("check whether this file system distinguishes %q from %q: %w", second, first, err)
		}
		return isSame
	}}
	return func(target *Target) (bool, error) {
		if collision := detector.checkPath(target.Path); probeErr != nil {
			return false, probeErr
		} else if collision != nil {
			return false, d.report.addResult(target.Path, FileResult{}, collision)
		}
		orphans.addFile(d.Local, target.Path)
		return true, nil
	}
}

// saveChangedFiles compares and downloads at the same time.
func (d *treeDownload) saveChangedFiles(ctx context.Context, filter func(*Target) (bool, error)) error {
	ctx, cancel := context.WithCancel(ctx)
	var finder sync.WaitGroup
	defer finder.Wait()
	defer cancel()
	changed := make(chan *Target, maxRunCount)
	var findErr error
	finder.Go(func() {
		defer close(changed)
		findErr = d.findChangedFiles(ctx, filter, func(ctx context.Context, target *Target) error {
			select {
			case changed <- target:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	first, isChanged := <-changed
	if !isChanged {
		return findErr
	}
	saver := Saver{
		Archive: d.archive, Observer: d.Observer, Comparer: d.Comparer, JobCount: d.JobCount,
		OpenDirectory: func(path string) (*os.Root, error) { return createDirectory(d.Local, path) },
		Report: func(target *Target, result FileResult, err error) error {
			return d.report.addResult(d.trimDirectory(target.File.Path), result, err)
		},
	}
	saver.Comparer.Rehashes = false // inspectFile has removed the entry of each file that is saved.
	return saver.SaveFiles(ctx, func(yield func(*Target, error) bool) {
		for target := first; target != nil; target = <-changed {
			if !yield(target, nil) {
				return
			}
		}
		if findErr != nil {
			yield(nil, findErr)
		}
	})
}

// findChangedFiles calls save, concurrently, for each file that must be downloaded, and reports the others.
func (d *treeDownload) findChangedFiles(ctx context.Context, filter func(*Target) (bool, error), save func(context.Context, *Target) error) error {
	return d.visitRuns(ctx, filter, func(ctx context.Context, directoryPath string, run []*Target) error {
		directory, isStaged, directoryErr := d.inspectDirectory(directoryPath)
		if directory != nil {
			defer func() { _ = directory.Close() }() // Nothing is written through a directory handle.
		}
		var unchangedCount int64
		defer func() { d.report.addUnchanged(unchangedCount) }()
		for _, target := range run {
			filePath, isUnchanged := target.Path, false
			err := cmp.Or(checkLocalName(filePath), directoryErr)
			if err == nil && isStaged {
				d.stageFile(target)
			} else if err == nil && directory != nil {
				isUnchanged, err = d.inspectFile(ctx, directory, target)
			}
			if isUnchanged && target.File.RetiredEpoch != 0 { // Those who have a copy must learn of the retirement too.
				err = &client.RetiredError{File: target.File}
			}
			switch {
			case ctx.Err() != nil:
				err = ctx.Err()
			case err != nil:
				d.Observer.AddDone(0, target.File.Size)
				err = d.report.addResult(filePath, FileResult{}, err)
			case isUnchanged:
				d.Observer.AddDone(1, target.File.Size)
				unchangedCount++
			default:
				err = save(ctx, target)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// inspectDirectory opens a directory that exists. Otherwise it reports whether another entry must be removed before it can.
func (d *treeDownload) inspectDirectory(directoryPath string) (_ *os.Root, isStaged bool, _ error) {
	if d.Local == nil {
		return nil, false, nil
	}
	prefix, info, err := findFirstNonDirectory(d.Local, directoryPath)
	switch {
	case err != nil:
		return nil, false, convertNameError(ignoreNotExist(err))
	case !info.IsDir():
		return nil, true, d.checkRemovable(prefix, info)
	}
	directory, err := d.Local.OpenRoot(directoryPath)
	return directory, false, ignoreNotExist(err)
}

// inspectFile returns an error if the entry of target in directory is incorrect and may not be replaced.
func (d *treeDownload) inspectFile(ctx context.Context, directory *os.Root, target *Target) (isUnchanged bool, _ error) {
	name := path.Base(target.Path)
	info, err := directory.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err != nil:
		return false, convertNameError(err)
	case info.IsDir():
		if err = d.checkRemovable(target.Path, info); err == nil {
			d.stageFile(target)
		}
		return false, err
	}
	if state, _ := d.Comparer.compareEntry(ctx, directory, name, target.Path, info, target.File); state == Equal {
		return true, nil
	}
	if err := d.Guard.CheckName(target.Path, false); err != nil {
		return false, err
	}
	if d.Comparer.Rehashes {
		d.Comparer.Cache.Forget(target.Path, info) // A file that cannot be read has kept its entry.
	}
	return false, CheckReplaceable(ctx, d.archive, d.Comparer.Cache, directory, name, target.Path)
}
