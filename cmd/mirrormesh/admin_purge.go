package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func newPurgeCommand(global *globalOptions) *cobra.Command {
	return attachDraftFlow(global, &cobra.Command{
		Use: "purge REFERENCE...", Short: "Delete the bytes of retired files before the retention period ends", Args: cobra.MinimumNArgs(1),
		Long: " A path includes its earlier versions. It needs the admins, and cannot be undone.", Example: "  mirrormesh admin purge surveys/2026/raw/names.csv --key admin.key",
	}, draftPurge)
}

// draftPurge refuses a reference whose content any live path still has. A path includes its earlier
// versions, except those with live content.
func draftPurge(state changeContext, references []string) (membership.Change, error) {
	change, ctx := membership.Change{Kind: membership.PurgeObjects}, state.command.Context()
	isListed := map[client.Hash]bool{}
	for _, reference := range references {
		versions, err := listRetiredVersions(ctx, state.archive, reference)
		if err != nil {
			return change, err
		}
		for index, version := range versions {
			live, err := state.archive.Resolve(ctx, "blake3:"+version.BLAKE3.String(), 0)
			switch {
			case err == nil && index == 0:
				return change, newLiveContentError(reference, live)
			case err == nil:
				printLine(state.command.ErrOrStderr(), "kept the version of %q from epoch %d: its content is live at path %q", reference, version.AddedEpoch, live.Path)
			case !errors.Is(err, client.ErrRetired):
				return change, err
			case !isListed[version.BLAKE3]:
				isListed[version.BLAKE3], change.IDs = true, append(change.IDs, version.BLAKE3)
			}
		}
	}
	return change, nil
}

func newLiveContentError(reference string, live client.File) error {
	return fmt.Errorf("the content of %q is live at path %q; retire that first, or name a replaced version as blake3:HEX", reference, live.Path)
}

// listRetiredVersions returns every version of a retired path, newest first, or one version of a retired hash.
func listRetiredVersions(ctx context.Context, archive *client.Client, reference string) (versions []client.File, err error) {
	for epoch := uint64(0); ; {
		file, err := archive.Resolve(ctx, reference, epoch)
		retired, isRetired := errors.AsType[*client.RetiredError](err)
		switch {
		case isRetired:
			file = retired.File
		case epoch != 0 && errors.Is(err, client.ErrNotFound):
			return versions, nil
		case err != nil:
			return nil, err
		case epoch == 0:
			return nil, newLiveContentError(reference, file)
		}
		if epoch != 0 && file.AddedEpoch > epoch { // A hash ignores the epoch.
			return versions, nil
		}
		versions, epoch = append(versions, file), file.AddedEpoch-1
		if epoch == 0 {
			return versions, nil
		}
	}
}
