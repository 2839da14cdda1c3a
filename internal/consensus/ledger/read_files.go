package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open keeps from Pebble each error that it would take for corruption of a blob file: it panics on
// those, also in its own goroutines.
func (f *failStopFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil // It holds no data, and each opening writes another.
	}
	defer f.accesses.beginAccess().Add(-1)
	file, err := f.FS.Open(name, options...)
	isBlob := strings.HasSuffix(name, ".blob")
	if err == nil && isBlob {
		if err = checkBlobFooter(file); err != nil {
			_ = file.Close() // It is read-only.
		}
	}
	if err == nil {
		return trackedFile{file, &f.accesses}, nil
	}
	isMissingTable := errors.Is(err, fs.ErrNotExist) && strings.HasSuffix(name, ".sst")
	if classified := classifyReadError(fmt.Errorf("file %s: %w", name, err)); (isBlob || isMissingTable) && NeedsRecovery(classified) {
		return nil, errors.New(f.failure.set(classified).Error())
	}
	return nil, err
}

// List records an error as the database's failure once the opening may have started a compaction, which would
// panic if pebble.Open failed. Pebble uses that listing only to find obsolete files.
func (f *failStopFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil && f.hasCreatedFile.Load() {
		_ = f.failure.set(classifyReadError(err))
		return nil, nil
	}
	return names, err
}

// borrowedFile is a file that its user does not close.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func checkBlobFooter(file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(borrowedFile{file})
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	return reader.Close()
}

// checkBlobFiles opens each blob file of a read-only database. Pebble checks only its tables, and
// panics at the first use of a blob file that was absent when it opened.
func (d *database) checkBlobFiles() error {
	for metadata := range d.pebble.DebugCurrentVersion().BlobFiles.All() {
		file, err := d.fileSystem.Open(d.fileSystem.PathJoin(d.directory, metadata.Physical.FileNum.String()+".blob"))
		if err == nil {
			err = file.Close()
		}
		if err != nil {
			return d.use(func() error { return err })
		}
	}
	return nil
}

// CheckFiles reads every stored key and value, which verifies the checksum of every block.
func (l *Ledger) CheckFiles(ctx context.Context) error {
	err := l.database.scan(nil, nil, func(_, _ []byte) (bool, error) { return ctx.Err() == nil, nil })
	return errors.Join(err, ctx.Err())
}
