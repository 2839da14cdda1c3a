package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func init() { registerCommand(newAdminCommand) }

func newAdminCommand(global *globalOptions) *cobra.Command {
	var threshold int
	rotate := attachDraftFlow(global, &cobra.Command{
		Use: "rotate PUBLIC_KEY...", Short: "Replace the admin keys and their threshold", Args: cobra.MinimumNArgs(1),
		Long:    " It needs the threshold of the current admins and of the new ones.",
		Example: "  mirrormesh admin rotate $KEY_A $KEY_B $KEY_C --threshold 2 --key admin.key --output rotation.json",
	}, func(_ changeContext, arguments []string) (membership.Change, error) {
		keys, err := parsePublicKeys(arguments...)
		return membership.Change{Kind: membership.SetAdmins, Keys: keys, Threshold: threshold}, err
	})
	rotate.Flags().IntVar(&threshold, "threshold", 0, "the `COUNT` of these keys that must sign a decision")
	cobra.CheckErr(rotate.MarkFlagRequired("threshold"))

	group := &cobra.Command{Use: "admin", Short: "List and rotate the admin keys, and purge retired bytes", Example: "  mirrormesh admin list"}
	group.AddCommand(rotate, attachDraftFlow(global, &cobra.Command{
		Use: "purge REFERENCE...", Short: "Delete the bytes of retired files before the retention period ends", Args: cobra.MinimumNArgs(1),
		Long: " A path includes its earlier versions. It needs the admins, and cannot be undone.", Example: "  mirrormesh admin purge surveys/2026/raw/names.csv --key admin.key",
	}, draftPurge), &cobra.Command{
		Use: "list", Short: "List the admin keys", Example: "  mirrormesh admin list", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return global.runWithMembership(command, func(state changeContext) error {
				members := state.members
				return global.printResult(command, map[string]any{"admins": members.Admins, "threshold": members.AdminThreshold}, func(output io.Writer) {
					printLine(output, "%d of these keys must sign:", members.AdminThreshold)
					for _, key := range members.Admins {
						printLine(output, "%s", key)
					}
				})
			})
		},
	})
	return group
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
