package listing

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// FindDuplicates implements client.Client.FindDuplicates.
func FindDuplicates(ctx context.Context, c *session.Client, files []model.File, excludedDirectory string) ([]model.File, error) {
	isListed, listedCounts := map[manifest.Key]bool{}, map[identity.Hash]int{}
	var ids []identity.Hash
	for _, file := range files {
		isListed[GetKey(file)] = true
		if file.Size > 0 {
			if listedCounts[file.BLAKE3]++; listedCounts[file.BLAKE3] == 1 {
				ids = append(ids, file.BLAKE3)
			}
		}
	}
	// An answer includes files, so its limit is above their number. Powers of two keep the queries few.
	idsByLimit := map[int][]identity.Hash{}
	for _, id := range ids {
		limit := min(1<<bits.Len(uint(listedCounts[id]+protocol.MaxLocationsPerID-1)), protocol.MaxScannedVersionCount)
		idsByLimit[limit] = append(idsByLimit[limit], id)
	}
	var duplicates []model.File
	duplicateCounts := map[identity.Hash]int{}
	search := newVersionSearch(c)
	for _, limit := range slices.Sorted(maps.Keys(idsByLimit)) {
		for part := range slices.Chunk(idsByLimit[limit], protocol.MaxLocationCount/limit) {
			query := protocol.VersionsQuery{IDs: part, MinEpoch: c.Epoch().Number, ExcludedPrefix: manifest.FormatPrefix(strings.TrimSuffix(excludedDirectory, "/"))}
			entries, err := search.fetchVersions(ctx, query, limit)
			if err != nil {
				return nil, fmt.Errorf("find other versions with the same content: %w", err)
			}
			for _, entry := range entries {
				if id := entry.Object.ID; listedCounts[id] > 0 && duplicateCounts[id] < protocol.MaxLocationsPerID && !entry.IsRetired() && !isListed[entry.Key()] {
					isListed[entry.Key()] = true
					duplicateCounts[id]++
					duplicates = append(duplicates, NewFile(entry))
				}
			}
		}
	}
	for _, file := range files {
		if count := listedCounts[file.BLAKE3]; count >= protocol.MaxScannedVersionCount && duplicateCounts[file.BLAKE3] == 0 {
			entries, err := LookupVersions(ctx, c, []manifest.Key{GetKey(file)})
			if err == nil && !entries[0].IsRetired() {
				err = fmt.Errorf("%d of the files have the bytes of %q, and a server searches only %d readable ones", count, file.Path, protocol.MaxScannedVersionCount)
			}
			if err != nil {
				return duplicates, err
			}
			delete(listedCounts, file.BLAKE3)
		}
	}
	return duplicates, nil
}

// maxConcurrentLookupPartCount bounds the concurrent queries of one call of LookupVersions.
const maxConcurrentLookupPartCount = 8

// LookupVersions returns the result of [manifest.Tree.Lookup] for each key, in the newest verified epoch.
func LookupVersions(ctx context.Context, c *session.Client, keys []manifest.Key) ([]manifest.Entry, error) {
	header, err := c.UpdateCheckpoint(ctx)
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
				proof, err := c.LookupPaths(ctx, header, paths, epoch)
				for position, entry := range proof.Entries {
					entries[part[position]] = entry
				}
				return err
			})
		}
	}
	return entries, group.Wait()
}
