package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// importState is what an imported [File] has beyond a local one.
type importState struct {
	_                         struct{} `cbor:",toarray"`
	Location, Version, Target string
	// CopyOffset is that of the file's bytes in the temporary space, if HasCopy is set.
	CopyOffset int64
	HasCopy    bool
}

func (f File) getObject() remote.Object {
	return remote.Object{Location: f.Import.Location, Size: f.Size, Version: f.Import.Version}
}

func newImportedFile(name string, object remote.Object) File {
	return File{Name: name, Size: object.Size, ModifiedUnix: object.Modified.Unix(), Import: &importState{Location: object.Location, Version: object.Version, Target: object.Target}}
}

// remoteOrigin reads the objects of a store. One without a version is never cached, and only its bytes show that it is unchanged.
type remoteOrigin struct {
	tree  *Tree
	store remote.Store
	cache hashcache.Objects
	space *temporarySpace
	// checkVersions fails if an object is gone, or has another size or version.
	checkVersions func(context.Context) error
}

// openImport returns the tree that populate fills with the objects of store. Its errors start with label.
func openImport(label string, store remote.Store, options Options, populate func(*Tree, *remoteOrigin) error) (*Tree, error) {
	tree := &Tree{options: options}
	origin := &remoteOrigin{tree: tree, store: store, cache: hashcache.OpenObjects(options.CacheDirectory), space: newTemporarySpace(options.TemporaryBytes)}
	tree.origin = origin
	if err := populate(tree, origin); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", label, err), tree.Close())
	}
	return tree, nil
}

// selectImported reports whether the filter keeps name. It fails for one that no path of the archive can end with.
func selectImported(tree *Tree, name string) (bool, error) {
	if cleaned := path.Clean("/" + name)[1:]; cleaned != "" && tree.exclude(tree.options.Filter, cleaned, false) {
		return false, nil
	}
	if !fs.ValidPath(name) || name == "." {
		return false, fmt.Errorf(`name %.200q must be valid UTF-8, without an empty, "." or ".." segment`, name)
	}
	if IsPartialName(path.Base(name)) {
		tree.Skipped = append(tree.Skipped, name)
		return false, nil
	}
	return true, nil
}

// OpenBucket lists the objects under address, which is s3://BUCKET/PREFIX, or the one object that it names.
func OpenBucket(ctx context.Context, address string, options Options) (*Tree, error) {
	bucket, err := remote.OpenBucket(ctx, address, options.IsAnonymous)
	if err != nil {
		return nil, err
	}
	return openImport(address, bucket, options, func(tree *Tree, origin *remoteOrigin) (err error) {
		origin.checkVersions = func(ctx context.Context) error { return checkListing(ctx, tree, bucket) }
		tree.IsSingleFile, err = bucket.List(ctx, func(name string, object remote.Object) error {
			if isSelected, err := selectImported(tree, name); !isSelected {
				return err
			}
			tree.FileCount, tree.ByteCount = tree.FileCount+1, tree.ByteCount+object.Size
			return tree.files.set(name, newImportedFile(name, object))
		})
		return err
	})
}

// checkListing compares a new listing of bucket with the files of tree.
func checkListing(ctx context.Context, tree *Tree, bucket *remote.Bucket) error {
	var foundCount int64
	_, err := bucket.List(ctx, func(name string, current remote.Object) error {
		file, isListed, err := tree.files.get(name)
		if !isListed {
			return err
		}
		foundCount++
		return checkSameObject(file, current)
	})
	if err == nil && foundCount != tree.FileCount {
		return fmt.Errorf("the bucket %w: it has %d of the %d objects", remote.ErrChanged, foundCount, tree.FileCount)
	}
	return err
}

func checkSameObject(file File, current remote.Object) error {
	if err := file.getObject().CheckSame(current); err != nil {
		return fmt.Errorf("%q %w", file.Name, err)
	}
	return nil
}

func (*remoteOrigin) getConcurrency() int { return remote.Concurrency }

func (o *remoteOrigin) scanFile(ctx context.Context, file *File) error {
	object, cacheName := file.getObject(), file.Import.Location+"\t"+file.Import.Target
	if facts := o.cache.Lookup(cacheName, object.Size, object.Version); isUsable(facts, *file, o.tree.options) {
		useCached(file, facts, o.tree.options)
		return nil
	}
	contents := remote.NewReader(ctx, o.store, file.Name, object)
	defer func() { _ = contents.Close() }()
	facts, err := o.scanDownload(ctx, file, contents)
	if err == nil {
		o.cache.Store(cacheName, object.Size, object.Version, facts)
	}
	return err
}

// scanDownload scans a temporary copy if there is space for one, since the search of a zip file reads at many offsets.
func (o *remoteOrigin) scanDownload(ctx context.Context, file *File, contents io.Reader) (facts hashcache.Facts, _ error) {
	options, state := o.tree.options, *file.Import
	scanCopy := func(copied *io.SectionReader) (err error) {
		facts, err = scanContents(ctx, file, copied, copied, Options{}) // The download has reported the progress.
		return err
	}
	var err error
	if state.CopyOffset, state.HasCopy = o.space.reserveKept(file.Size, o.tree.ByteCount); state.HasCopy {
		file.Import = &state
		if err = o.space.writeKept(state.CopyOffset, reportingReader{contents, options}); err == nil {
			err = scanCopy(o.space.openKept(state.CopyOffset, file.Size))
		}
	} else if file.Size >= blockBytes && file.Size <= o.space.halfBytes {
		err = o.space.useTransient(ctx, file.Size, reportingReader{contents, options}, scanCopy)
	} else {
		random := remote.NewReader(ctx, o.store, file.Name, file.getObject())
		defer func() { _ = random.Close() }()
		facts, err = scanContents(ctx, file, contents, random, options)
	}
	return facts, err
}

func (o *remoteOrigin) openFile(ctx context.Context, file File) (io.ReadCloser, error) {
	if file.Import.HasCopy {
		return sectionCloser{o.space.openKept(file.Import.CopyOffset, file.Size)}, nil
	}
	return remote.NewReader(ctx, o.store, file.Name, file.getObject()), nil
}

// sectionCloser is [io.NopCloser] that can still seek.
type sectionCloser struct{ *io.SectionReader }

func (sectionCloser) Close() error { return nil }

func (o *remoteOrigin) checkUnchanged(ctx context.Context) error {
	if err := o.checkVersions(ctx); err != nil {
		return err
	}
	return o.tree.visitFiles(ctx, func(ctx context.Context, file File) error {
		if file.Import.Version != "" {
			return nil
		}
		return checkDownload(ctx, o.store, file)
	})
}

// checkDownload compares the bytes of file with its hash.
func checkDownload(ctx context.Context, store remote.Store, file File) error {
	contents := remote.NewReader(ctx, store, file.Name, file.getObject())
	id, err := content.BuildTree(discardedTree{}, contents, file.Size)
	return errors.Join(checkHash(file, id, err), contents.Close())
}

func (o *remoteOrigin) close() error {
	o.cache.Close()
	return o.space.close()
}
