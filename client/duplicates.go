package client

import (
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// FindDuplicates returns the readable versions, other than files, that have the content of one of
// files: up to 8 for each content. It omits the live paths under excludedDirectory, unless that is "".
// Each result is proven, but nothing proves that the list is complete. If so many readable files have
// one content that a server may not have reached the others, it returns its results and an error.
func (c *Client) FindDuplicates(ctx context.Context, files []File, excludedDirectory string) ([]File, error) {
	isListed, listedCounts := map[manifest.Key]bool{}, map[Hash]int{}
	var ids []Hash
	for _, file := range files {
		isListed[file.key()] = true
		if file.Size > 0 {
			if listedCounts[file.BLAKE3]++; listedCounts[file.BLAKE3] == 1 {
				ids = append(ids, file.BLAKE3)
			}
		}
	}
	// An answer includes files, so its limit is above their number. Powers of two keep the queries few.
	idsByLimit := map[int][]Hash{}
	for _, id := range ids {
		limit := min(1<<bits.Len(uint(listedCounts[id]+protocol.MaxLocationsPerID-1)), protocol.MaxScannedVersionCount)
		idsByLimit[limit] = append(idsByLimit[limit], id)
	}
	var duplicates []File
	duplicateCounts := map[Hash]int{}
	search := c.newVersionSearch()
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
					duplicates = append(duplicates, newFile(entry))
				}
			}
		}
	}
	for _, file := range files {
		if count := listedCounts[file.BLAKE3]; count >= protocol.MaxScannedVersionCount && duplicateCounts[file.BLAKE3] == 0 {
			entries, err := c.lookupVersions(ctx, []manifest.Key{file.key()})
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
