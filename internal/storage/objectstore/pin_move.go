package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// MovePins durably moves every pin of dataDirectory, whose store is closed, into targetDirectory. No pin then
// names those objects, so none is deleted as an orphan before [Store.RestorePins]. Repeating it is harmless.
func MovePins(dataDirectory, targetDirectory string) error {
	if err := durable.MakeDirectory(targetDirectory); err != nil {
		return fmt.Errorf("move pins to %s: %w", targetDirectory, err)
	}
	_, err := movePinFiles(backend.OS, filepath.Join(dataDirectory, pinsName), targetDirectory)
	return err
}

// RestorePins takes back the pins that [MovePins] moved into directory, so that they expire.
func (s *Store) RestorePins(directory string) error {
	s.pins.deletion.Lock()
	defer s.pins.deletion.Unlock()
	s.home.NewWriter().MakeDirectory(pinsName)
	names, err := movePinFiles(s.fileSystem, directory, s.directory.FormatPath(pinsName))
	for _, name := range names {
		s.indexPin(s.recoverPin(name))
	}
	return err
}

// movePinFiles returns the names that it has moved, also with an error. An absent source has no pins.
func movePinFiles(fileSystem backend.FileSystem, source, target string) (moved []string, err error) {
	names, err := fileSystem.List(source)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for index := 0; err == nil && index < len(names); index++ {
		err = fileSystem.Rename(filepath.Join(source, names[index]), filepath.Join(target, names[index]))
		if err == nil {
			moved = append(moved, names[index])
		}
	}
	if err == nil {
		err = fileSystem.Sync([]string{target, source})
	}
	if err != nil {
		return moved, fmt.Errorf("move pins from %s to %s: %w", source, target, err)
	}
	return moved, nil
}
