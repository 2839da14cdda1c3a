package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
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
		Long: " It needs the admins, and cannot be undone.", Example: "  mirrormesh admin purge surveys/2026/raw/names.csv --key admin.key",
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

// draftPurge refuses content that any live path still has.
func draftPurge(state changeContext, references []string) (membership.Change, error) {
	change, ctx := membership.Change{Kind: membership.PurgeObjects}, state.command.Context()
	for _, reference := range references {
		live, err := state.archive.Resolve(ctx, reference, 0)
		if retired, ok := errors.AsType[*client.RetiredError](err); ok {
			change.IDs = append(change.IDs, retired.File.BLAKE3)
			live, err = state.archive.Resolve(ctx, "blake3:"+retired.File.BLAKE3.String(), 0)
		}
		if err == nil {
			return change, fmt.Errorf("the content of %q is live at path %q; retire that first", reference, live.Path)
		} else if !errors.Is(err, client.ErrRetired) {
			return change, err
		}
	}
	return change, nil
}
