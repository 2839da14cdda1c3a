package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func init() { registerCommand(newDiffCommand) }

func newDiffCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "diff N M [DIRECTORY]",
		Short: "List the files that differ between two epochs",
		Long: `List the files that differ between epochs N and M, with proof that none is omitted.

Each line starts with "added", "retired" or "replaced". Epoch 0 is the empty archive.`,
		Example: `  mirrormesh diff 1200 1450
  mirrormesh diff 1200 1450 surveys --json`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			var epochs [2]uint64
			for index := range epochs {
				var err error
				if epochs[index], err = strconv.ParseUint(arguments[index], 10, 64); err != nil {
					return newUsageError("epoch %q must be a whole number", arguments[index])
				}
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				differences := archive.Diff(command.Context(), strings.Join(arguments[2:], ""), epochs[0], epochs[1])
				fields := fmt.Sprintf(`"from_epoch": %d, "to_epoch": %d`, epochs[0], epochs[1])
				return printListing(global, command.OutOrStdout(), fields, "changes", differences, func(difference client.Difference) string {
					return fmt.Sprintf("%-8s  %s", difference.Kind, difference.Path)
				})
			})
		},
	}
}
