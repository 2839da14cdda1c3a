package client

import (
	"context"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
)

// Diff returns the paths under directory whose content differs between two epochs, in byte order,
// with proof that none is omitted. Here epoch 0 is the empty archive. It downloads only the
// manifest pages that changed after the earlier epoch. An error ends the sequence.
func (c *Client) Diff(ctx context.Context, directory string, fromEpoch, toEpoch uint64) iter.Seq2[Difference, error] {
	return listing.Diff(ctx, c.session, directory, fromEpoch, toEpoch)
}

// ListRetiredVersions returns the versions under directory that a decision retired after fromEpoch and up to
// toEpoch, except those that [Client.Diff] gives as Before of a retired path. An error ends the sequence.
func (c *Client) ListRetiredVersions(ctx context.Context, directory string, fromEpoch, toEpoch uint64) iter.Seq2[File, error] {
	return listing.ListRetiredVersions(ctx, c.session, directory, fromEpoch, toEpoch)
}

// FindDuplicates returns the readable versions, other than files, that have the content of one of
// files: up to 8 for each content. It omits the live paths under excludedDirectory, unless that is "".
// Each result is proven, but nothing proves that the list is complete. If so many readable files have
// one content that a server may not have reached the others, it returns its results and an error.
func (c *Client) FindDuplicates(ctx context.Context, files []File, excludedDirectory string) ([]File, error) {
	return listing.FindDuplicates(ctx, c.session, files, excludedDirectory)
}

// List returns the proven, complete contents of directory in one epoch, in the byte order of their
// names. "" is the root. A directory without a file is a [*RetiredError] if a path in it is retired, and otherwise
// [ErrNotFound]. It is [ErrUnconfirmed] if a later epoch may have a file. An error ends the sequence.
func (c *Client) List(ctx context.Context, directory string, options ListOptions) iter.Seq2[Child, error] {
	return listing.List(ctx, c.session, directory, options)
}

// Walk returns every file under directory in one epoch, in the byte order of their paths, with
// proof that none is omitted. Epoch 0 selects the newest. "" is the root. A directory without a
// file fails as in [Client.List]. An error ends the sequence.
func (c *Client) Walk(ctx context.Context, directory string, epoch uint64) iter.Seq2[File, error] {
	return listing.Walk(ctx, c.session, directory, epoch)
}

// HasRetiredFiles reports whether any file under directory had been retired, deleted or replaced by epoch.
// It tells a directory that was retired or deleted from one that never existed. Epoch 0 selects the newest.
func (c *Client) HasRetiredFiles(ctx context.Context, directory string, epoch uint64) (isFound bool, err error) {
	return listing.HasRetiredFiles(ctx, c.session, directory, epoch)
}

// ListVersionsUpTo returns the versions of last.Path that were added after afterEpoch, oldest first and
// retired ones included. They end with last, a file that c has returned. An error ends the sequence.
func (c *Client) ListVersionsUpTo(ctx context.Context, last File, afterEpoch uint64) iter.Seq2[File, error] {
	return listing.ListVersionsUpTo(ctx, c.session, last, afterEpoch)
}

// MayHaveRestorableVersions reports whether the archive was created in format 1. It contacts no server.
func (c *Client) MayHaveRestorableVersions() bool {
	return listing.MayHaveRestorableVersions(c.session)
}

// ListTags returns the tags of directory in the newest epoch, in byte order of their names, with proof that none is omitted.
func (c *Client) ListTags(ctx context.Context, directory string) ([]Tag, error) {
	return listing.ListTags(ctx, c.session, directory)
}

// Versions returns every version that path has ever had, oldest first, with proof that none is
// omitted. With recursive it continues with the paths under it, in byte order; "" is the root.
// Versions and states are those of the epoch that is the newest when the sequence starts.
// The sequence is empty for a path that a confirmed newest epoch does not know. An error ends it.
func (c *Client) Versions(ctx context.Context, path string, recursive bool) iter.Seq2[Version, error] {
	return listing.Versions(ctx, c.session, path, recursive)
}

// HasVersion reports, with proof, whether an epoch up to epoch had a file at path or under it.
// The client must have verified epoch.
func (c *Client) HasVersion(ctx context.Context, path string, epoch uint64) (isFound bool, _ error) {
	return listing.HasVersion(ctx, c.session, path, epoch)
}

// LocateContents returns, for each of files, the version that its hash resolves to: a readable one
// if there is one, and otherwise one that was retired last. Each result is proven, but that choice is not.
func (c *Client) LocateContents(ctx context.Context, files []File) ([]File, error) {
	return listing.LocateContents(ctx, c.session, files)
}
