package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// maxConcurrentLookupPartCount bounds the concurrent queries of one call of lookupVersions.
const maxConcurrentLookupPartCount = 8

// lookupVersions returns the result of [manifest.Tree.Lookup] for each key, in the newest verified epoch.
func (c *Client) lookupVersions(ctx context.Context, keys []manifest.Key) ([]manifest.Entry, error) {
	header, err := c.updateCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	indexesByEpoch := map[uint64][]int{}
	for index, key := range keys {
		epoch := min(key.AddedEpoch, header.Epoch)
		indexesByEpoch[epoch] = append(indexesByEpoch[epoch], index)
	}
	entries := make([]manifest.Entry, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookupPartCount)
	for epoch, indexes := range indexesByEpoch {
		for part := range slices.Chunk(indexes, protocol.MaxQueryPathCount) {
			group.Go(func() error {
				paths := make([]string, len(part))
				for position, index := range part {
					paths[position] = keys[index].Path
				}
				proof, err := c.lookupPaths(ctx, header, paths, epoch)
				for position, entry := range proof.entries {
					entries[part[position]] = entry
				}
				return err
			})
		}
	}
	return entries, group.Wait()
}
