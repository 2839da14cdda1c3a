package main

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

func newRecoverMergeCommand(global *globalOptions) *cobra.Command {
	var keyFile string
	var options client.MergeOptions
	command := &cobra.Command{
		Use: "merge", Short: "Publish again the changes that a recovery has lost", Args: cobra.NoArgs,
		Long: `Publish again the changes of files that this running server had confirmed, and a recovery has lost.

A lost replacement, deletion or retirement could end a version that a later publish has confirmed, and a lost addition
could mix two versions of a directory that the archive has changed. The command lists those, and changes nothing until
--overwrite or --keep names each. A lost file whose path the archive has changed or keeps is saved under recovered/.
Content that either history has retired stays retired.

Files are read from any server that has kept them, and appear in one epoch. Afterwards each server deletes its abandoned
ledger, unless that has further changes: run the command there too. Review --dry-run first,
since former voters can forge a lost history.`,
		Example: "  mirrormesh recover merge --config /etc/mirrormesh/config.toml --key publisher.key --dry-run\n" +
			"  mirrormesh recover merge --config /etc/mirrormesh/config.toml --key publisher.key --overwrite / --keep survey/2026",
	}
	command.Flags().StringVar(&keyFile, "key", "", "sign with the publisher key in `FILE`, which must have no prefixes")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the changes only")
	command.Flags().BoolVar(&options.SkipMissing, "skip-missing", false, "leave out the files of which no server has an intact copy")
	command.Flags().BoolVar(&options.IgnoreLaterHistories, "ignore-later-histories", false, "merge although another server reports a lost retirement, or does not answer")
	command.Flags().StringArrayVar(&options.Overwrite, "overwrite", nil, "repeat the undecided lost changes in the file or directory `PATH`; may be repeated")
	command.Flags().StringArrayVar(&options.Keep, "keep", nil, "keep the archive's versions in the file or directory `PATH`; may be repeated, and the longest match applies")
	_ = command.MarkFlagRequired("key") // It fails only for an unknown flag.
	return attachLocalServer(command, func(command *cobra.Command, server *localServer, _ []string) error {
		key, err := client.LoadKey(keyFile)
		if err != nil {
			return err
		}
		options.FetchPlan = func(ctx context.Context, choices, plan any) error {
			return server.send(ctx, http.MethodPost, node.ControlRecoverMergeRoute, textfile.EncodeJSON(choices), plan)
		}
		options.FindLocalCopy = func(id client.Hash) string {
			return objectstore.FormatObjectPath(server.config.DataDirectory, id, server.config.Storage.Disks...)
		}
		server.supplyArchiveFile(global)
		return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
			result, err := archive.NewPublisher(key).MergeAbandonedHistories(command.Context(), options)
			if err != nil && result.HistoryCount == 0 {
				return err
			}
			return errors.Join(err, global.printResult(command, result, func(output io.Writer) { printMerge(output, result, options.DryRun, err == nil) }))
		})
	})
}

func printMerge(output io.Writer, result client.MergeResult, isDryRun, isComplete bool) {
	for _, epoch := range result.LastEpochs {
		printLine(output, "Lost history up to epoch %d", epoch)
	}
	for index, paths := range [][]string{result.Retired, result.Deleted, result.Saved, result.Missing} {
		for _, path := range paths {
			printLine(output, "%-9s  %s", []string{"retired", "deleted", "saved", "missing"}[index], escapeText(path))
		}
	}
	for _, change := range result.Undecided {
		printLine(output, "undecided  %s: the lost history %s it", escapeText(change.Path), change.Change)
	}
	for _, path := range result.LeftRetired {
		printLine(output, "not saved  %s: another history has retired its content", escapeText(path))
	}
	for _, conflict := range result.Conflicts {
		if conflict.SavedAs == "" {
			printLine(output, "conflict   %s: the archive keeps its version, which the lost history deleted or retired", escapeText(conflict.Path))
		} else {
			printLine(output, "conflict   %s: the archive keeps its own state; the lost version is %s", escapeText(conflict.Path), escapeText(conflict.SavedAs))
		}
	}
	if len(result.OtherChanges) > 0 {
		printLine(output, "The lost history also differs as follows. Repeat those changes if they should hold:")
	}
	for _, line := range result.OtherChanges {
		printLine(output, "  %s", escapeText(line))
	}
	for _, line := range result.Unreadable {
		printLine(output, "Warning: %s", escapeText(line))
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
