package listing

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// FindRetiredContents returns the last retired version of each of ids that has no readable one. It takes at most
// [protocol.MaxVersionsQueryIDCount] ids, and one request if the archive has none of them. That goes to one server
// with minEpoch or a later one, which could omit a version. The results are proven.
func FindRetiredContents(ctx context.Context, c *session.Client, ids []identity.Hash, minEpoch uint64) (map[identity.Hash]manifest.Entry, error) {
	search := versionSearch{client: c, answerCount: 1}
	keys, err := search.fetchKeys(ctx, protocol.VersionsQuery{IDs: ids, MinEpoch: minEpoch}, protocol.MaxLocationsPerID)
	var entries []manifest.Entry
	if len(keys) > 0 {
		entries, err = LookupVersions(ctx, c, keys)
	}
	if err != nil {
		return nil, fmt.Errorf("find retired versions with the same content: %w", err)
	}
	slices.SortFunc(entries, compareRetirements)
	retired := map[identity.Hash]manifest.Entry{}
	for _, entry := range entries {
		if entry.IsRetired() {
			retired[entry.Object.ID] = entry
		} else {
			delete(retired, entry.Object.ID)
		}
	}
	return retired, nil
}
