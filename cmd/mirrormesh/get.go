package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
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
others are replaced, and nothing is deleted without --delete. A private key is
never replaced or deleted, unless the archive itself has published it.`,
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
	flags.BoolVar(&options.deletesExtra, "delete", false, "with -r and -o, delete every file in OUTPUT that the directory lacks, once all others are downloaded")
	flags.StringVar(&options.rangeText, "range", "", "download only bytes `FIRST-LAST`, FIRST- or -LENGTH")
	flags.IntVarP(&options.jobCount, "jobs", "j", localcopy.SelectWorkerCount(), "largest number of files to download at once")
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
	case o.jobCount < 1 || o.jobCount > localcopy.MaxWorkerCount:
		return newUsageError("--jobs=%d must be from 1 to %d", o.jobCount, localcopy.MaxWorkerCount)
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
	o.output, err = resolveParentSegments(o.output)
	if err != nil {
		return fmt.Errorf("find the output directory: %w", err)
	}
	if o.output == "-" {
		_, err = read(ctx, o.read, command.OutOrStdout())
	} else {
		outputPath, err = selectOutputPath(o.output, reference)
		if err == nil {
			result, err = o.saveFile(command, archive, read, outputPath)
		}
	}
	if (errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrRetired)) && isDirectory(ctx, archive, reference, o.read.Epoch) {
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

func (o *getOptions) saveFile(command *cobra.Command, archive *client.Client, read localcopy.ReadFunc, outputPath string) (client.ReadResult, error) {
	if durable.IsStream(outputPath) && outputPath == o.output {
		stream, err := durable.OpenStream(outputPath)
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
	if err := localcopy.CheckReplaceable(command.Context(), archive, directory, filepath.Base(outputPath)); err != nil {
		return client.ReadResult{}, err
	}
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

func openOutputDirectory(path string) (*os.Root, error) {
	if err := os.MkdirAll(path, 0o777); err != nil {
		return nil, fmt.Errorf("create the output directory: %w", err)
	}
	return os.OpenRoot(path)
}
