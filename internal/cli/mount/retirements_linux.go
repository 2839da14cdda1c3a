package mount

import (
	"context"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// watchRetirements calls invalidate, until ctx ends, with each version that is retired after checkedEpoch, and its name in the mount.
// The kernel would otherwise serve its cached pages without asking.
func watchRetirements(ctx context.Context, config Config, checkedEpoch uint64, invalidate func(name string, retired client.File)) {
	prefix := strings.TrimPrefix(config.Directory+"/", "/")
	visit := func(file client.File) { invalidate(strings.TrimPrefix(file.Path, prefix), file) }
	for wakeup.Sleep(ctx, config.PollInterval) == nil {
		config.Archive.DiscoverServers()
		// After an error, the next poll repeats these epochs.
		newest, err := config.Archive.FindNewestEpoch(ctx)
		if err == nil && newest.Number > checkedEpoch && visitRetiredFiles(ctx, config.Archive, config.Directory, checkedEpoch, newest.Number, visit) == nil {
			checkedEpoch = newest.Number
		}
	}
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
	for file, err := range archive.ListRetiredVersions(ctx, directory, fromEpoch, toEpoch) {
		if err != nil {
			return err
		}
		visit(file)
	}
	return nil
}
