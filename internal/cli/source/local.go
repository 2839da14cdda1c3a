package source

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
)

// localOrigin reads the files of a directory. Only the bytes prove a change that keeps the size and the modification time,
// since a new link or mode changes a fingerprint too, and some network file systems have no stable one.
type localOrigin struct {
	tree  *Tree
	cache *hashcache.Cache
}

func (localOrigin) getConcurrency() int { return runtime.GOMAXPROCS(0) }

// openListed opens file, and fails if its size or its modification time differs from the listed one.
func (o localOrigin) openListed(file File) (*os.File, fs.FileInfo, error) {
	opened, err := o.tree.root.Open(filepath.FromSlash(file.Name))
	if err != nil {
		return nil, nil, err
	}
	info, err := opened.Stat()
	if err == nil && (info.Size() != file.Size || !info.ModTime().Equal(file.GetModifiedTime())) {
		err = newChangedError(file.Name, "it has size=%d and modifiedTime=%s", info.Size(), info.ModTime().Format(time.RFC3339Nano))
	}
	if err != nil {
		return nil, nil, errors.Join(err, opened.Close())
	}
	return opened, info, nil
}

func (o localOrigin) scanFile(ctx context.Context, file *File) error {
	opened, info, err := o.openListed(*file)
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	file.Fingerprint = hashcache.ReadFingerprint(opened)
	if facts, isProven := o.cache.Lookup(file.Name, info); isUsable(facts, *file, o.tree.options) {
		if !isProven || !file.Fingerprint.IsStable { // This is many times faster than a scan.
			id, err := hashcache.HashFile(ctx, opened, file.Size)
			isProven = err == nil && id == facts.BLAKE3
		}
		if isProven {
			useCached(file, facts, o.tree.options)
			return nil
		}
	}
	_, err = o.cache.Compute(file.Name, opened, func() (hashcache.Facts, error) { return scanContents(ctx, file, opened, opened, o.tree.options) })
	return err
}

func (o localOrigin) openFile(ctx context.Context, file File) (io.ReadCloser, error) {
	opened, _, err := o.openListed(file)
	if err != nil {
		return nil, err
	}
	if err := o.compareFile(ctx, file, opened, false); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func (o localOrigin) checkUnchanged(ctx context.Context) error {
	return o.tree.visitFiles(ctx, func(ctx context.Context, file File) error {
		opened, _, err := o.openListed(file)
		if err != nil {
			return err
		}
		return errors.Join(o.compareFile(ctx, file, opened, true), opened.Close())
	})
}

// compareFile reads opened if its fingerprint differs from that of its last read or, with needsProof, is not conclusive.
// The offset of opened does not change.
func (o localOrigin) compareFile(ctx context.Context, file File, opened *os.File, needsProof bool) error {
	current := hashcache.ReadFingerprint(opened)
	matches := func(previous hashcache.Fingerprint) bool {
		return previous.Digest == current.Digest && (!needsProof || (previous.IsConclusive && current.IsConclusive))
	}
	if matches(file.Fingerprint) {
		return nil
	}
	file, _, err := o.tree.files.get(file.Name) // An earlier call may have read it since the caller listed it.
	if err != nil || matches(file.Fingerprint) {
		return err
	}
	id, err := hashcache.HashFile(ctx, opened, file.Size)
	if err = checkHash(file, id, err); err != nil || current == file.Fingerprint {
		return err
	}
	file.Fingerprint = current
	return o.tree.files.set(file.Name, file)
}

func (o localOrigin) close() error {
	o.cache.Close()
	return o.tree.root.Close()
}
