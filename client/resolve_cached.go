package client

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// ResolveCached is [Client.Resolve], but it finds a readable file without asking a server if the cache
// proves it in an epoch that was confirmed as the newest within maxAge.
func (c *Client) ResolveCached(ctx context.Context, reference string, epoch uint64, maxAge time.Duration) (File, error) {
	target, err := parseReference(reference)
	if err != nil {
		return File{}, err
	}
	if confirmedAt := c.epochs.confirmedAt.Load(); confirmedAt != nil && time.Since(*confirmedAt) < maxAge {
		if file, ok := c.findCachedFile(target, epoch); ok {
			return file, nil
		}
	}
	return c.Resolve(ctx, reference, epoch)
}

func (c *Client) findCachedFile(target target, epoch uint64) (File, bool) {
	if epoch == 0 || target.path == "" {
		resolved, ok := c.resolveLocally(target)
		return resolved.file, ok
	}
	header := &c.epochs.newest.Load().Header
	entry, _, err := manifest.Tree{Root: header.ManifestRoot, Source: c.pages}.Lookup(target.path, epoch)
	return newFile(entry), err == nil && epoch <= header.Epoch && entry.AvailabilityAt(epoch) == manifest.Readable
}
