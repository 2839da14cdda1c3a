package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

func newRecoverMergeCommand(global *globalOptions) *cobra.Command {
	var keyFile string
	var options client.MergeOptions
	command := &cobra.Command{
		Use: "merge", Short: "Publish again the changes that a recovery has lost", Args: cobra.NoArgs,
		Long: `Publish again the changes of files that this running server had confirmed, and a recovery has lost.

A path that the archive has not changed since gets its last lost state. Otherwise the lost file is saved under
recovered/. Files are read from any server that has kept them. Afterwards each server deletes its abandoned
ledger, unless that has later changes: run the command there too. Review the result of --dry-run first, since
former voters can forge a lost history.`,
		Example: "  mirrormesh recover merge --config /etc/mirrormesh/config.toml --key publisher.key --dry-run",
	}
	command.Flags().StringVar(&keyFile, "key", "", "sign with the publisher key in `FILE`, which must have no prefixes")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the changes only")
	command.Flags().BoolVar(&options.SkipMissing, "skip-missing", false, "give up, for good, the files that no reachable server stores")
	_ = command.MarkFlagRequired("key") // It fails only for an unknown flag.
	return attachLocalServer(command, func(command *cobra.Command, server *localServer, _ []string) error {
		key, err := client.LoadKey(keyFile)
		if err != nil {
			return err
		}
		options.FetchPlan = func(ctx context.Context, plan any) error {
			return server.call(ctx, http.MethodGet, node.ControlMergeRoute, plan)
		}
		options.FindLocalCopy = func(id client.Hash) string { return objectstore.FormatObjectPath(server.config.DataDirectory, id) }
		if global.archiveFile == "" && os.Getenv(archiveVariable) == "" {
			global.archiveFile = server.config.ArchiveFile
		}
		return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
			result, err := archive.NewPublisher(key).MergeAbandonedHistories(command.Context(), options)
			if err != nil && len(result.Missing) == 0 {
				return err
			}
			return errors.Join(err, global.printResult(command, result, func(output io.Writer) { printMerge(output, result, options.DryRun, err == nil) }))
		})
	})
}

func printMerge(output io.Writer, result client.MergeResult, isDryRun, isComplete bool) {
	for index, paths := range [][]string{result.Retired, result.Deleted, result.Saved, result.Missing} {
		for _, path := range paths {
			printLine(output, "%-8s  %s", []string{"retired", "deleted", "saved", "missing"}[index], escapeText(path))
		}
	}
	for _, conflict := range result.Conflicts {
		if conflict.SavedAs == "" {
			printLine(output, "conflict  %s: the lost history deleted or retired it, and the archive has changed it since; it stays", escapeText(conflict.Path))
		} else {
			printLine(output, "conflict  %s: the archive has changed it since; the lost version is %s", escapeText(conflict.Path), escapeText(conflict.SavedAs))
		}
	}
	if len(result.OtherChanges) > 0 {
		printLine(output, "The lost history also differs as follows. Repeat those changes if they should hold:")
	}
	for _, line := range result.OtherChanges {
		printLine(output, "  %s", escapeText(line))
	}
	switch {
	case !isComplete:
	case result.HistoryCount == 0:
		printLine(output, "This server has no lost changes to merge.")
	case isDryRun:
		printLine(output, "Nothing was changed.")
	default:
		printLine(output, "Merged: %d saved, %d deleted, %d retired, %d in conflict", len(result.Saved), len(result.Deleted), len(result.Retired), len(result.Conflicts))
	}
}
