package main

import (
	"context"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
)

func init() { registerCommand(newRestoreVersionsCommand) }

func newRestoreVersionsCommand(global *globalOptions) *cobra.Command {
	var flags publisherFlags
	command := &cobra.Command{
		Use:   "restore-versions [PATH] --key FILE",
		Short: "Make the versions that were replaced before admin upgrade readable again",
		Long: `Make the versions that were replaced before 'mirrormesh admin upgrade' readable again, at PATH
and under it. It leaves out a version whose path was retired later, and names each one whose bytes
no reachable server has. The exit code is then 5 if a server gave no answer. Repeating the command is harmless.`,
		Example: "  mirrormesh restore-versions --key publisher.key --dry-run",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithPublisher(command, global, func(archive *client.Client, publisher *client.Publisher) error {
				files, err := session.RetryUnavailable(command.Context(), publisher.Timeout, func(ctx context.Context) ([]client.File, error) {
					return listRestorableVersions(ctx, archive, unescapePath(strings.Join(arguments, "")))
				})
				var missing []client.File
				if err == nil && !flags.dryRun {
					missing, err = publisher.RestoreVersions(command.Context(), files)
				}
				if _, isPartial := errors.AsType[*client.UnansweredError](err); err != nil && !isPartial {
					return err
				}
				epoch := archive.Epoch().Number
				result := map[string]any{"epoch": epoch, "dry_run": flags.dryRun, "files": files, "missing": append([]client.File{}, missing...)}
				return errors.Join(err, global.printResult(command, result, func(output io.Writer) {
					printVersionSample(output, "Versions to restore", files)
					if len(missing) > 0 {
						printVersionSample(output, "Versions that no reachable holder stores", missing)
					}
					if !flags.dryRun {
						printLine(output, "Restored %d as of epoch %d", len(files)-len(missing), epoch)
					}
				}))
			})
		},
	}
	flags.register(command)
	return command
}

func listRestorableVersions(ctx context.Context, archive *client.Client, path string) ([]client.File, error) {
	members, err := archive.FetchMembership(ctx)
	if err != nil {
		return nil, err
	}
	files := []client.File{}
	for version, err := range archive.Versions(ctx, path, true) {
		if err != nil {
			return nil, err
		}
		if version.State == client.StateRestorable && !members.IsPurged(version.BLAKE3, version.RetiredEpoch) {
			files = append(files, version.File)
		}
	}
	return files, nil
}
