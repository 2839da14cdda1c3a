package snapshot

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
)

// fileInfo is the [fs.FileInfo] and the [fs.DirEntry] of a file or, if file is zero, of a directory.
type fileInfo struct {
	name string
	file model.File
}

func (i *fileInfo) Name() string               { return i.name }
func (i *fileInfo) Size() int64                { return i.file.Size }
func (i *fileInfo) ModTime() time.Time         { return i.file.Modified }
func (i *fileInfo) IsDir() bool                { return i.file.Path == "" }
func (i *fileInfo) Sys() any                   { return i.file }
func (i *fileInfo) Type() fs.FileMode          { return i.Mode().Type() }
func (i *fileInfo) Info() (fs.FileInfo, error) { return i, nil }

func (i *fileInfo) Mode() fs.FileMode {
	if i.IsDir() {
		return fs.ModeDir | 0o555
	}
	return 0o444
}

// directory is an open directory.
type directory struct {
	snapshot Snapshot
	name     string
	// entries are those not yet returned, once isListed is set.
	entries  []fs.DirEntry
	isListed bool
}

func (d *directory) Stat() (fs.FileInfo, error) { return &fileInfo{name: path.Base(d.name)}, nil }
func (d *directory) Read([]byte) (int, error)   { return 0, newPathError("read", d.name, syscall.EISDIR) }
func (d *directory) Close() error               { return nil }

// ReadDir implements [fs.ReadDirFile].
func (d *directory) ReadDir(count int) (entries []fs.DirEntry, err error) {
	if !d.isListed {
		if d.entries, err = d.snapshot.ReadDir(d.name); err != nil {
			return nil, err
		}
		d.isListed = true
	}
	if count > 0 && len(d.entries) == 0 {
		return nil, io.EOF
	}
	if count <= 0 || count > len(d.entries) {
		count = len(d.entries)
	}
	entries, d.entries = d.entries[:count:count], d.entries[count:]
	return entries, nil
}
