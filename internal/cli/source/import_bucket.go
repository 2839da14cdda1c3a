package source

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
)

// OpenBucket lists the objects under address, which is s3://BUCKET/PREFIX, or the one object that it names.
func OpenBucket(ctx context.Context, address string, options Options) (*Tree, error) {
	bucket, err := remote.OpenBucket(ctx, address, options.getRemoteOptions())
	if err != nil {
		return nil, err
	}
	return openImport(address, bucket, options, func(tree *Tree, origin *remoteOrigin) error {
		listing, err := bucket.List(ctx, origin.addObject)
		if errors.Is(err, errInvalidName) {
			return fmt.Errorf("%w; pass --skip-special to leave it out", err)
		} else if err != nil {
			return err
		}
		tree.IsSingleFile = listing.IsSingleObject
		origin.checkListing = func(ctx context.Context) error { return origin.compareListing(ctx, bucket, true) }
		if listing.PageCount > 1 { // If two listings are equal, the bucket had that state between them.
			if err := origin.compareListing(ctx, bucket, false); err != nil {
				return err
			}
		}
		if err := origin.describeFiles(ctx); err != nil {
			return err
		}
		return origin.removeMarkers()
	})
}

// addObject does not trust a listed size of 0, which is that of the manifest of a segmented object or of a link on some stores.
func (o *remoteOrigin) addObject(name string, object remote.Object) error {
	for directory := path.Dir(name); directory != "." && directory != "/"; directory = path.Dir(directory) {
		_, isKnown, err := o.directories.get(directory)
		if isKnown {
			break
		}
		if err := errors.Join(err, o.directories.set(directory, true)); err != nil {
			return err
		}
	}
	if isSelected, err := selectImported(o.tree, name); !isSelected {
		return err
	}
	o.tree.FileCount++
	return o.tree.files.set(name, newImportedFile(name, object, object.Size == 0))
}

// removeMarkers leaves out each empty object that has keys below it.
func (o *remoteOrigin) removeMarkers() error {
	for file, err := range o.tree.ListFiles() {
		var isMarker bool
		if err == nil && file.Size == 0 {
			_, isMarker, err = o.directories.get(file.Name)
		}
		if isMarker {
			o.tree.FileCount, err = o.tree.FileCount-1, o.tree.files.delete(file.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareListing compares a new listing of bucket with the files of the tree.
func (o *remoteOrigin) compareListing(ctx context.Context, bucket *remote.Bucket, allowsAdditions bool) error {
	var foundCount int64
	_, err := bucket.List(ctx, func(name string, current remote.Object) error {
		file, isListed, err := o.tree.files.get(name)
		if err != nil {
			return err
		}
		if !isListed {
			selection := &Tree{options: o.tree.options} // The selection records names in its tree.
			if isSelected, _ := selectImported(selection, name); isSelected && !allowsAdditions {
				return fmt.Errorf("the bucket %w: %.200q was added during the listing", remote.ErrChanged, name)
			}
			return nil
		}
		foundCount++
		switch {
		case file.Import.NeedsStat && current.Size == 0: // A response decides.
		case current.Size != file.Size || current.Validators != file.Import.Validators:
			return fmt.Errorf("%q %w: it has size=%d and ETag=%.200q, expected size=%d and ETag=%.200q", name, remote.ErrChanged, current.Size, current.Validators.ETag, file.Size, file.Import.Validators.ETag)
		case current.Version != file.Import.Version:
			file.discardVersion()
			return o.tree.files.set(name, file)
		}
		return nil
	})
	if err == nil && foundCount != o.tree.FileCount {
		return fmt.Errorf("the bucket %w: it has %d of the %d objects", remote.ErrChanged, foundCount, o.tree.FileCount)
	}
	return err
}
