package catalog

import (
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// NewLedgerTagFinder finds tags in a server's own ledger.
func NewLedgerTagFinder(l *Ledger) lookup.TagFinder {
	return func(ctx context.Context, path, name string) (uint64, error) {
		confirmedEpoch, isConfirmed, err := l.ConfirmEpoch(ctx, 0) // A tag names a past epoch, so one that the ledger has needs no later one.
		if err != nil {
			return 0, err
		}
		state := l.Ledger.Current()
		isConfirmed = isConfirmed && state.Header.Epoch >= confirmedEpoch
		tag, _, err := changeset.FindStoredTag(state.Table, path, name)
		if err != nil || tag.Epoch != 0 {
			return tag.Epoch, err
		}
		err = fmt.Errorf("tag=%q of path=%q: %w", name, path, lookup.ErrNotFound)
		if !isConfirmed {
			err = lookup.ConvertUnconfirmedNotFound(err, lookup.LatestEpoch, state.Header.Epoch)
		}
		return 0, err
	}
}

// NewClientTagFinder finds tags with proofs from the servers.
func NewClientTagFinder(archive *client.Client) lookup.TagFinder {
	return func(ctx context.Context, path, name string) (uint64, error) {
		snapshot, err := archive.OpenSnapshot(ctx, client.SnapshotOptions{Directory: path, Tag: name})
		if err != nil {
			return 0, translateError(err)
		}
		return snapshot.Epoch().Number, nil
	}
}
