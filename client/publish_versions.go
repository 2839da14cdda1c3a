package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

func listFilePaths(files []File) []string {
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	return paths
}

// changeVersions calls certify, which applies operations of kind to versions, until it succeeds.
// After errPlanOutdated it leaves out those that another publication has changed in the same way.
func (p *Publisher) changeVersions(ctx context.Context, kind changeset.Kind, versions []File, certify func(pending []File) error) error {
	isFirst := true
	return retryOutdatedPlan(p.Timeout, func() (err error) {
		if !isFirst {
			versions, err = retryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]File, error) { return p.client.selectPendingVersions(ctx, kind, versions) })
			if err != nil {
				return err
			}
		}
		isFirst = false
		return p.retrySave(ctx, func() error { return certify(versions) })
	})
}

// selectPendingVersions returns the versions that an operation of kind has yet to change. One that has changed otherwise is an [ErrConflict].
func (c *Client) selectPendingVersions(ctx context.Context, kind changeset.Kind, versions []File) (pending []File, _ error) {
	keys := make([]manifest.Key, len(versions))
	for index, version := range versions {
		keys[index] = version.key()
	}
	entries, err := c.lookupVersions(ctx, keys)
	if err != nil {
		return versions, err
	}
	for index, entry := range entries {
		operation := changeset.Operation{Kind: kind, Prior: versions[index].version()}
		isReplaced := operation.Prior.IsLive() && entry.SupersededEpoch != 0
		switch {
		case isPending(operation, entry):
			pending = append(pending, versions[index])
		case isReplaced, !operation.IsAppliedIn(entry) && (kind != changeset.Retire || entry.PurgedEpoch == 0):
			return nil, newChangedPathError(versions[index].Path, entry.ChangedEpoch())
		}
	}
	return pending, nil
}
