package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// A batch of moves is committed at either bound.
const (
	maxMoveCount = 1024
	maxMoveBytes = 256 << 20
)

const backupPollInterval = 200 * time.Millisecond

// drainProgress lasts from the start of a disk's drain to its end. No commit adds an object to the disk meanwhile.
type drainProgress struct{ lastPass atomic.Pointer[movePass] }

// movePass moves the objects of one disk.
type movePass struct {
	store  *Store
	source *disk
	// ranked is the ranking for which the result holds.
	ranked *ranking
	// isDraining means that every object must move. Otherwise one that fits nowhere better stays.
	isDraining bool
	// onDamage takes the error of [Store.Check] for a file that cannot be copied.
	onDamage     func(content.ID, error) error
	damagedCount int64
	err          error
}

// Rebalance moves each object to the best-ranked disk with space for it, and so empties the draining disks. It verifies
// each one, and deletes the old copy once the new one is durable. The damaged files of a draining disk move as they are.
// It stops early if the ranking changes, which [DiskSet.Changed] signals. One call runs at a time.
func (s *Store) Rebalance(ctx context.Context, onDamage func(content.ID, error) error) error {
	ranked := s.Disks.ranking.Load()
	return s.Disks.visitOnline(func(source *disk) error {
		drain := source.drain.Load()
		if drain == nil && !source.acceptsWrites() { // It could delete no copy.
			return nil
		}
		pass := &movePass{store: s, source: source, ranked: ranked, isDraining: drain != nil, onDamage: onDamage}
		for prefix := range PrefixCount {
			if pass.isDraining || ranked.byPrefix[prefix][0] != source {
				pass.err = cmp.Or(pass.err, pass.movePrefix(ctx, byte(prefix)))
			}
			if ctx.Err() != nil || s.Disks.ranking.Load() != ranked {
				return ctx.Err()
			}
		}
		if drain != nil {
			pass.err = cmp.Or(pass.err, ranked.probeDisks())
			drain.lastPass.Store(pass)
		}
		return pass.err
	})
}

// movePrefix goes on past an object that fails, and returns the first error.
func (p *movePass) movePrefix(ctx context.Context, prefix byte) error {
	lock := &p.store.prefixLocks[prefix]
	lock.Lock() // Each earlier commit has renamed its objects, and each later one sees the drain.
	isEmpty := p.source.lacksPrefix[prefix].Load()
	lock.Unlock()
	if isEmpty {
		return nil
	}
	ids, firstErr := p.source.listIDs(objectsName, prefix)
	batch, batchBytes := p.store.NewBatch(), int64(0)
	for index, id := range ids {
		byteCount, err := p.stageCopy(ctx, batch, id)
		firstErr, batchBytes = cmp.Or(firstErr, err), batchBytes+byteCount
		if index == len(ids)-1 || len(batch.entries) == maxMoveCount || batchBytes >= maxMoveBytes || ctx.Err() != nil {
			firstErr, batchBytes = cmp.Or(firstErr, p.commitMoves(ctx, batch), p.store.RefreshSpace()), 0
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if p.isDraining {
		quarantined, err := p.source.listIDs(quarantineName, prefix)
		for _, id := range quarantined {
			firstErr = cmp.Or(firstErr, p.moveDamaged(ctx, quarantineName, id))
		}
		firstErr = cmp.Or(firstErr, err)
	}
	lock.Lock()
	defer lock.Unlock()
	return cmp.Or(firstErr, p.source.recount(prefix))
}

// commitMoves commits batch unless a backup is running. The batch is empty afterwards.
func (p *movePass) commitMoves(ctx context.Context, batch *Batch) error {
	unlock, err := p.store.excludeBackups(ctx)
	if err == nil {
		defer unlock()
	} else {
		for _, staged := range batch.entries {
			staged.isCancelled.Store(true)
		}
	}
	return cmp.Or(err, batch.Commit(nil))
}

// excludeBackups waits for a shared flock of the data directory. The manual's backup holds an exclusive one: it
// would miss a file that moves from a disk that it has yet to read to one that it has read.
func (s *Store) excludeBackups(ctx context.Context) (unlock func(), _ error) {
	lock := flock.New(s.home.directory, flock.SetFlag(os.O_RDONLY))
	_, err := lock.TryRLockContext(ctx, backupPollInterval)
	if err != nil && (ctx.Err() != nil || durable.ClassifyReadError(err) == durable.ReadPostponed) {
		return nil, err
	}
	return func() { _ = lock.Close() }, nil // After any other error, a backup cannot lock the directory either.
}

// listTargets returns the disks that rank above the source.
func (p *movePass) listTargets(id content.ID) []*disk {
	ranked := p.store.Disks.rank(id[0])
	return ranked[:max(0, slices.Index(ranked, p.source))]
}

// stageCopy adds the object to batch if it is to move, and returns its size.
func (p *movePass) stageCopy(ctx context.Context, batch *Batch, id content.ID) (byteCount int64, _ error) {
	name := formatPath(objectsName, id)
	info, err := p.source.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, p.source.CheckMounted()
	} else if err != nil || !info.Mode().IsRegular() { // A link stays in the data directory.
		return 0, err
	}
	staged := stagedObject{object: content.Object{ID: id, Size: info.Size()}, source: p.source}
	tryReserve := func() (err error) {
		staged.disk, err = reserveOnFirst(p.listTargets(id), staged.object)
		return err
	}
	if p.isDraining {
		err = p.store.reserve(Footprint(info.Size()), tryReserve)
	} else if tryReserve() != nil {
		return 0, nil
	}
	if err != nil {
		return 0, fmt.Errorf("move object %s: %w", id, err)
	}
	p.store.ShrinkCache()
	file, err := p.source.Open(name)
	if err == nil {
		defer func() { _ = file.Close() }() // Read-only.
		err = batch.stage(staged, io.TeeReader(io.NewSectionReader(file, 0, info.Size()), contextWriter{ctx}), nil)
	} else {
		p.store.release(staged)
	}
	if err == nil {
		return info.Size(), nil
	}
	// The fault may be that of either disk.
	if _, _, checkErr := p.store.checkCopy(id, contextWriter{ctx}, p.source); IsLost(checkErr) {
		err = cmp.Or(p.source.CheckMounted(), p.onDamage(id, checkErr))
		if _, isUnmovable := p.store.unmovable.Load(id); isUnmovable && err == nil && p.isDraining {
			err = p.moveDamaged(ctx, objectsName, id)
		}
	}
	return 0, err
}
