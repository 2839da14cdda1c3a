package main

import (
	"io"

	"github.com/spf13/cobra"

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

	group := &cobra.Command{Use: "admin", Short: "Change the archive's settings and admin keys, and purge retired bytes", Example: "  mirrormesh admin list"}
	group.AddCommand(rotate, newPurgeCommand(global), &cobra.Command{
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
	group.AddCommand(newSettingsCommands(global)...)
	return group
}
