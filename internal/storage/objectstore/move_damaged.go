package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

var errDifferentDamage = errors.New("another disk has a copy with other damage, so both must stay until it is repaired")

// moveDamaged returns nil once a disk that takes writes has each readable block of the source's file of this kind.
// Those blocks may be the last intact ones in the archive.
func (p *movePass) moveDamaged(ctx context.Context, kind string, id content.ID) error {
	info, err := p.source.Lstat(formatPath(kind, id))
	if errors.Is(err, fs.ErrNotExist) {
		return p.source.CheckMounted()
	} else if err != nil || !info.Mode().IsRegular() { // A link stays in the data directory.
		return err
	}
	object, free := content.Object{ID: id, Size: info.Size()}, []*disk(nil)
	for _, target := range p.listTargets(id) {
		if !target.acceptsWrites() {
			continue
		}
		if _, _, checkErr := p.store.checkCopy(id, contextWriter{ctx}, target); checkErr == nil {
			return nil
		}
		if _, statErr := target.Lstat(formatPath(quarantineName, id)); errors.Is(statErr, fs.ErrNotExist) {
			free = append(free, target)
		} else if err = p.compareDamaged(ctx, kind, id, target); err == nil {
			p.damagedCount++
			return nil
		}
	}
	if len(free) > 0 || err == nil {
		err = p.copyDamaged(ctx, kind, object, free)
	}
	if err != nil {
		return fmt.Errorf("move damaged object %s: %w", id, err)
	}
	p.damagedCount++
	return nil
}

// visitReadable passes each readable block of the source's file to visit, and reports whether that was all of them.
func (p *movePass) visitReadable(ctx context.Context, name string, visit func(block []byte, offset int64) (int, error)) (isComplete bool, _ error) {
	file, err := p.source.Open(name)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }() // Read-only.
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	buffer := make([]byte, content.GroupSize)
	isComplete = true
	// A read that fails is repeated in single blocks.
	for offset, length := int64(0), int64(len(buffer)); offset < info.Size(); {
		block := buffer[:min(length, info.Size()-offset)]
		byteCount, err := file.ReadAt(block, offset)
		switch {
		case byteCount == len(block):
			_, err = visit(block, offset)
			offset, length = offset+int64(len(block)), int64(len(buffer))
		case !errors.Is(p.source.classifyReadError(cmp.Or(err, io.ErrUnexpectedEOF)), ErrDamaged):
		case length > blockSize:
			length, err = blockSize, nil
		default:
			offset, isComplete, err = offset+blockSize, false, nil
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
	}
	return isComplete, nil
}

// compareDamaged returns nil if the quarantined copy on target is durable, and has each readable block of the source's.
func (p *movePass) compareDamaged(ctx context.Context, kind string, id content.ID, target *disk) error {
	name := formatPath(quarantineName, id)
	copied, err := target.Open(name)
	if err != nil {
		return err
	}
	defer func() { _ = copied.Close() }() // Read-only.
	buffer := make([]byte, content.GroupSize)
	if _, err := p.visitReadable(ctx, formatPath(kind, id), func(block []byte, offset int64) (int, error) {
		if byteCount, _ := copied.ReadAt(buffer[:len(block)], offset); !bytes.Equal(buffer[:byteCount], block) {
			return 0, errDifferentDamage
		}
		return len(block), nil
	}); err != nil {
		return err
	}
	writes := target.NewWriter()
	defer writes.Close()
	return writes.Sync([]string{name}, name)
}

// copyDamaged copies the file and its tree into the quarantine of one of targets. Unreadable blocks become zeros,
// and the original then stays, since a later read may succeed.
func (p *movePass) copyDamaged(ctx context.Context, kind string, object content.Object, targets []*disk) error {
	var target *disk
	if err := p.store.reserve(Footprint(object.Size), func() (err error) { target, err = reserveOnFirst(targets, object); return err }); err != nil {
		return err
	}
	defer target.space.reservedBytes.Add(-Footprint(object.Size))
	p.store.ShrinkCache()
	unlock, err := p.store.excludeBackups(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if HasStoredTree(object.Size) {
		_, _ = p.copyReadable(ctx, treesName, treesName, object.ID, target) // Other holders supply a tree that is missing.
	}
	isComplete, err := p.copyReadable(ctx, kind, quarantineName, object.ID, target)
	if err != nil || !isComplete {
		return markFull(err)
	}
	p.store.prefixLocks[object.ID[0]].Lock()
	defer p.store.prefixLocks[object.ID[0]].Unlock()
	p.store.Disks.moveCounts[object.ID[0]].Add(1)
	_, _ = p.source.unlink(kind, object.ID), p.source.unlink(treesName, object.ID) // A copy that remains only takes space.
	return nil
}

// copyReadable durably copies the source's file of id to target.
func (p *movePass) copyReadable(ctx context.Context, kind, targetKind string, id content.ID, target *disk) (isComplete bool, _ error) {
	name, temporaryPath, targetName := formatPath(kind, id), newTemporaryPath(), formatPath(targetKind, id)
	defer func() { _ = target.Remove(temporaryPath) }() // Absent after the rename.
	writes := target.NewWriter()
	defer writes.Close()
	var size int64
	err := fillFile(writes, writes.Create, temporaryPath, func(file backend.File) (err error) {
		isComplete, err = p.visitReadable(ctx, name, func(block []byte, offset int64) (int, error) {
			size = offset + int64(len(block))
			return file.WriteAt(block, offset)
		})
		return err
	})
	if err == nil {
		err = writes.Sync(nil)
	}
	if err != nil {
		return false, err
	}
	p.store.prefixLocks[id[0]].Lock()
	if _, err = p.source.Lstat(name); err == nil && !target.acceptsWrites() { // A copy must not undo a deletion or a drain.
		err = fmt.Errorf("%w, because disk %s takes no writes", ErrCancelled, target.directory)
	}
	if err == nil {
		err = target.replace(id, temporaryPath, targetName, size)
	}
	p.store.prefixLocks[id[0]].Unlock()
	if err != nil {
		return false, err
	}
	return isComplete, writes.Sync([]string{targetName})
}
