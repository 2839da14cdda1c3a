package lookup

import (
	"context"
	"fmt"
)

// View is the version from which one request for a directory is answered, with its freshness.
type View struct {
	// Epoch is the selected one. The answer also reflects every retirement up to NewestEpoch.
	Epoch, NewestEpoch uint64
	// IsPinned is set if the request has named Epoch. IsConfirmed is set if a freshness certificate covers NewestEpoch.
	IsPinned, IsConfirmed bool
}

// OpenView selects epoch, which may be LatestEpoch. Unless the result IsConfirmed, the response must be marked, also for a past epoch.
func OpenView(ctx context.Context, catalog Catalog, epoch uint64) (View, error) {
	newestEpoch, isConfirmed, err := catalog.ConfirmEpoch(ctx, epoch)
	if err != nil {
		return View{}, err
	}
	return View{Epoch: newestEpoch, NewestEpoch: newestEpoch, IsConfirmed: isConfirmed}.SelectEpoch(ctx, catalog, epoch)
}

// SelectEpoch returns v pinned to epoch, or v itself for LatestEpoch. It looks for an epoch that the catalog lacks.
func (v View) SelectEpoch(ctx context.Context, catalog Catalog, epoch uint64) (View, error) {
	if epoch == LatestEpoch {
		return v, nil
	}
	if v.Epoch, v.IsPinned = epoch, true; epoch <= v.NewestEpoch {
		return v, nil
	}
	newestEpoch, err := catalog.RefreshEpoch(ctx) // Its command may not have waited.
	if v.NewestEpoch = max(v.NewestEpoch, newestEpoch); err == nil && epoch > v.NewestEpoch {
		err = v.ConvertMiss(fmt.Errorf("epoch=%d: %w: the newest is %d", epoch, ErrNotFound, v.NewestEpoch))
	}
	return v, err
}

// ConvertMiss returns err, or "unavailable for now" for a miss that an unknown later epoch could undo.
func (v View) ConvertMiss(err error) error {
	switch {
	case v.IsConfirmed:
		return err
	case v.IsPinned:
		return ConvertUnconfirmedNotFound(err, v.Epoch, v.NewestEpoch)
	}
	return ConvertUnconfirmedNotFound(err, LatestEpoch, v.NewestEpoch)
}

// NewListQuery selects the children of directory in v.
func (v View) NewListQuery(directory string) ListQuery {
	query := ListQuery{Directory: directory, Epoch: v.Epoch}
	if v.IsConfirmed {
		query.MinManifestEpoch = v.NewestEpoch
	}
	return query
}
