package main

import (
	"cmp"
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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/gctuning"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// treeHeapBytes keeps a recursive download within 256 MiB while it waits for a slow disk.
const treeHeapBytes = 160 << 20

func init() { registerCommand(newGetCommand) }

// treeManifestCacheBytes hold the pages of the files in progress. The stored listing has the others.
const treeManifestCacheBytes = 12 << 20

type getOptions struct {
	*globalOptions
	output             string
	recursive, isQuiet bool
	rehashes           bool
	rangeText          string
	selection          selectionFlags
	tree               localcopy.DownloadOptions
	read               client.ReadOptions
	// lock is nil until the output directory of a tree is locked.
	lock *localcopy.TreeLock
}

type getResult struct {
	client.File
	Output              string `json:"output"`
	DownloadedByteCount int64  `json:"downloaded_byte_count"`
	Mirror              string `json:"mirror,omitempty"`
	IsUnchanged         bool   `json:"unchanged,omitempty"`
}

func newGetCommand(global *globalOptions) *cobra.Command {
	options := &getOptions{globalOptions: global}
	command := &cobra.Command{
		Use:   "get REFERENCE",
		Short: "Download a file or a directory, verifying every byte",
		Long: `Download a file or a directory, verifying every byte.

REFERENCE is a path, blake3:HEX, sha256:HEX or a URL that publish has printed.
A file gets its final name only when all of it is verified. Correct local files
are kept, and others are replaced. Repeat a command to resume or to update.
With -r, OUTPUT receives the contents of the directory, and nothing is deleted
without --delete, which keeps version-control data and the archive file.
A selection implies -r. A private key is never replaced or deleted, unless the
archive itself has published it.`,
		Example: `  mirrormesh get surveys/2026/results.csv
  mirrormesh get -r surveys/2026 -o copy
  mirrormesh get -r surveys --include '*.csv' --exclude drafts/ --dry-run
  mirrormesh get surveys/2026/results.csv --range 0-1023 -o -`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			cited, err := options.applyCitation(command, arguments[0])
			if err == nil {
				err = options.selection.parse(command)
			}
			if err == nil {
				err = options.validate(command)
			}
			if err != nil {
				return err
			}
			if options.recursive {
				global.manifestCacheBytes = treeManifestCacheBytes
				gctuning.SetTarget(treeHeapBytes)
				global.listingName = formatListingName(cited.reference)
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				if err := cited.checkArchive(command.Context(), archive); err != nil {
					return err
				}
				if options.recursive {
					return options.downloadTree(command, archive, cited.reference)
				}
				return options.downloadFile(command, archive, cited.reference)
			})
		},
	}
	flags := command.Flags()
	flags.StringVarP(&options.output, "output", "o", "", "file or directory to write, or - for standard output (default: the last path segment)")
	flags.BoolVarP(&options.recursive, "recursive", "r", false, "download every file under a directory")
	flags.BoolVar(&options.tree.DeletesExtra, "delete", false, "with -r and -o, delete every selected file in OUTPUT that the directory lacks, once all others are downloaded")
	flags.StringVar(&options.rangeText, "range", "", "download only bytes `FIRST-LAST`, FIRST- or -LENGTH")
	flags.IntVarP(&options.tree.JobCount, "jobs", "j", 0, "largest number of files to download at once (default: as many as fill the link)")
	flags.BoolVar(&options.rehashes, "rehash", false, "read every local file, even if its size, times and inode are unchanged since it was hashed")
	flags.BoolVarP(&options.isQuiet, "quiet", "q", false, "print no progress and no summary")
	options.selection.addTo(command, "change nothing, and print what would be downloaded and deleted")
	return command
}

// applyCitation returns what argument names, and sets the options that a URL implies.
func (o *getOptions) applyCitation(command *cobra.Command, argument string) (citation, error) {
	if !isURL(argument) {
		return citation{reference: argument}, nil
	}
	cited, err := parseCitation(argument)
	o.recursive = o.recursive || cited.isDirectory
	if flagEpoch := o.selection.epoch; err == nil && cited.epochText != "" {
		if err = withExitCode(exitUsage, command.Flags().Set("epoch", cited.epochText)); err == nil && flagEpoch != 0 && flagEpoch != o.selection.epoch {
			err = newUsageError("--epoch=%d differs from epoch=%d of the URL", flagEpoch, o.selection.epoch)
		}
	}
	if tag := cited.tag; tag != "" {
		if o.selection.tag != "" && o.selection.tag != tag {
			return cited, newUsageError("--tag=%q differs from tag=%q of the URL", o.selection.tag, tag)
		}
		err = cmp.Or(err, withExitCode(exitUsage, command.Flags().Set("tag", tag)))
	}
	return cited, err
}

func (o *getOptions) validate(command *cobra.Command) (err error) {
	o.recursive = o.recursive || o.selection.selector != nil
	switch {
	case o.recursive && (o.rangeText != "" || o.output == "-"):
		return newUsageError("-r, or a selection, cannot be combined with --range or -o -")
	case o.selection.isDryRun && (o.rangeText != "" || o.output == "-"):
		return newUsageError("--dry-run cannot be combined with --range or -o -")
	case o.tree.DeletesExtra && (!o.recursive || o.output == ""):
		return newUsageError("--delete needs -r, and -o to name the directory that it deletes from")
	case o.json && o.output == "-":
		return newUsageError("--json cannot be combined with -o -, since both use standard output")
	case command.Flags().Changed("jobs") && o.tree.JobCount < 1:
		return newUsageError("--jobs=%d must be at least 1", o.tree.JobCount)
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

func (o *getOptions) downloadFile(command *cobra.Command, archive *client.Client, reference string) (err error) {
	ctx := command.Context()
	if strings.HasSuffix(reference, "/") {
		return newUsageError("%q names a directory; add -r to download it", reference)
	}
	o.read.Epoch, o.read.OutageTimeout = o.selection.epoch, download.DefaultOutageTimeout
	if o.selection.tag != "" {
		snapshot, err := archive.OpenSnapshot(ctx, client.SnapshotOptions{Directory: unescapePath(reference), Tag: o.selection.tag})
		if err != nil {
			return err
		}
		o.read.Epoch = snapshot.Epoch().Number
	}
	o.output, err = resolveParentSegments(o.output)
	if err != nil {
		return fmt.Errorf("find the output directory: %w", err)
	}
	var result localcopy.FileResult
	var outputPath string
	if o.output == "-" {
		_, err = runUntilCancelled(ctx, func() (client.ReadResult, error) { return archive.Read(ctx, reference, o.read, command.OutOrStdout()) })
	} else if outputPath, err = selectOutputPath(o.output, reference); err == nil {
		result, err = o.saveFile(command, archive, reference, outputPath)
	}
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrRetired) {
		switch directoryErr := checkDirectory(ctx, archive, reference, o.read.Epoch); {
		case directoryErr == nil:
			return newUsageError("%q is a directory; add -r to download it", reference)
		case errors.Is(directoryErr, client.ErrRetired):
			return directoryErr
		}
	}
	if err != nil || o.output == "-" {
		return err
	}
	return o.printFileResult(command, archive, outputPath, result)
}

func (o *getOptions) printFileResult(command *cobra.Command, archive *client.Client, outputPath string, result localcopy.FileResult) error {
	switch {
	case o.selection.isDryRun:
		summary := localcopy.Summary{FileCount: 1, UnchangedCount: 1}
		if !result.IsUnchanged {
			summary.UnchangedCount, summary.DownloadedByteCount = 0, result.File.Size
			o.printPlannedChange(command.OutOrStdout(), outputPath, false)
		}
		return o.printSummary(command, epochReport{cmp.Or(o.read.Epoch, archive.Epoch().Number), result.File.IsUnconfirmed}, outputPath, summary)
	case o.json:
		return printJSON(command.OutOrStdout(), getResult{result.File, outputPath, result.ByteCount, result.MirrorURL, result.IsUnchanged})
	case result.IsUnchanged:
		printLine(o.selectDiagnostics(command), "Kept %s: it is already correct", escapeText(outputPath))
	default:
		printLine(o.selectDiagnostics(command), "Saved %s: %s downloaded and verified", escapeText(outputPath), formatBytes(result.ByteCount))
	}
	return nil
}

// checkDirectory returns nil if path is a directory in epoch, or in the newest verified epoch if that is 0.
func checkDirectory(ctx context.Context, archive *client.Client, path string, epoch uint64) error {
	for _, err := range archive.List(ctx, path, client.ListOptions{Epoch: cmp.Or(epoch, archive.Epoch().Number)}) {
		return err
	}
	return nil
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

func (o *getOptions) saveFile(command *cobra.Command, archive *client.Client, reference, outputPath string) (result localcopy.FileResult, err error) {
	ctx, name := command.Context(), filepath.Base(outputPath)
	if durable.IsStream(outputPath) && outputPath == o.output && !o.selection.isDryRun {
		result.ReadResult, err = runUntilCancelled(ctx, func() (client.ReadResult, error) {
			stream, err := durable.OpenStream(outputPath)
			if err != nil {
				return client.ReadResult{}, err
			}
			read, err := archive.Read(ctx, reference, o.read, stream)
			return read, errors.Join(err, stream.Close())
		})
		return result, err
	}
	directory, closeDirectory, err := o.openOutputDirectory(filepath.Dir(outputPath))
	if err != nil {
		return result, err
	}
	defer closeDirectory()
	cache := hashcache.OpenForOneFile(findCacheDirectory(), filepath.Dir(outputPath))
	defer cache.Close()
	comparer := localcopy.Comparer{Cache: cache, Rehashes: o.rehashes, ChecksSHA256: strings.HasPrefix(reference, "sha256:")}
	if o.selection.isDryRun {
		result.File, err = archive.Resolve(ctx, reference, o.read.Epoch)
		result.IsUnchanged = err == nil && directory != nil && comparer.IsSaved(ctx, directory, name, result.File)
		if err == nil && result.File.RetiredEpoch != 0 {
			err = &client.RetiredError{File: result.File}
		}
		return result, err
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
	return localcopy.FileDownload{
		Read: localcopy.NewReferenceReader(archive, reference), Options: options, Directory: directory, Path: name, Comparer: comparer, Observer: progress,
		CheckReplaceable: func() error { return localcopy.CheckReplaceable(ctx, archive, cache, directory, name, name) },
	}.Save(ctx)
}
