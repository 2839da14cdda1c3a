package holdings

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// ErrNotHeld is wrapped by the error of [Service.ProveChunk] when the object is absent or damaged.
var ErrNotHeld = errors.New("object is not held")

// damageChecker opens objects for readers and auditors, and hashes each one whose read has failed.
type damageChecker struct {
	*environment
	inventory *inventoryKeeper
	links     *linkGuard
	losses    *lossTracker

	proofChecks                singleflight.Group
	damageTrigger, treeTrigger trigger
	// locker guards suspects.
	locker
	suspects map[content.ID]bool
}

// Open opens a stored object, whether or not it is claimed. The reader verifies nothing. The
// error wraps [objectstore.ErrNotFound] if the object is absent, or is an adopted file that must not be served.
func (d *damageChecker) Open(object content.Object) (*objectstore.Reader, error) {
	reader, err := d.store.Open(object)
	if objectstore.IsLost(err) && d.inventory.hasFlags(d.getShard(object.ID), isClaimed) {
		// Any reader can name an unknown ID, which must not take the slot of a real report.
		if _, isKnown, _ := d.config.Ledger.LookupID(object.ID); isKnown {
			d.ReportDamage(object.ID)
		}
	}
	if err == nil && d.links.mayHaveLinks() && !reader.IsOwnCopy() {
		if err := d.links.checkAdopted(object.ID, reader); err != nil {
			_ = reader.Close() // Read-only.
			return nil, err
		}
	}
	return reader, err
}

// OpenDamaged opens the quarantined copy of object, whose intact groups may exist nowhere else.
func (d *damageChecker) OpenDamaged(object content.Object) (*objectstore.DamagedCopy, error) {
	return d.store.OpenDamaged(object)
}

// ProveChunk returns a verified proof of one chunk, read from disk. It rebuilds a damaged tree
// first, which reads the whole object. If the error wraps [ErrNotHeld], [Service.Inventory] has
// already stopped covering the object. Any other error, such as an unmounted disk or a lack of
// descriptors, says nothing about the object, and the caller must not sign an answer.
func (d *damageChecker) ProveChunk(object content.Object, index int64) (content.ChunkProof, error) {
	proof, err := d.readProof(object, index)
	if err == nil || errors.Is(err, content.ErrOutOfRange) {
		return proof, err
	}
	// Every auditor repeats an open challenge, and they share one read of what may be a large file.
	_, err, _ = d.proofChecks.Do(object.ID.String(), func() (any, error) { return nil, d.checkObject(object.ID, io.Discard) })
	if objectstore.IsLost(err) {
		if isPresent, hasErr := d.store.Has(object); !isPresent && hasErr == nil {
			return content.ChunkProof{}, fmt.Errorf("%w: %w", ErrNotHeld, err)
		}
	} else if err != nil {
		return content.ChunkProof{}, err
	}
	return d.readProof(object, index)
}

func (d *damageChecker) readProof(object content.Object, index int64) (content.ChunkProof, error) {
	reader, err := d.store.Open(object)
	if err != nil {
		return content.ChunkProof{}, err
	}
	defer func() { _ = reader.Close() }() // Read-only.
	return content.ProveChunk(reader, reader.Tree(), object.ID, object.Size, index)
}

// ReportDamage queues a check of an object that failed a read or a verification. It never blocks,
// and a false report costs one read of the object.
func (d *damageChecker) ReportDamage(id content.ID) {
	d.withLock(func() {
		if len(d.suspects) < maxSuspectCount {
			d.suspects[id] = true
		}
	})
	d.damageTrigger.fire()
}

func (d *damageChecker) checkSuspects(ctx context.Context) error {
	var suspects map[content.ID]bool
	d.withLock(func() { suspects, d.suspects = d.suspects, map[content.ID]bool{} })
	for id := range suspects {
		if d.lacksTree(id) {
			d.treeTrigger.fire()
		}
		err := d.checkObject(id, writerFunc(func(int) error { return ctx.Err() }))
		if err != nil && !objectstore.IsLost(err) {
			return err
		}
	}
	return nil
}

// writerFunc is an [io.Writer] that uses only the length of each write.
type writerFunc func(byteCount int) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(len(data)) }

// checkObject hashes the stored file of id. If [objectstore.IsLost] is true of its error, the
// loss has been recorded.
func (d *damageChecker) checkObject(id content.ID, observer io.Writer) error {
	_, checkErr := d.store.Check(id, observer)
	if objectstore.IsLost(checkErr) {
		if err := d.losses.recordLoss(id, checkErr); err != nil {
			return err
		}
	}
	return checkErr
}
