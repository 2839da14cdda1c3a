package objectstore

import (
	"errors"
	"io"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// wholeSyncPathCount is the number of files or directories from which one sync of the volume
// replaces their fsync calls. journal/ingest-sync.md has the measurements.
const wholeSyncPathCount = 64

// writeSet creates files and makes them durable together. The kernel need not report a failed
// write to a descriptor that was opened later, so the set syncs only descriptors that it opened
// before the writes. It is not safe for concurrent use, and is reusable after close.
type writeSet struct {
	store *Store
	// volume is nil before the first file, and on a system that cannot sync a volume.
	volume File
	// files are open and unsynced. hasClosedFiles means that further ones depend on volume.
	files          []File
	hasClosedFiles bool
	// err is the first failure to sync or close. A second fsync would not report it again.
	err error
}

// create returns a file that the set closes. The caller finishes its writes before it calls limitOpenFiles or sync.
func (w *writeSet) create(path string) (File, error) {
	return w.openWith(w.store.fileSystem.Create, path)
}

// openWith is create for the file that openFile returns.
func (w *writeSet) openWith(openFile func(path string) (File, error), path string) (File, error) {
	if w.volume == nil && len(w.files) == 0 {
		if volume, err := w.store.fileSystem.OpenVolume(w.store.directory); err == nil {
			w.volume = volume
		}
	}
	var file File
	err := w.store.createIn(path, func() (err error) {
		file, err = openFile(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	w.files = append(w.files, file)
	return file, nil
}

func (w *writeSet) writeFile(path string, data []byte) error {
	file, err := w.create(path)
	if err == nil {
		_, err = file.Write(data)
	}
	return err
}

func (w *writeSet) writeTree(path string, data io.Reader, size int64) (content.ID, error) {
	file, err := w.create(path)
	if err != nil {
		return content.ID{}, err
	}
	return content.BuildTree(file, data, size)
}

// limitOpenFiles closes the files once there are wholeSyncPathCount of them.
func (w *writeSet) limitOpenFiles() {
	switch {
	case len(w.files) < wholeSyncPathCount:
	case w.volume == nil:
		_ = w.sync() // The next sync returns the error too.
	default:
		w.hasClosedFiles = true
		w.closeFiles()
	}
}

// dropFiles closes the files from firstIndex on, which the caller deletes.
func (w *writeSet) dropFiles(firstIndex int) {
	for _, file := range w.files[firstIndex:] {
		_ = file.Close() // Its contents are not needed.
	}
	w.files = w.files[:firstIndex]
}

func (w *writeSet) closeFiles() {
	for _, file := range w.files {
		w.err = errors.Join(w.err, file.Close())
	}
	w.files = nil
}

// sync closes the files, and makes their contents durable with the existing files and directories in paths.
func (w *writeSet) sync(paths ...string) error {
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	if w.hasClosedFiles || (w.volume != nil && len(w.files)+len(paths) >= wholeSyncPathCount) {
		group.Go(w.volume.Sync)
	} else {
		group.Go(func() error { return w.store.fileSystem.Sync(paths) })
		for _, file := range w.files {
			group.Go(file.Sync)
		}
	}
	w.err = errors.Join(w.err, group.Wait())
	w.hasClosedFiles = false
	w.closeFiles()
	return w.err
}

// syncNames is sync of existingFiles and of the directories that name paths. It includes each
// ancestor that this process has not synced: an earlier one may have created it and crashed.
func (w *writeSet) syncNames(paths []string, existingFiles ...string) error {
	s := w.store
	var directories []string
	seen := map[string]bool{}
	for _, path := range paths {
		for directory := filepath.Dir(path); !seen[directory]; directory = filepath.Dir(directory) {
			seen[directory] = true
			directories = append(directories, directory)
			if _, isSynced := s.syncedDirectories.Load(directory); isSynced || directory == s.directory {
				break
			}
		}
	}
	if err := w.sync(append(existingFiles, directories...)...); err != nil {
		return err
	}
	for _, directory := range directories {
		s.syncedDirectories.Store(directory, true)
	}
	return nil
}

// close releases every descriptor without syncing.
func (w *writeSet) close() {
	w.closeFiles()
	if w.volume != nil {
		_ = w.volume.Close() // Read-only.
	}
	*w = writeSet{store: w.store}
}
