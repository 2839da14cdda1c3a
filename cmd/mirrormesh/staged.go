package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
)

func init() { registerCommand(newStagedCommand) }

func newStagedCommand(global *globalOptions) *cobra.Command {
	group := &cobra.Command{
		Use: "staged", Short: "List and discard the unfinished work of large commands", Example: "  mirrormesh staged list --key publisher.key",
		Long: `A large publish or retire certifies its batches in a stage, which no reader sees, and commits them in one epoch.
Repeating an interrupted command resumes its stage. The archive discards a stage after 30 days without a batch.`,
	}
	group.AddCommand(newStagedListCommand(global), newStagedDiscardCommand(global))
	return group
}

func newStagedListCommand(global *globalOptions) *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use: "list --key FILE", Short: "List a publisher's stages", Example: "  mirrormesh staged list --key publisher.key", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := client.LoadKey(keyFile)
			if err != nil {
				return err
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				stages, err := archive.NewPublisher(key).ListStages(command.Context())
				if err != nil {
					return err
				}
				return printStages(command, global, "Stages", stages)
			})
		},
	}
	command.Flags().StringVar(&keyFile, "key", "", "the publisher's private key `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return command
}

func newStagedDiscardCommand(global *globalOptions) *cobra.Command {
	var flags publisherFlags
	var isAll bool
	command := &cobra.Command{
		Use: "discard (NAME | --all) --key FILE", Short: "Discard a stage without changing any file", Args: cobra.MaximumNArgs(1),
		Example: "  mirrormesh staged discard 'publish surveys/2026/' --key publisher.key",
		RunE: func(command *cobra.Command, arguments []string) error {
			if isAll != (len(arguments) == 0) {
				return newUsageError("pass either a NAME that `mirrormesh staged list` prints, or --all")
			}
			return flags.runWithPublisher(command, global, func(_ *client.Client, publisher *client.Publisher) error {
				stages, err := session.RetryUnavailable(command.Context(), publisher.Timeout, publisher.ListStages)
				if err != nil {
					return err
				}
				if !isAll {
					if stages = slices.DeleteFunc(stages, func(stage client.Stage) bool { return stage.Name != unescapePath(arguments[0]) }); len(stages) == 0 {
						return fmt.Errorf("stage %q: %w; `mirrormesh staged list` prints the names", arguments[0], client.ErrNotFound)
					}
				}
				if flags.dryRun {
					return printStages(command, global, "Stages to discard", stages)
				}
				for _, stage := range stages {
					if err := publisher.DiscardStage(command.Context(), stage); err != nil {
						return err
					}
				}
				return printStages(command, global, "Discarded stages", stages)
			})
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&isAll, "all", false, "discard every stage of the key")
	return command
}

func printStages(command *cobra.Command, global *globalOptions, title string, stages []client.Stage) error {
	return global.printResult(command, map[string]any{"stages": stages}, func(output io.Writer) {
		printLine(output, "%s: %d", title, len(stages))
		for _, stage := range stages {
			printLine(output, "  %s\t%d operations\t%s\texpires %s",
				escapeText(stage.Name), stage.OperationCount, formatBytes(int64(stage.ByteCount)), stage.ExpiryTime.Format(time.DateOnly))
		}
	})
}
