package catalog

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// ScanVersions implements lookup.Catalog.
func (l *Ledger) ScanVersions(_ context.Context, file lookup.File, afterEpoch uint64, visit func(lookup.File)) error {
	newer := l.Catchup.NewerEpoch()
	state := l.Ledger.Current()
	tree := state.Tree
	if newer != nil && state.Header.Epoch < file.AddedEpoch {
		tree = newer.Tree
	}
	return tree.Scan(file.Path, manifest.Key{Path: file.Path, AddedEpoch: afterEpoch}, func(entry manifest.Entry) bool {
		if entry.Path != file.Path {
			return false
		}
		visit(convertEntry(entry))
		return entry.AddedEpoch < file.AddedEpoch
	})
}

// ScanVersions implements lookup.Catalog.
func (c *Client) ScanVersions(ctx context.Context, file lookup.File, afterEpoch uint64, visit func(lookup.File)) error {
	for version, err := range c.client.ListVersionsUpTo(ctx, convertFile(file), afterEpoch) {
		if err != nil {
			return err
		}
		visit(convertClientFile(version))
	}
	return nil
}
