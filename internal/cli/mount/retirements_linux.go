package mount

import (
	"context"
	"errors"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// retirementWatcher removes retired files from the kernel's cache, which would otherwise serve their pages without asking.
type retirementWatcher struct {
	*fileSystem
	invalidate func(nodeID uint64)
}

// watchRetirements handles each version that is retired after checkedEpoch, until ctx ends.
func (w retirementWatcher) watchRetirements(ctx context.Context, checkedEpoch uint64) {
	for hasFailed := false; wakeup.Sleep(ctx, w.config.PollInterval) == nil; {
		w.config.Archive.DiscoverServers()
		newest, err := w.config.Archive.FindNewestEpoch(ctx)
		if err == nil && newest.Number > checkedEpoch {
			if err = w.checkEpochs(ctx, checkedEpoch, newest.Number); err == nil {
				checkedEpoch = newest.Number
			}
		}
		if err != nil && !hasFailed && ctx.Err() == nil {
			w.config.Logger.Warn("cannot check for retired files; repeating until it succeeds", "checked_epoch", checkedEpoch, "error", err)
		}
		hasFailed = err != nil
	}
}

// checkEpochs handles the retirements after fromEpoch. If a recovery has skipped that, every read has to check its file again.
func (w retirementWatcher) checkEpochs(ctx context.Context, fromEpoch, toEpoch uint64) error {
	prefix := strings.TrimPrefix(w.config.Directory+"/", "/")
	visit := func(file client.File) {
		if nodeID := w.nodes.markRetired(strings.TrimPrefix(file.Path, prefix), file); nodeID != 0 {
			w.invalidate(nodeID)
		}
	}
	err := visitRetiredFiles(ctx, w.config.Archive, w.config.Directory, fromEpoch, toEpoch, visit)
	if !errors.Is(err, client.ErrSkippedEpoch) {
		return err
	}
	for _, nodeID := range w.nodes.listFileIDs() {
		w.invalidate(nodeID)
	}
	// An empty file has no read, so it needs the scan. The genesis is the only epoch that every history has.
	return visitRetiredVersions(ctx, w.config.Archive, w.config.Directory, 0, toEpoch, visit)
}

func visitRetiredFiles(ctx context.Context, archive *client.Client, directory string, fromEpoch, toEpoch uint64, visit func(client.File)) error {
	for difference, err := range archive.Diff(ctx, directory, fromEpoch, toEpoch) {
		if err != nil {
			return err
		}
		if difference.Before != nil && difference.Before.RetiredEpoch != 0 {
			visit(*difference.Before)
		}
	}
	return visitRetiredVersions(ctx, archive, directory, fromEpoch, toEpoch, visit)
}

func visitRetiredVersions(ctx context.Context, archive *client.Client, directory string, fromEpoch, toEpoch uint64, visit func(client.File)) error {
	for file, err := range archive.ListRetiredVersions(ctx, directory, fromEpoch, toEpoch) {
		if err != nil {
			return err
		}
		visit(file)
	}
	return nil
}
