package objectstore

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// OpenGrowing opens the store's own copy of id, or else the temporary file of its newest write, which
// has the unverified bytes so far. It never opens an adopted file. It may miss a file that a commit is renaming.
func (s *Store) OpenGrowing(id content.ID) (backend.File, error) {
	if d, info, err := search(s.Disks, objectsName, id, (*disk).Lstat); err == nil && info.Mode().IsRegular() {
		return d.Open(formatPath(objectsName, id))
	}
	if dataPath, isStaged := s.stagedPaths.Load(id); isStaged {
		if staged, isStaged := s.staged.Load(dataPath); isStaged {
			return staged.(stagedObject).disk.Open(dataPath.(string))
		}
	}
	return nil, ErrNotFound
}

func (s *Store) registerStaged(staged stagedObject) {
	s.staged.Store(staged.dataPath, staged)
	s.stagedPaths.Store(staged.object.ID, staged.dataPath)
}
