package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func init() { registerCommand(newRetireCommand) }

func newRetireCommand(global *globalOptions) *cobra.Command {
	var flags publisherFlags
	var options client.RetireOptions
	var reason string
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "retire PATH --key FILE --reason TEXT",
		Short: "Retire a file or a tree",
		Long: `Retire a file or a tree. Each server stops serving it as soon as it has the new epoch.
The manifest keeps the entry with the reason, and mirrors keep the bytes for the archive's
retention period. On a terminal, the command shows what it affects and asks before it signs.`,
		Example: `  mirrormesh retire surveys/2026/raw -r --key publisher.key --reason "Contains personal data" --dry-run`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithPublisher(command, global, func(archive *client.Client, publisher *client.Publisher) error {
				files, err := publisher.PlanRetirement(command.Context(), unescapePath(arguments[0]), options)
				if err != nil {
					return err
				}
				if !global.json {
					printRetirementPreview(command.OutOrStdout(), files)
				}
				if !flags.dryRun && len(files) > 0 {
					if err := confirmOnTerminal(command, isConfirmed || global.json); err != nil {
						return err
					}
					if _, err := publisher.Retire(command.Context(), files, reason); err != nil {
						return err
					}
				}
				epoch := archive.Epoch().Number
				result := map[string]any{"epoch": epoch, "dry_run": flags.dryRun, "file_count": len(files), "files": append([]client.File{}, files...)}
				return global.printResult(command, result, func(output io.Writer) {
					if !flags.dryRun {
						printLine(output, "Retired as of epoch %d", epoch)
					}
				})
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&reason, "reason", "", "the `TEXT` that readers see")
	command.Flags().BoolVarP(&options.Recursive, "recursive", "r", false, "retire every file under PATH")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	return command
}

func printRetirementPreview(output io.Writer, files []client.File) {
	var byteCount int64
	for _, file := range files {
		byteCount += file.Size
	}
	printLine(output, "Files to retire: %d (%s)", len(files), formatBytes(byteCount))
	printSample(output, files, func(file client.File) string { return escapeText(file.Path) })
}
