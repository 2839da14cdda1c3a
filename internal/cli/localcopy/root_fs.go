package localcopy

import (
	"io/fs"
	"os"
)

// rootFS is [os.Root.FS] without the requirement that names are UTF-8, which local files need not meet.
type rootFS struct{ root *os.Root }

func (r rootFS) Open(name string) (fs.File, error)      { return r.root.Open(name) }
func (r rootFS) Lstat(name string) (fs.FileInfo, error) { return r.root.Lstat(name) }
func (r rootFS) ReadLink(name string) (string, error)   { return r.root.Readlink(name) }
