package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/gctuning"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/outcomes"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func init() { registerCommand(newRevertCommand) }

type revertFlags struct {
	publisherFlags
	version      client.SnapshotOptions
	skipsRetired bool
}

func newRevertCommand(global *globalOptions) *cobra.Command {
	var flags revertFlags
	command := &cobra.Command{
		Use:   "revert PATH --epoch N --key FILE",
		Short: "Make a file or a directory what it was in an earlier epoch",
		Long: `Make a file or a directory what it was in an earlier epoch, in one new epoch and without a local copy.
Files that were added since are deleted. Every version stays readable by epoch, so a revert can be reverted.
A file that has been retired since never returns.`,
		Example: `  mirrormesh revert surveys/2026 --epoch 1200 --key publisher.key --dry-run
  mirrormesh revert surveys/2026/results.csv --tag v1.0 --key publisher.key`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if flags.version.Directory, err = parseDirectoryArgument(unescapePath(arguments[0])); err != nil {
				return err
			}
			gctuning.SetTarget(publishHeapBytes)
			return flags.runWithPublisher(command, global, func(archive *client.Client, publisher *client.Publisher) error {
				return runRevert(command, global, flags, archive, publisher)
			})
		},
	}
	flags.register(command)
	addVersionFlags(command, &flags.version.Epoch, &flags.version.Tag)
	command.Flags().Lookup("epoch").Usage = "restore PATH as it was in epoch `N`"
	command.Flags().BoolVar(&flags.skipsRetired, "skip-retired", false, "leave each path as it is whose version of that epoch has been retired")
	command.MarkFlagsOneRequired("epoch", "tag")
	addNoWaitFlag(command, global)
	return command
}

// openSnapshotWithin waits for servers that restart, as the calls of a publisher with timeout do.
func openSnapshotWithin(ctx context.Context, archive *client.Client, timeout time.Duration, options client.SnapshotOptions) (*client.Snapshot, error) {
	return session.RetryUnavailable(ctx, timeout, func(ctx context.Context) (*client.Snapshot, error) { return archive.OpenSnapshot(ctx, options) })
}

func runRevert(command *cobra.Command, global *globalOptions, flags revertFlags, archive *client.Client, publisher *client.Publisher) error {
	ctx, path := command.Context(), flags.version.Directory
	selected, err := openSnapshotWithin(ctx, archive, publisher.Timeout, flags.version)
	if err != nil {
		return err
	}
	root, err := openSnapshotWithin(ctx, archive, publisher.Timeout, client.SnapshotOptions{Epoch: selected.Epoch().Number})
	if err != nil {
		return err
	}
	info, err := root.Stat(cmp.Or(path, "."))
	if err != nil {
		return errors.Unwrap(err) // Without the *fs.PathError, which repeats path.
	}
	files, isRetired, byteCount := root.Walk(ctx, client.Selection{Paths: []string{path}}), map[string]bool{}, int64(0)
	for file, err := range files {
		switch {
		case err != nil:
			return err
		case file.RetiredEpoch == 0:
			byteCount += file.Size
		case flags.skipsRetired && info.IsDir():
			isRetired[file.Path] = true
		case info.IsDir():
			return fmt.Errorf("%w\nnothing was changed; pass --skip-retired to revert the other files", &client.RetiredError{File: file})
		default:
			return &client.RetiredError{File: file}
		}
	}
	options := client.PublishOptions{Replace: true, RevertsVersions: true, DryRun: flags.dryRun, MaxListedCount: maxPrintedFileCount}
	if info.IsDir() || checkDirectory(ctx, archive, path, 0) == nil {
		options.Directory, options.Delete = path+"/", true
	}
	if info.IsDir() {
		path = formatDirectoryPrefix(path + "/")
		if len(isRetired) > 0 {
			options.IsExcluded = func(path string) bool { return isRetired[path] }
		}
	}
	var log outcomes.Log
	defer log.Close()
	if global.json {
		log.Attach(&options)
	}
	result, err := publisher.PublishSorted(ctx, listStoredSources(ctx, archive, files, isRetired), options)
	if err != nil {
		return err
	}
	return printPublication(command, global, publication{PublishResult: result, path: path, isDryRun: flags.dryRun, byteCount: byteCount}, &log)
}

// listStoredSources returns files, except the skipped ones, as the sources of a publication. A holder that has a
// file signs its receipt without the bytes, so one is downloaded only for a holder that lacks it.
func listStoredSources(ctx context.Context, archive *client.Client, files iter.Seq2[client.File, error], isSkipped map[string]bool) iter.Seq2[client.SourceFile, error] {
	return func(yield func(client.SourceFile, error) bool) {
		for file, err := range files {
			if err == nil && file.RetiredEpoch != 0 && !isSkipped[file.Path] {
				err = &client.RetiredError{File: file}
			}
			source := client.SourceFile{
				Path: file.Path, Size: file.Size, ModifiedTime: file.Modified, BLAKE3: file.BLAKE3, SHA256: file.SHA256,
				Open: func() (io.ReadCloser, error) { return openStoredFile(ctx, archive, file), nil },
			}
			if !isSkipped[file.Path] && !yield(source, err) {
				return
			}
		}
	}
}

// openStoredFile returns the bytes of file, which no report counts as a download. Closing the result ends the read.
func openStoredFile(ctx context.Context, archive *client.Client, file client.File) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		_, err := archive.ReadFile(download.WithoutCounting(ctx), file, client.ReadOptions{}, writer)
		writer.CloseWithError(err)
	}()
	return reader
}
