package backend

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

// probeName is the file that confirms a refusal. No listing takes it for an object or a pin.
const probeName = ".probe"

// CheckAccess returns the error of the first of directories in which this process may not create a file.
func (d *Directory) CheckAccess(directories []string) error {
	for _, name := range directories {
		directory := d.FormatPath(name)
		if !isRefusal(d.fileSystem.CheckWritable(directory)) {
			continue
		}
		path := filepath.Join(directory, probeName)
		file, err := d.fileSystem.Create(path)
		if isRefusal(err) {
			return err
		}
		if err == nil {
			_ = errors.Join(file.Close(), d.fileSystem.Remove(path)) // An empty file that remains is harmless.
		}
	}
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}
