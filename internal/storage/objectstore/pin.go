package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	idSize = len(content.ID{})
	// unsyncedSuffix marks a pin that may be torn, and for which no receipt was signed if it is.
	unsyncedSuffix = ".new"
	// conditionPrefix starts the last field in the name of a pin whose IDs are followed by a condition of that length.
	conditionPrefix = "-c"
)

// pinTable indexes the pin files. Their IDs stay on disk: only deletion, which is rare, reads them.
type pinTable struct {
	// deletion is held exclusively from reading the pins to unlinking, and shared while a pin is
	// written. So an object that is found after [Store.Pin] was called cannot be deleted.
	deletion sync.RWMutex
	writes   singleflight.Group

	mutex   sync.Mutex
	entries map[string]*pinEntry // By file name.
	// orphanRetention is 0 if orphans are not retained.
	orphanRetention time.Duration
}

type pinEntry struct {
	lastValidEpoch uint64
	byteCount      int64
	wasWritten     bool // A write succeeded, in this process or perhaps in an earlier one.
	openCount      int  // Uploads in progress. Their pin outlasts its epoch, to name their orphans.
	// closedAt is the end of the last upload, or the start of this process while isUndated.
	closedAt  time.Time
	isUndated bool
	// hasOrphans is set once the pin has expired and is kept for the orphan retention.
	hasOrphans bool
	// condition is nil until it is read. endedAt is when it was first seen to have ended.
	condition []byte
	endedAt   time.Time
	hasEnded  bool // The grace period after endedAt has passed.
}

// Pin protects a list of IDs from [Store.Remove] until its epoch has passed, or [Store.EndPins] has ended it.
type Pin struct {
	store *Store
	name  string
	entry *pinEntry
	done  chan struct{}
	err   error
	// outageCount is that of the disks when the upload began.
	outageCount uint64
}

func (s *Store) loadPins() error {
	names, err := s.home.List(pinsName)
	s.pins.entries = make(map[string]*pinEntry, len(names))
	for _, name := range names {
		s.indexPin(s.recoverPin(name))
	}
	return err
}

// indexPin enters a pin file that this process has not written.
func (s *Store) indexPin(name string) {
	epochs, err := parsePinName(name)
	if err != nil {
		return
	}
	byteCount, _ := s.home.measureFile(formatPinPath(name)) // An unreadable file counts nothing.
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	if s.pins.entries[name] == nil {
		s.pins.entries[name] = &pinEntry{lastValidEpoch: epochs.LastValidEpoch, byteCount: byteCount, wasWritten: true, closedAt: time.Now(), isUndated: true}
		s.home.space.storedBytes.Add(byteCount)
	}
}

// recoverPin finishes a write that a crash interrupted, and returns the file's name, or "" if it
// deleted a torn file. On a read-only disk, or after a read error, the file keeps its name, and counts as any other pin.
func (s *Store) recoverPin(name string) string {
	finalName, isUnsynced := strings.CutSuffix(name, unsyncedSuffix)
	if !isUnsynced {
		return name
	}
	path := formatPinPath(name)
	_, err := s.home.readRecord(path)
	if errors.Is(err, ErrDamaged) && durable.ClassifyReadError(err) == durable.ReadDamaged && s.home.Remove(path) == nil {
		return ""
	}
	writes := s.home.NewWriter()
	defer writes.Close()
	if err == nil && writes.Sync(nil, path) == nil && s.home.Rename(path, formatPinPath(finalName)) == nil {
		return finalName
	}
	return name
}

// Pin protects ids from the moment that it returns, and writes the pin in the background. The
// caller passes it to [Batch.Commit], which waits until it is durable, and then calls [Pin.Close].
// uploadEpoch is only recorded, for [Store.VisitPinned], and condition, which may be empty, for [Store.EndPins].
func (s *Store) Pin(uploadEpoch, lastValidEpoch uint64, ids []content.ID, condition []byte) *Pin {
	data := make([]byte, 0, len(ids)*idSize+len(condition))
	for _, id := range ids {
		data = append(data, id[:]...)
	}
	data = append(data, condition...)
	sealed := sealRecord(data)
	name := fmt.Sprintf("%d-%s-%d", lastValidEpoch, signing.Hash(sealed), uploadEpoch)
	if len(condition) > 0 {
		name += conditionPrefix + strconv.Itoa(len(condition))
	}

	s.pins.deletion.RLock()
	s.pins.mutex.Lock()
	entry := s.pins.entries[name]
	if entry == nil {
		entry = &pinEntry{lastValidEpoch: lastValidEpoch, byteCount: roundToBlocks(int64(len(sealed)))}
		s.pins.entries[name] = entry
		s.home.space.storedBytes.Add(entry.byteCount)
	}
	entry.openCount++
	entry.endedAt, entry.hasEnded = time.Time{}, false
	s.pins.mutex.Unlock()

	pin := &Pin{store: s, name: name, entry: entry, done: make(chan struct{}), outageCount: s.Disks.outageCount.Load()}
	go func() {
		defer close(pin.done)
		defer s.pins.deletion.RUnlock()
		_, pin.err, _ = s.pins.writes.Do(name, func() (any, error) { return nil, s.writePin(formatPinPath(name), data, sealed) })
	}()
	return pin
}

// writePin needs one sync round: the rename need not be durable, since recoverPin repeats it. A
// file under a final name is therefore never torn, and a damaged one may have been acknowledged.
func (s *Store) writePin(path string, data, sealed []byte) error {
	stored, err := s.home.readRecord(path)
	if err != nil && !IsLost(err) {
		return err
	}
	writes := s.home.NewWriter()
	defer writes.Close()
	if err == nil && bytes.Equal(stored, data) {
		return writes.Sync([]string{path}, path)
	}
	unsyncedPath := path + unsyncedSuffix
	err = writeFile(writes, unsyncedPath, sealed)
	if err == nil {
		err = writes.Sync([]string{unsyncedPath})
	}
	if err == nil {
		err = s.home.Rename(unsyncedPath, path)
	}
	if err != nil {
		_ = s.home.Remove(unsyncedPath) // Otherwise the next start recovers it.
	}
	return err
}

// LastValidEpoch returns the epoch that was passed to [Store.Pin].
func (p *Pin) LastValidEpoch() uint64 { return p.entry.lastValidEpoch }

// wait returns nil once the pin is durable.
func (p *Pin) wait() error {
	<-p.done
	if p.err != nil {
		return fmt.Errorf("write pin: %w", p.err)
	}
	return nil
}

// Close ends the upload. The pin lasts until its epoch, unless it could not be written: an
// entry without a file would block every deletion, on a disk that is probably full.
func (p *Pin) Close() {
	<-p.done
	p.store.pins.mutex.Lock()
	defer p.store.pins.mutex.Unlock()
	p.entry.openCount--
	p.entry.closedAt, p.entry.isUndated = time.Now(), false
	p.entry.wasWritten = p.entry.wasWritten || p.err == nil
	if !p.entry.wasWritten {
		_ = p.store.removePinLocked(p.name) // Otherwise it expires.
	}
}

// listPins returns the names of the pins that have, and have not, expired at epoch. It omits an
// expired pin whose orphans are retained.
func (s *Store) listPins(epoch uint64) (expired, current []string) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	for name, entry := range s.pins.entries {
		if (entry.lastValidEpoch > epoch && !entry.hasEnded) || entry.openCount > 0 {
			current = append(current, name)
		} else if !s.pins.isRetained(entry) {
			expired = append(expired, name)
		}
	}
	return expired, current
}

// SetOrphanRetention makes [Store.ExpirePins] keep the orphans of a pin for retention after their upload,
// however many epochs pass, so that a slow or interrupted publisher need not send them again.
func (s *Store) SetOrphanRetention(retention time.Duration) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	s.pins.orphanRetention = retention
}

func (t *pinTable) isRetained(entry *pinEntry) bool {
	return entry.hasOrphans && time.Since(entry.closedAt) < t.orphanRetention
}

// restoreUploadTime dates the pin of an earlier process by the newest of its file and those of its orphans.
func (s *Store) restoreUploadTime(name string, orphans []content.ID) (isRestored bool) {
	s.pins.mutex.Lock()
	entry := s.pins.entries[name]
	isUndated := entry != nil && entry.isUndated && s.pins.orphanRetention > 0
	s.pins.mutex.Unlock()
	if !isUndated || len(orphans) == 0 {
		return false
	}
	newest, err := s.home.Lstat(formatPinPath(name))
	if err != nil {
		return false
	}
	for _, id := range orphans {
		if _, info, err := search(s.Disks, objectsName, id, (*disk).Lstat); err == nil && info.ModTime().After(newest.ModTime()) {
			newest = info
		}
	}
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	if entry.isUndated && newest.ModTime().Before(entry.closedAt) {
		entry.closedAt = newest.ModTime()
	}
	entry.isUndated = false
	return true
}

// retainOrphans records that the named pin has orphans, and reports whether they are still retained.
func (t *pinTable) retainOrphans(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[name]
	if entry == nil {
		return false
	}
	entry.hasOrphans = true
	return t.isRetained(entry)
}

// PinCount returns the number of pins.
func (s *Store) PinCount() int {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	return len(s.pins.entries)
}

func (s *Store) readPin(name string) ([]content.ID, error) {
	data, err := s.home.readRecord(formatPinPath(name))
	if err != nil {
		return nil, fmt.Errorf("read pin %s: %w", name, err)
	}
	data, _ = splitCondition(name, data)
	ids := make([]content.ID, 0, len(data)/idSize)
	for ; len(data) >= idSize; data = data[idSize:] {
		ids = append(ids, content.ID(data))
	}
	return ids, nil
}

// PinEpochs holds the epochs that were passed to [Store.Pin].
type PinEpochs struct {
	LastValidEpoch, UploadEpoch uint64
	// HasUploadEpoch is false for a pin whose name has only two fields, as in data directories of format 1.
	HasUploadEpoch bool
}

func parsePinName(name string) (epochs PinEpochs, err error) {
	fields := strings.Split(strings.TrimSuffix(name, unsyncedSuffix), "-")
	if len(fields) >= 3 {
		epochs.UploadEpoch, err = strconv.ParseUint(fields[2], 10, 64)
		epochs.HasUploadEpoch = err == nil
	}
	epochs.LastValidEpoch, err = strconv.ParseUint(fields[0], 10, 64)
	return epochs, err
}

// VisitPinned calls visit with each ID of the pins that have not expired at epoch. It stops at the first error.
func (s *Store) VisitPinned(epoch uint64, visit func(id content.ID, epochs PinEpochs) error) error {
	s.pins.deletion.Lock() // It waits for the pins that are being written.
	_, current := s.listPins(epoch)
	s.pins.deletion.Unlock()
	for _, name := range current {
		epochs, _ := parsePinName(name) // The table has only names that parse.
		ids, err := s.readPin(name)
		for index := 0; err == nil && index < len(ids); index++ {
			err = visit(ids[index], epochs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ExpirePins releases the pins whose last valid epoch is at most epoch, the number of a
// certificate that the caller holds. It deletes their objects for which isOrphan is true and
// that no other pin names, and returns those.
func (s *Store) ExpirePins(epoch uint64, isOrphan func(content.ID) (bool, error)) (removed []content.ID, err error) {
	expired, _ := s.listPins(epoch)
	for _, name := range expired {
		ids, err := retryRead(s.readPin, name)
		if err != nil && !IsLost(err) {
			return removed, err
		}
		var orphans []content.ID
		for _, id := range ids {
			if ok, err := isOrphan(id); err != nil {
				return removed, err
			} else if ok {
				orphans = append(orphans, id)
			}
		}
		// The first pass after a start deletes nothing, since a later pin may still have to retain the same orphans.
		wasUndated := s.restoreUploadTime(name, orphans)
		if len(orphans) > 0 && (s.pins.retainOrphans(name) || wasUndated) {
			continue
		}
		deleted, err := s.Remove(orphans, epoch, isOrphan)
		removed = append(removed, deleted...)
		if err == nil {
			err = s.removePin(name)
		}
		if err != nil {
			return removed, err
		}
	}
	return removed, nil
}

func (s *Store) removePin(name string) error {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	return s.removePinLocked(name)
}

func (s *Store) removePinLocked(name string) error {
	entry := s.pins.entries[name]
	if entry == nil || entry.openCount > 0 {
		return nil
	}
	if err := s.home.Remove(formatPinPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("release pin: %w", err)
	}
	delete(s.pins.entries, name)
	s.home.space.storedBytes.Add(-entry.byteCount)
	return nil
}

func formatPinPath(name string) string { return pinsName + "/" + name }
