package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// Remove deletes each of ids that no pin names at epoch and for which mayRemove, called just
// before the unlink, is true. It returns the IDs that it deleted. It deletes nothing while a
// pin is unreadable, since that pin could name anything. Of an adopted file it deletes the link.
func (s *Store) Remove(ids []content.ID, epoch uint64, mayRemove func(content.ID) (bool, error)) (removed []content.ID, err error) {
	return s.removeUnpinned(ids, mayRemove, func() []string {
		_, current := s.listPins(epoch)
		return current
	})
}

// RemoveVoided is [Store.Remove] for objects whose receipts are void. It ignores the pins for which isVoid is true,
// even while their upload runs.
func (s *Store) RemoveVoided(ids []content.ID, isVoid func(PinEpochs) bool, mayRemove func(content.ID) (bool, error)) (removed []content.ID, err error) {
	return s.removeUnpinned(ids, mayRemove, func() (names []string) {
		s.pins.mutex.Lock()
		defer s.pins.mutex.Unlock()
		for name := range s.pins.entries {
			if epochs, _ := parsePinName(name); !isVoid(epochs) { // The table has only names that parse.
				names = append(names, name)
			}
		}
		return names
	})
}

func (s *Store) removeUnpinned(ids []content.ID, mayRemove func(content.ID) (bool, error), listPins func() []string) (removed []content.ID, err error) {
	candidates := make(map[content.ID]bool, len(ids))
	var firstStatErr error // It makes the caller retry, and does not stop the removal of other objects.
	for _, id := range ids {
		hasFile, statErr := s.hasAnyFile(id)
		if hasFile {
			candidates[id] = true
		}
		firstStatErr = cmp.Or(firstStatErr, statErr)
	}
	// The first pass reads the pins without blocking uploads; the second reads only newer ones.
	readNames := map[string]bool{}
	_ = s.excludePinned(candidates, listPins(), readNames) // A pin that is being written is read again below.
	if len(candidates) == 0 {
		return nil, firstStatErr
	}
	s.pins.deletion.Lock()
	defer s.pins.deletion.Unlock()
	if err := s.excludePinned(candidates, listPins(), readNames); err != nil {
		return nil, err
	}
	for _, id := range ids {
		if !candidates[id] {
			continue
		}
		delete(candidates, id)
		if ok, err := mayRemove(id); err != nil {
			return removed, err
		} else if !ok {
			continue
		}
		removed = append(removed, id)
		if err := s.removeFiles(id); err != nil {
			return removed, fmt.Errorf("remove object %s: %w", id, err)
		}
	}
	return removed, firstStatErr
}

func (s *Store) excludePinned(candidates map[content.ID]bool, current []string, readNames map[string]bool) (err error) {
	for _, name := range current {
		if readNames[name] || len(candidates) == 0 {
			continue
		}
		ids, readErr := s.readPin(name)
		if readErr != nil {
			err = readErr
			continue
		}
		readNames[name] = true
		for _, id := range ids {
			delete(candidates, id)
		}
	}
	return err
}

var fileKinds = []string{objectsName, treesName, quarantineName}

func (s *Store) hasAnyFile(id content.ID) (hasFile bool, firstErr error) {
	for _, kind := range fileKinds {
		if _, _, err := search(s.Disks, kind, id, (*disk).Lstat); err == nil {
			return true, nil
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return false, firstErr
}

func (s *Store) removeFiles(id content.ID) error {
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	return s.Disks.visitOnline(func(d *disk) (err error) {
		for _, kind := range fileKinds {
			if !d.lacksPrefix[id[0]].Load() {
				err = errors.Join(err, d.unlink(kind, id))
			}
		}
		return err
	})
}
