package backend

import (
	"errors"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"
)

// wholeSyncPathCount is the number of files or directories, of all concurrent writers, from which
// a sync of the volume replaces their fsync calls. journal/ingest-sync.md has the measurements.
const wholeSyncPathCount = 24

// directoryWriter is the [Writer] of a [Directory]. The kernel need not report a failed write to a
// descriptor that was opened later, so it syncs only descriptors that it opened before the writes.
type directoryWriter struct {
	directory *Directory
	// volume is nil before the first file, and on a system that cannot sync a volume.
	volume        *volumeUser
	hasOpenedFile bool
	// files are open and unsynced. hasClosedFiles means that further ones depend on volume.
	files          []File
	hasClosedFiles bool
	// err is the first failure to sync or close. A second fsync would not report it again.
	err error
}

func (w *directoryWriter) Create(name string) (file File, err error) {
	w.openVolume()
	err = w.directory.createIn(w.directory.FormatPath(name), func(path string) error {
		file, err = w.directory.fileSystem.Create(path)
		return err
	})
	return w.limitWrites(file, err)
}

func (w *directoryWriter) Overwrite(name string) (File, error) {
	w.openVolume()
	return w.limitWrites(w.directory.fileSystem.OpenForWrite(w.directory.FormatPath(name)))
}

func (w *directoryWriter) limitWrites(file File, openErr error) (File, error) {
	if openErr != nil {
		return nil, openErr
	}
	return limitedFile{file, w.directory.writes}, nil
}

func (w *directoryWriter) openVolume() {
	if !w.hasOpenedFile {
		w.volume = w.directory.volume.addUser(w.directory.fileSystem, w.directory.path) // Without it, each file is synced.
		w.hasOpenedFile = true
	}
}

// Keep closes the earlier files once there are wholeSyncPathCount of them.
func (w *directoryWriter) Keep(file File) {
	switch {
	case len(w.files) < wholeSyncPathCount:
	case w.volume == nil:
		_ = w.sync() // The next sync returns the error too.
	default:
		w.hasClosedFiles = true
		w.closeFiles()
	}
	w.files = append(w.files, file)
}

func (w *directoryWriter) MakeDirectory(directory string) {
	d, path := w.directory, w.directory.FormatPath(directory)
	if _, isSynced := d.syncedDirectories.Load(path); !isSynced {
		_ = d.createIn(path, d.fileSystem.Mkdir) // It may exist. Its first use reports a failure.
	}
}

func (w *directoryWriter) closeFiles() {
	for _, file := range w.files {
		w.err = errors.Join(w.err, file.Close())
	}
	w.files = nil
}

// sync closes the files, and makes their contents durable with the existing files and directories in paths.
func (w *directoryWriter) sync(paths ...string) error {
	d, pathCount := w.directory, int64(len(w.files)+len(paths))
	if w.hasClosedFiles || (w.volume != nil && pathCount > 0 && pathCount+d.syncingPathCount.Load() >= wholeSyncPathCount) {
		w.err = errors.Join(w.err, w.volume.sync())
	} else {
		w.err = errors.Join(w.err, d.syncEach(w.files, paths))
	}
	w.hasClosedFiles = false
	w.closeFiles()
	return w.err
}

// syncEach calls fsync for files and paths.
func (d *Directory) syncEach(files []File, paths []string) error {
	pathCount := int64(len(files) + len(paths))
	d.syncingPathCount.Add(pathCount)
	defer d.syncingPathCount.Add(-pathCount)
	var group errgroup.Group
	group.SetLimit(maxFileSyncCount)
	for chunk := range slices.Chunk(paths, wholeSyncPathCount) { // Other writers get a turn between the chunks.
		group.Go(func() error {
			return d.fileSyncs.runCalls(min(len(chunk), maxFileSyncCount), func() error { return d.fileSystem.Sync(chunk) })
		})
	}
	for _, file := range files {
		group.Go(func() error { return d.fileSyncs.runCalls(1, file.Sync) })
	}
	return group.Wait()
}

// Sync includes each ancestor directory that this process has not synced: an earlier one may have created it and crashed.
func (w *directoryWriter) Sync(names []string, existingFiles ...string) error {
	d := w.directory
	var directories, files []string
	for _, name := range existingFiles {
		files = append(files, d.FormatPath(name))
	}
	seen := map[string]bool{}
	for _, name := range names {
		for directory := filepath.Dir(d.FormatPath(name)); !seen[directory]; directory = filepath.Dir(directory) {
			seen[directory] = true
			directories = append(directories, directory)
			if _, isSynced := d.syncedDirectories.Load(directory); isSynced || directory == d.path {
				break
			}
		}
	}
	if err := w.sync(append(files, directories...)...); err != nil {
		return err
	}
	for _, directory := range directories {
		d.syncedDirectories.Store(directory, true)
	}
	return nil
}

func (w *directoryWriter) Close() {
	w.closeFiles()
	if w.volume != nil {
		w.volume.close()
	}
	*w = directoryWriter{directory: w.directory}
}
