package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// importState is what an imported [File] has beyond a local one.
type importState struct {
	_                         struct{} `cbor:",toarray"`
	Location, Version, Target string
	Validators                remote.Validators
	// NeedsStat is set if only a response, and no listing, shows the size and the version.
	NeedsStat bool
	// CopyOffset is that of the file's bytes in the temporary space, if HasCopy is set.
	CopyOffset int64
	HasCopy    bool
}

func (f File) getObject() remote.Object {
	return remote.Object{Location: f.Import.Location, Size: f.Size, Version: f.Import.Version, Validators: f.Import.Validators}
}

// discardVersion leaves only the bytes of f to show that it is unchanged.
func (f *File) discardVersion() {
	state := *f.Import
	state.Version, f.Import = "", &state
}

// newImportedFile gives an object without a time that of the import, so that its versions differ in it.
func newImportedFile(name string, object remote.Object, needsStat bool) File {
	if object.Modified.IsZero() {
		object.Modified = time.Now()
	}
	state := &importState{Location: object.Location, Version: object.Version, Target: object.Target, Validators: object.Validators, NeedsStat: needsStat}
	return File{Name: name, Size: object.Size, ModifiedUnix: object.Modified.Unix(), Import: state}
}

// remoteOrigin reads the objects of a store. One without a version is never cached, and only its bytes show that it is unchanged.
type remoteOrigin struct {
	tree  *Tree
	store remote.Store
	cache hashcache.Objects
	space *temporarySpace
	// checkListing is nil for a list of URLs. It fails if the objects of the bucket have changed.
	checkListing func(context.Context) error
	// directories has the names under which the bucket has keys.
	directories spool[bool]
}

func (o Options) getRemoteOptions() remote.Options {
	return remote.Options{IsAnonymous: o.IsAnonymous, AllowsTypeMismatch: o.AllowsTypeMismatch}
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

var errInvalidName = errors.New(`must be valid UTF-8, without an empty, "." or ".." segment`)

// selectImported reports whether the filter keeps name. It fails for one that no path of the archive can end with, unless SkipSpecial is set.
func selectImported(tree *Tree, name string) (bool, error) {
	if cleaned := path.Clean("/" + name)[1:]; cleaned != "" && tree.exclude(tree.options.Filter, cleaned, false) {
		return false, nil
	}
	isValid := fs.ValidPath(name) && name != "."
	if !isValid && !tree.options.SkipSpecial {
		return false, fmt.Errorf("name %.200q %w", name, errInvalidName)
	}
	if !isValid || IsPartialName(path.Base(name)) {
		tree.Skipped = append(tree.Skipped, name)
		return false, nil
	}
	return true, nil
}

// describeFiles gives each file with NeedsStat the size and version of a response, and totals the sizes.
func (o *remoteOrigin) describeFiles(ctx context.Context) error {
	var byteCount atomic.Int64
	err := o.tree.visitFiles(ctx, func(ctx context.Context, file File) error {
		if !file.Import.NeedsStat {
			byteCount.Add(file.Size)
			return nil
		}
		object, err := o.statFile(ctx, file)
		if err != nil {
			return err
		}
		byteCount.Add(object.Size)
		return o.tree.files.set(file.Name, newImportedFile(file.Name, object, true))
	})
	o.tree.ByteCount = byteCount.Load()
	return err
}

func (o *remoteOrigin) statFile(ctx context.Context, file File) (remote.Object, error) {
	object, err := remote.Stat(ctx, o.store, file.Name, file.Import.Location)
	if err != nil {
		return object, fmt.Errorf("request %q: %w", file.Name, err)
	}
	return object, nil
}

func (*remoteOrigin) getConcurrency() int { return remote.Concurrency }

func (o *remoteOrigin) scanFile(ctx context.Context, file *File) error {
	object, cacheName := file.getObject(), file.Import.Location+"\t"+file.Import.Target
	if o.tree.options.AllowsTypeMismatch { // Without it, the download would be refused.
		cacheName += "\tmismatch"
	}
	if facts := o.cache.Lookup(cacheName, object.Size, object.Version); isUsable(facts, *file, o.tree.options) {
		useCached(file, facts, o.tree.options)
		return nil
	}
	contents, random := remote.NewReader(ctx, o.store, file.Name, object), remote.NewReader(ctx, o.store, file.Name, object)
	defer func() { _, _ = contents.Close(), random.Close() }()
	facts, err := o.scanDownload(ctx, file, contents, random)
	if contents.HasOtherVersion() || random.HasOtherVersion() {
		file.discardVersion()
	}
	if err == nil {
		o.cache.Store(cacheName, object.Size, file.Import.Version, facts)
	}
	return err
}

// scanDownload scans a temporary copy if there is space for one, since the search of a zip file reads at many offsets.
func (o *remoteOrigin) scanDownload(ctx context.Context, file *File, contents io.Reader, random io.ReaderAt) (facts hashcache.Facts, _ error) {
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

// checkUnchanged lets the bytes decide wherever the version does not prove that they are the same.
func (o *remoteOrigin) checkUnchanged(ctx context.Context) error {
	if o.checkListing != nil {
		if err := o.checkListing(ctx); err != nil {
			return err
		}
	}
	return o.tree.visitFiles(ctx, func(ctx context.Context, file File) error {
		isProven := file.Import.Version != ""
		if file.Import.NeedsStat {
			current, err := o.statFile(ctx, file)
			if err != nil {
				return err
			}
			if err := file.getObject().CheckSize(current); err != nil {
				return fmt.Errorf("%q %w", file.Name, err)
			}
			isProven = isProven && current.Version == file.Import.Version && current.Target == file.Import.Target
		}
		if isProven {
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
	return errors.Join(o.space.close(), o.directories.close())
}
