package source

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

// maxResidentCount is the number of values that a [spool] keeps in memory. Tests lower it.
var maxResidentCount = 1 << 14

// spool is an ordered map that moves to a temporary database once it is large, so that its memory
// is bounded. Only the exported fields of V last. The zero value is empty. It is safe for concurrent use.
type spool[V any] struct {
	mutex     sync.RWMutex
	resident  map[string]V
	database  *pebble.DB
	directory string
}

// spoolDecoding accepts names that are not UTF-8, which a later check refuses with a better message.
var spoolDecoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // The options are valid.

func (s *spool[V]) get(key string) (value V, ok bool, _ error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.database == nil {
		value, ok = s.resident[key]
		return value, ok, nil
	}
	data, closer, err := s.database.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return value, false, nil
	} else if err != nil {
		return value, false, err
	}
	err = errors.Join(spoolDecoding.Unmarshal(data, &value), closer.Close())
	return value, err == nil, err
}

func (s *spool[V]) set(key string, value V) error {
	s.mutex.Lock()
	if s.database != nil { // It takes concurrent writes.
		s.mutex.Unlock()
		return s.store(key, value)
	}
	defer s.mutex.Unlock()
	if s.resident == nil {
		s.resident = map[string]V{}
	}
	if s.resident[key] = value; len(s.resident) > maxResidentCount {
		return s.spill()
	}
	return nil
}

func (s *spool[V]) store(key string, value V) error {
	data, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return s.database.Set([]byte(key), data, pebble.NoSync)
}

// spoolLogger ends the process on a failed write in the background, which Pebble would retry for ever.
type spoolLogger struct{ pebble.Logger }

func (spoolLogger) Infof(string, ...any) {}

func (s *spool[V]) spill() (err error) {
	if s.directory, err = os.MkdirTemp("", "mirrormesh-source-"); err != nil {
		return fmt.Errorf("store the list of files in TMPDIR: %w", err)
	}
	onError := func(err error) {
		_ = os.RemoveAll(s.directory)
		pebble.DefaultLogger.Fatalf("store the list of files in TMPDIR: %v", err)
	}
	s.database, err = pebble.Open(s.directory, &pebble.Options{
		DisableWAL: true, Logger: spoolLogger{pebble.DefaultLogger}, EventListener: &pebble.EventListener{BackgroundError: onError},
		CacheSize: 12 << 20, L0StopWritesThreshold: 64,
	})
	for key, value := range s.resident {
		if err == nil {
			err = s.store(key, value)
		}
	}
	s.resident = nil
	return err
}

func (s *spool[V]) delete(key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.database != nil {
		return s.database.Delete([]byte(key), pebble.NoSync)
	}
	delete(s.resident, key)
	return nil
}

// listValues yields the values that s had at the start, in byte order of their keys. An error is last.
func (s *spool[V]) listValues() iter.Seq2[V, error] {
	return func(yield func(V, error) bool) {
		s.mutex.RLock()
		database, resident := s.database, maps.Clone(s.resident)
		s.mutex.RUnlock()
		if database != nil {
			scanDatabase(database, yield)
			return
		}
		for _, key := range slices.Sorted(maps.Keys(resident)) {
			if !yield(resident[key], nil) {
				return
			}
		}
	}
}

func scanDatabase[V any](database *pebble.DB, yield func(V, error) bool) {
	var zero V
	iterator, err := database.NewIter(nil)
	if err != nil {
		yield(zero, err)
		return
	}
	defer func() { _ = iterator.Close() }() // It returns the error of Error.
	for more := iterator.First(); more && err == nil; more = iterator.Next() {
		var value V
		if err = spoolDecoding.Unmarshal(iterator.Value(), &value); err == nil && !yield(value, nil) {
			return
		}
	}
	if err := cmp.Or(err, iterator.Error()); err != nil {
		yield(zero, err)
	}
}

// close deletes the database. No other call may be running, or follow.
func (s *spool[V]) close() (err error) {
	if s.database != nil {
		err = s.database.Close()
	}
	s.database = nil
	return errors.Join(err, os.RemoveAll(s.directory))
}
