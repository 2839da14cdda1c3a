package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// database wraps Pebble so that no use of it, even after a failure or a close, panics or exits.
type database struct {
	pebble     *pebble.DB
	options    *pebble.Options
	cache      *blockCache
	directory  string
	fileSystem *failStopFS
	failure    *failure
	sequence   writeSequence
	// stages belongs to the stored head, or during a commit to the one before.
	stages atomic.Pointer[stageNumbers]
	filter atomic.Pointer[keyFilter]

	mutex     sync.Mutex
	isClosed  bool
	users     sync.WaitGroup
	closeOnce sync.Once
}

// classifyReadError wraps ErrCorrupt if bytes were read and are invalid, and ErrUnreadable if the
// system refused a file. A lack of resources, a full or read-only disk and a lock are neither.
func classifyReadError(err error) error {
	if errors.Is(err, ErrClosed) || NeedsRecovery(err) || durable.IsDiskFull(err) || errors.Is(err, syscall.EROFS) ||
		strings.Contains(err.Error(), "lock held by current process") {
		return err
	}
	switch durable.ClassifyReadError(err) {
	case durable.ReadDamaged:
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case durable.ReadRefused:
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	default:
		return err
	}
}

// use runs operation unless the database is closed or has failed. Calls may nest.
func (d *database) use(operation func() error) error {
	d.mutex.Lock()
	if d.isClosed {
		d.mutex.Unlock()
		return ErrClosed
	}
	d.users.Add(1)
	d.mutex.Unlock()
	defer d.users.Done()
	if err := d.failure.get(); err != nil {
		return err
	}
	err := operation()
	if failure := d.failure.get(); failure != nil {
		return failure
	}
	return err
}

func (d *database) close() (err error) {
	d.closeOnce.Do(func() {
		d.mutex.Lock()
		d.isClosed = true
		d.mutex.Unlock()
		d.fileSystem.waitsForSpace.Store(false)
		d.users.Wait()
		if closeErr := d.pebble.Close(); d.failure.get() == nil {
			err = closeErr
		}
		d.cache.close()
		d.dropFilter()
	})
	return err
}

// checkRead fails the database if err, an error of Pebble, shows that it is damaged or unreadable.
func (d *database) checkRead(err error) error {
	if err == nil {
		return nil
	}
	err = classifyReadError(err)
	if NeedsRecovery(err) {
		return d.failure.set(err)
	}
	return err
}

func (d *database) reportCorruption(format string, arguments ...any) error {
	return d.failure.set(fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, arguments...)))
}

// get passes the value of key to parse, which must not keep it, and reports whether there is one.
// An error of parse is corruption.
func (d *database) get(key []byte, parse func(value []byte) error) (found bool, err error) {
	err = d.use(func() error {
		value, closer, err := d.pebble.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		}
		if err != nil {
			return d.checkRead(err)
		}
		found, err = true, parse(value)
		// If it cannot read a value from a blob file, Get returns an empty one, and Close the error.
		if closeErr := closer.Close(); closeErr != nil {
			return d.checkRead(closeErr)
		}
		if err != nil {
			return d.reportCorruption("key %x: %w", key, err)
		}
		return nil
	})
	return found && err == nil, err
}

// hashPosition is the index of a hash, after its first 8 bytes, which nearly always decide a comparison.
type hashPosition struct {
	prefix uint64
	index  int
}

// sortHashes returns the indexes below count in ascending order of getHash.
func sortHashes(count int, getHash func(index int) *signing.Hash) []hashPosition {
	order := make([]hashPosition, count)
	for index := range order {
		order[index] = hashPosition{binary.BigEndian.Uint64(getHash(index)[:]), index}
	}
	slices.SortFunc(order, func(left, right hashPosition) int {
		if left.prefix != right.prefix {
			return cmp.Compare(left.prefix, right.prefix)
		}
		return bytes.Compare(getHash(left.index)[:], getHash(right.index)[:])
	})
	return order
}

// hashReader reads the keys with one prefix. In ascending order it loads each filter and index block once.
type hashReader struct {
	database *database
	iterator *pebble.Iterator
	key      []byte
	// filter is nil unless it has the keys of the prefix.
	filter *keyFilter
}

// get is [database.get] for the key of hash.
func (r *hashReader) get(hash signing.Hash, parse func(value []byte) error) (found bool, _ error) {
	if !r.filter.mayContain(hash) {
		return false, nil
	}
	copy(r.key[len(r.key)-len(hash):], hash[:])
	if !r.iterator.SeekPrefixGE(r.key) {
		return false, r.database.checkRead(r.iterator.Error())
	}
	value, err := r.iterator.ValueAndErr()
	if err == nil {
		err = parse(value)
	}
	return err == nil, r.database.checkRead(err)
}

// readHashes passes read a reader for about keyCount keys with prefix.
func (d *database) readHashes(prefix string, keyCount int, read func(*hashReader) error) error {
	if keyCount == 0 {
		return nil
	}
	return d.use(func() error {
		// A filter of the last level is larger than a block, so it pays only when many keys share it.
		iterator, err := d.pebble.NewIter(&pebble.IterOptions{UseL6Filters: keyCount >= 256})
		if err != nil {
			return d.checkRead(err)
		}
		reader := &hashReader{database: d, iterator: iterator, key: makeHashKey(prefix, signing.Hash{})}
		if prefix == objectPrefix || prefix == sha256Prefix {
			reader.filter = d.filter.Load() // It follows the iterator, so it has every key of that.
		}
		err = read(reader)
		return cmp.Or(err, d.checkRead(iterator.Close()))
	})
}

// getAll is get for the key prefix+hash of each of hashes, in key order; parse receives the index of the hash.
func (d *database) getAll(prefix string, hashes []signing.Hash, parse func(index int, value []byte) error) error {
	return d.readHashes(prefix, len(hashes), func(reader *hashReader) error {
		for _, next := range sortHashes(len(hashes), func(index int) *signing.Hash { return &hashes[index] }) {
			if _, err := reader.get(hashes[next.index], func(value []byte) error { return parse(next.index, value) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func getDecoded[T any](d *database, key []byte) (decoded T, found bool, err error) {
	found, err = d.get(key, func(value []byte) (err error) { decoded, err = signing.Decode[T](value); return err })
	return decoded, found, err
}

// visitor receives a key and a value that it must not keep, and reports whether the scan
// continues. Its error is corruption.
type visitor func(key, value []byte) (bool, error)

// scan visits the keys from start up to end, which is excluded, in ascending order.
func (d *database) scan(start, end []byte, visit visitor) error {
	return d.iterate(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

func (d *database) scanBackward(start, end []byte, visit visitor) error {
	return d.iterate(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (d *database) iterate(start, end []byte, begin, advance func(*pebble.Iterator) bool, visit visitor) error {
	return d.use(func() error {
		iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return d.checkRead(err)
		}
		for more := begin(iterator); more; more = more && advance(iterator) {
			value, err := iterator.ValueAndErr()
			if err == nil {
				more, err = visit(iterator.Key(), value)
			}
			if err != nil {
				return errors.Join(d.checkRead(fmt.Errorf("key %x: %w", iterator.Key(), err)), iterator.Close())
			}
		}
		return d.checkRead(iterator.Close())
	})
}

// findKeyFromEnd returns the first of the last keyCount keys from start up to end, or nil if there
// are fewer. It reads no value.
func (d *database) findKeyFromEnd(start, end []byte, keyCount int) (key []byte, err error) {
	err = d.use(func() error {
		iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
		if err != nil {
			return d.checkRead(err)
		}
		more := iterator.Last()
		for ; more && keyCount > 1; keyCount-- {
			more = iterator.Prev()
		}
		if more {
			key = bytes.Clone(iterator.Key())
		}
		return d.checkRead(iterator.Close())
	})
	return key, err
}

// keyWriter receives keys and values, and copies them.
type keyWriter interface {
	set(key, value []byte)
	delete(key []byte)
}

// batch is a set of writes that take effect together.
type batch struct{ pebble *pebble.Batch }

// Pebble's Set and Delete fail only on an indexed batch, which this is not.
func (b batch) set(key, value []byte)         { _ = b.pebble.Set(key, value, nil) }
func (b batch) delete(key []byte)             { _ = b.pebble.Delete(key, nil) }
func (b batch) deleteRange(start, end []byte) { _ = b.pebble.DeleteRange(start, end, nil) }

// write applies atomically what fill adds to a batch. With [pebble.Sync] the batch, and every
// earlier one, is durable when it returns nil.
func (d *database) write(durability *pebble.WriteOptions, fill func(batch) error) error {
	return d.writeSized(durability, 0, fill)
}

// writeSized is write for a batch of about byteCount bytes, which would be copied each time that it grew.
func (d *database) writeSized(durability *pebble.WriteOptions, byteCount int, fill func(batch) error) error {
	return d.use(func() error {
		if d.options.ReadOnly {
			return d.probeFreeSpace()
		}
		writes := d.pebble.NewBatchWithSize(byteCount)
		err := fill(batch{writes})
		if writes.Len() > memtableBytes/4 {
			d.cache.expand()
		}
		if err == nil {
			err = d.sequence.commit(batch{writes}, func() error { return writes.Commit(durability) })
		}
		return errors.Join(err, writes.Close())
	})
}
