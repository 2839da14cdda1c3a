package backend

import (
	"errors"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// wholeSyncPathCount is the number of files or directories from which one sync of the volume
// replaces their fsync calls. journal/ingest-sync.md has the measurements.
const wholeSyncPathCount = 64

// directoryWriter is the [Writer] of a [Directory]. The kernel need not report a failed write to a
// descriptor that was opened later, so it syncs only descriptors that it opened before the writes.
type directoryWriter struct {
	directory *Directory
	// volume is nil before the first file, and on a system that cannot sync a volume.
	volume        File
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
	return file, err
}

func (w *directoryWriter) Overwrite(name string) (File, error) {
	w.openVolume()
	return w.directory.fileSystem.OpenForWrite(w.directory.FormatPath(name))
}

func (w *directoryWriter) openVolume() {
	if !w.hasOpenedFile {
		w.volume, _ = w.directory.fileSystem.OpenVolume(w.directory.path) // Without it, each file is synced.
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
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	if w.hasClosedFiles || (w.volume != nil && len(w.files)+len(paths) >= wholeSyncPathCount) {
		group.Go(w.volume.Sync)
	} else {
		group.Go(func() error { return w.directory.fileSystem.Sync(paths) })
		for _, file := range w.files {
			group.Go(file.Sync)
		}
	}
	w.err = errors.Join(w.err, group.Wait())
	w.hasClosedFiles = false
	w.closeFiles()
	return w.err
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
		_ = w.volume.Close() // Read-only.
	}
	*w = directoryWriter{directory: w.directory}
}
