package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
)

const (
	maxJobCount = 256
	// maxDownloadThreadCount threads verify faster than any link. More only add wakeups.
	maxDownloadThreadCount = 8
)

func init() { registerCommand(newGetCommand) }

type getOptions struct {
	*globalOptions
	output             string
	recursive, isQuiet bool
	deletesExtra       bool
	rangeText          string
	jobCount           int
	read               client.ReadOptions
}

type getResult struct {
	client.File
	Output              string `json:"output"`
	DownloadedByteCount int64  `json:"downloaded_byte_count"`
	Mirror              string `json:"mirror,omitempty"`
}

func newGetCommand(global *globalOptions) *cobra.Command {
	options := &getOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "get REFERENCE",
		Short: "Download a file or a directory, verifying every byte",
		Long: `Download a file or a directory, verifying every byte.

REFERENCE is a path, blake3:HEX or sha256:HEX. A file gets its final name only
when all of it is verified. Repeat an interrupted command to resume it.
With -r, OUTPUT receives the contents of the directory: correct files are kept,
others are replaced, and nothing is deleted without --delete.`,
		Example: `  mirrormesh get surveys/2026/results.csv
  mirrormesh get -r surveys/2026 -o copy
  mirrormesh get surveys/2026/results.csv --range 0-1023 -o -`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.validate(); err != nil {
				return err
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				if options.recursive {
					return options.downloadTree(command, archive, arguments[0])
				}
				return options.downloadFile(command, archive, arguments[0])
			})
		},
	}
	flags := command.Flags()
	flags.StringVarP(&options.output, "output", "o", "", "file or directory to write, or - for standard output (default: the last path segment)")
	flags.BoolVarP(&options.recursive, "recursive", "r", false, "download every file under a directory")
	flags.BoolVar(&options.deletesExtra, "delete", false, "with -r and -o, first delete every file in OUTPUT that the directory lacks")
	flags.StringVar(&options.rangeText, "range", "", "download only bytes `FIRST-LAST`, FIRST- or -LENGTH")
	flags.IntVarP(&options.jobCount, "jobs", "j", 16, "number of files to download at once")
	flags.BoolVarP(&options.isQuiet, "quiet", "q", false, "print no progress and no summary")
	addEpochFlag(command, &options.read.Epoch)
	return command
}

func (o *getOptions) validate() (err error) {
	switch {
	case o.recursive && (o.rangeText != "" || o.output == "-"):
		return newUsageError("-r cannot be combined with --range or -o -")
	case o.deletesExtra && (!o.recursive || o.output == ""):
		return newUsageError("--delete needs -r, and -o to name the directory that it deletes from")
	case o.json && o.output == "-":
		return newUsageError("--json cannot be combined with -o -, since both use standard output")
	case o.jobCount < 1 || o.jobCount > maxJobCount:
		return newUsageError("--jobs=%d must be from 1 to %d", o.jobCount, maxJobCount)
	case o.rangeText != "":
		o.read.Range, err = client.ParseRange(o.rangeText)
	}
	return err
}

func (o *getOptions) selectDiagnostics(command *cobra.Command) io.Writer {
	if o.isQuiet {
		return io.Discard
	}
	return command.ErrOrStderr()
}

func (o *getOptions) downloadFile(command *cobra.Command, archive *client.Client, reference string) error {
	ctx := command.Context()
	read := func(ctx context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		return archive.Read(ctx, reference, options, output)
	}
	if strings.HasSuffix(reference, "/") {
		return newUsageError("%q names a directory; add -r to download it", reference)
	}
	var result client.ReadResult
	var outputPath string
	var err error
	if o.output == "-" {
		_, err = read(ctx, o.read, command.OutOrStdout())
	} else if outputPath, err = selectOutputPath(o.output, reference); err == nil {
		result, err = o.saveFile(command, read, outputPath)
	}
	if errors.Is(err, client.ErrNotFound) && isDirectory(ctx, archive, reference, o.read.Epoch) {
		return newUsageError("%q is a directory; add -r to download it", reference)
	}
	if err != nil || o.output == "-" {
		return err
	}
	if o.json {
		return printJSON(command.OutOrStdout(), getResult{result.File, outputPath, result.ByteCount, result.MirrorURL})
	}
	printLine(o.selectDiagnostics(command), "Saved %s: %s downloaded and verified", escapeText(outputPath), formatBytes(result.ByteCount))
	return nil
}

// isDirectory reports whether path is a directory in epoch, or in the newest verified epoch if that is 0.
func isDirectory(ctx context.Context, archive *client.Client, path string, epoch uint64) bool {
	if epoch == 0 {
		epoch = archive.Epoch().Number
	}
	for _, err := range archive.List(ctx, path, client.ListOptions{Epoch: epoch}) {
		return err == nil
	}
	return false
}

// selectOutputPath returns output, or the last segment of reference inside it if it is a directory.
func selectOutputPath(output, reference string) (string, error) {
	info, err := os.Stat(output)
	if output != "" && !os.IsPathSeparator(output[len(output)-1]) && (err != nil || !info.IsDir()) {
		return output, nil
	}
	name := path.Base(reference)
	if name == reference {
		name = strings.TrimPrefix(strings.TrimPrefix(name, "blake3:"), "sha256:")
	}
	name, err = filepath.Localize(name)
	if err != nil || name == "." {
		return "", newUsageError("%q does not end in a valid local file name; name one with -o", reference)
	}
	return filepath.Join(output, name), nil
}

func (o *getOptions) saveFile(command *cobra.Command, read localcopy.ReadFunc, outputPath string) (client.ReadResult, error) {
	if isStream(outputPath) && outputPath == o.output {
		stream, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return client.ReadResult{}, err
		}
		result, err := read(command.Context(), o.read, stream)
		return result, errors.Join(err, stream.Close())
	}
	directory, err := openOutputDirectory(filepath.Dir(outputPath))
	if err != nil {
		return client.ReadResult{}, err
	}
	defer func() { _ = directory.Close() }()
	progress := startProgress(o.selectDiagnostics(command), "Downloading")
	defer progress.stop()
	progress.AddTotal(1, 0)
	options := o.read
	options.Prepare = func(file client.File) (int64, error) {
		_, length, err := options.Range.Clamp(file.Size)
		progress.totalByteCount.Store(length)
		return 0, err
	}
	return localcopy.SaveFile(command.Context(), read, options, directory, filepath.Base(outputPath), progress)
}

// isStream reports whether outputPath must be written in place: renaming a file over a device, a
// pipe or a link such as /dev/stdout would destroy it.
func isStream(outputPath string) bool {
	info, err := os.Stat(outputPath)
	return err == nil && (!info.Mode().IsRegular() || outputPath == "/dev/stdout" || strings.HasPrefix(outputPath, "/dev/fd/"))
}

func openOutputDirectory(path string) (*os.Root, error) {
	if err := os.MkdirAll(path, 0o777); err != nil {
		return nil, fmt.Errorf("create the output directory: %w", err)
	}
	return os.OpenRoot(path)
}

func (o *getOptions) downloadTree(command *cobra.Command, archive *client.Client, directory string) error {
	ctx := command.Context()
	directory = strings.TrimSuffix(directory, "/")
	epoch, file, err := locatePath(ctx, archive, directory, o.read.Epoch)
	if o.deletesExtra && file != nil {
		if err := o.deleteRetiredTree(command, archive, directory, epoch, *file); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	if file != nil {
		if o.output != "" {
			o.output += string(filepath.Separator)
		}
		return o.downloadFile(command, archive, directory)
	}
	output := o.output
	if output == "" {
		output, err = filepath.Localize(path.Base(directory))
		if err != nil {
			return newUsageError("%q does not end in a valid local directory name; name one with -o", directory)
		}
	}
	local, err := openOutputDirectory(output)
	if err != nil {
		return err
	}
	defer func() { _ = local.Close() }()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxDownloadThreadCount)))
	progress := startProgress(o.selectDiagnostics(command), "Downloading")
	tree := localcopy.Tree{Files: archive.Walk(ctx, directory, epoch), Directory: directory, Local: local, WorkerCount: o.jobCount, Observer: progress}
	var summary localcopy.Summary
	var deletedCount int64
	// Deleting first frees the name of a file that became a directory, and withdraws retired files even if a download fails.
	if o.deletesExtra {
		deletedCount, err = tree.DeleteExtra(ctx)
	}
	if err == nil {
		summary, err = tree.Download(ctx, archive)
	}
	progress.stop()
	if err != nil {
		return fmt.Errorf("%w\n%d files are complete; repeat the command to resume", err, summary.FileCount)
	}
	if o.json {
		return printJSON(command.OutOrStdout(), struct {
			Epoch  uint64 `json:"epoch"`
			Output string `json:"output"`
			localcopy.Summary
			DeletedCount int64 `json:"deleted_count"`
		}{epoch, output, summary, deletedCount})
	}
	if o.deletesExtra {
		printLine(o.selectDiagnostics(command), "Deleted %d files that the archive lacks", deletedCount)
	}
	printLine(o.selectDiagnostics(command), "Saved %d files of epoch %d in %s: %s downloaded and verified, %d files already correct",
		summary.FileCount, epoch, escapeText(output), formatBytes(summary.DownloadedByteCount), summary.UnchangedCount)
	return nil
}

// deleteRetiredTree applies --delete to a directory that has no file in epoch, if it once had one.
// A misspelled name thus deletes nothing. successor is the file that now has its path, or zero.
func (o *getOptions) deleteRetiredTree(command *cobra.Command, archive *client.Client, directory string, epoch uint64, successor client.File) error {
	if wasRetired, err := archive.HasRetiredFiles(command.Context(), directory, epoch); err != nil || !wasRetired {
		return err
	}
	local, err := openOutputDirectory(o.output)
	if err != nil {
		return err
	}
	defer func() { _ = local.Close() }()
	tree := localcopy.Tree{Files: func(yield func(client.File, error) bool) { yield(successor, nil) }, Directory: path.Dir(directory), Local: local}
	deletedCount, err := tree.DeleteExtra(command.Context())
	printLine(o.selectDiagnostics(command), "Deleted %d files of the retired directory", deletedCount)
	return err
}
