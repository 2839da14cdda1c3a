package objectstore

import (
	"errors"
	"io/fs"
	"syscall"
)

// probeName is the file that confirms a refusal. No listing takes it for an object or a pin.
const probeName = ".probe"

// CheckAccess returns the error of the first directory of the store in which this process may not create a file.
func (s *Store) CheckAccess() error {
	directories := []string{s.join(pinsName), s.join(temporaryName)}
	for _, kind := range fileKinds {
		directories = append(directories, s.join(kind))
		for prefix := range PrefixCount {
			directories = append(directories, s.formatPrefixPath(kind, byte(prefix)))
		}
	}
	for _, directory := range directories {
		if !isRefusal(s.fileSystem.CheckWritable(directory)) {
			continue
		}
		path := directory + separator + probeName
		file, err := s.fileSystem.Create(path)
		if isRefusal(err) {
			return err
		}
		if err == nil {
			_ = errors.Join(file.Close(), s.fileSystem.Remove(path)) // An empty file that remains is harmless.
		}
	}
	return nil
}

func isRefusal(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}
