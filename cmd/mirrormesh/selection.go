package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/selection"
)

// selectionFlags are the options with which get, ls, du, verify and export choose a version and its files.
type selectionFlags struct {
	epoch     uint64
	tag       string
	options   selection.Options
	filesFrom string
	isDryRun  bool
	// keepsListing stores the listing for a later run.
	keepsListing bool
	// selector is set by parse.
	selector *selection.Selector
}

// addTo adds the flags, and --dry-run if it has a description.
func (f *selectionFlags) addTo(command *cobra.Command, dryRunUsage string) {
	addVersionFlags(command, &f.epoch, &f.tag)
	flags := command.Flags()
	flags.StringArrayVar(&f.options.Includes, "include", nil, "take only the files that match a `PATTERN`, such as '*.csv' or 'sub-0?/anat' (repeatable)")
	flags.StringArrayVar(&f.options.Excludes, "exclude", nil, "leave out the files that match `PATTERN` (repeatable)")
	flags.StringVar(&f.filesFrom, "files-from", "", "take only the files and directories that `LIST` names, one on each line; - is standard input")
	flags.BoolVar(&f.options.SkipsRetired, "skip-retired", false, "leave out the files of a past epoch that have been retired since")
	if dryRunUsage != "" {
		flags.BoolVar(&f.isDryRun, "dry-run", false, dryRunUsage)
	}
}

const totalsOnlyUsage = "print only the number and the size of the selected files"

func (f *selectionFlags) parse(command *cobra.Command) (err error) {
	if f.tag != "" && f.epoch != 0 {
		return newUsageError("--tag=%q and epoch=%d both name a version; pass only one", f.tag, f.epoch)
	}
	if command.Flags().Changed("files-from") {
		if f.options.Paths, err = readPathList(command.InOrStdin(), f.filesFrom); err != nil {
			return newUsageError("--files-from=%q: %v", f.filesFrom, err)
		}
	}
	f.selector, err = selection.New(f.options)
	return withExitCode(exitUsage, err)
}

func readPathList(standardInput io.Reader, path string) ([]string, error) {
	if path == "-" {
		return selection.ReadPaths(standardInput)
	}
	list, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = list.Close() }() // It is read-only.
	return selection.ReadPaths(list)
}

// selectedFiles is a file, or the selected files of a directory, in one epoch.
type selectedFiles struct {
	epoch     client.Epoch
	directory string
	// file is set if the path is no directory.
	file     *client.File
	selector *selection.Selector
	// files may be iterated several times.
	files iter.Seq2[client.File, error]
	close func()
}

// epochReport has the fields with which JSON output names its epoch.
type epochReport struct {
	Epoch         uint64 `json:"epoch"`
	IsUnconfirmed bool   `json:"unconfirmed,omitempty"`
}

func (s selectedFiles) reportEpoch() epochReport {
	return epochReport{s.epoch.Number, s.epoch.IsUnconfirmed}
}

// locate returns the files at path, where "" is the root. The result is valid, and must be closed, even after an error.
func (f *selectionFlags) locate(ctx context.Context, archive *client.Client, path string) (selectedFiles, error) {
	found := selectedFiles{directory: unescapePath(path), selector: f.selector, files: listFiles(), close: func() {}}
	snapshot, err := archive.OpenSnapshot(ctx, client.SnapshotOptions{Directory: found.directory, Epoch: f.epoch, Tag: f.tag})
	if err != nil {
		return found, err
	}
	found.epoch = snapshot.Epoch()
	if f.selector != nil {
		f.selector.ExplainMiss = func(listedPath string) error {
			_, err := snapshot.Stat(listedPath)
			return errors.Unwrap(err) // Without the *fs.PathError, which repeats listedPath.
		}
	}
	files, stop, isEmpty, err := peekFirst(f.selector.Walk(ctx, snapshot.Walk, found.directory))
	found.close = stop
	if isEmpty && f.selector != nil {
		for _, err = range snapshot.Walk(ctx, client.Selection{}) {
			break
		}
		if isEmptyList := f.options.Paths != nil && len(f.options.Paths) == 0; err == nil && !isEmptyList {
			err = fmt.Errorf("%w: no file of %q is selected; patterns and listed paths are relative to it", client.ErrNotFound, found.directory+"/")
			return found, errors.Join(f.selector.CheckPathsFound(), found.epoch.ConvertMiss(err))
		}
	}
	if errors.As(err, new(*client.RetiredError)) {
		found.file = new(client.File)
		return found, err
	}
	if !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnconfirmed) || path == "" {
		found.files = files
		return found, err
	}
	file, err := archive.Resolve(ctx, path, found.epoch.Number)
	if found.file = &file; err == nil && f.selector != nil {
		return found, newUsageError("%q is a file; --include, --exclude, --files-from and --skip-retired select from a directory", path)
	} else if err == nil {
		found.files = listFiles(file)
	}
	return found, found.epoch.ConvertMiss(err)
}

// run calls visit with the files at pathArgument, or prints their totals for --dry-run. It then reports what has selected nothing.
func (f *selectionFlags) run(global *globalOptions, command *cobra.Command, pathArgument string, visit func(*client.Client, selectedFiles) error) error {
	path, err := parseDirectoryArgument(pathArgument)
	if err == nil {
		err = f.parse(command)
	}
	if err != nil {
		return err
	}
	if f.keepsListing {
		global.listingName = formatListingName(path)
	}
	return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
		found, err := f.locate(command.Context(), archive, path)
		defer found.close()
		if err == nil && f.isDryRun {
			err = printUsage(global, command, found, 0)
		} else if err == nil {
			err = visit(archive, found)
		}
		if err != nil {
			return err
		}
		f.warnOfUnusedIncludes(command)
		return f.selector.CheckPathsFound()
	})
}

func (f *selectionFlags) warnOfUnusedIncludes(command *cobra.Command) {
	for _, pattern := range f.selector.ListUnusedIncludes() {
		printLine(command.ErrOrStderr(), "warning: --include=%q matches no file", pattern)
	}
}

// formatListingName is never empty, and ignores a trailing slash.
func formatListingName(directory string) string { return strings.TrimSuffix(directory, "/") + "/" }

func listFiles(files ...client.File) iter.Seq2[client.File, error] {
	return func(yield func(client.File, error) bool) {
		for index := 0; index < len(files) && yield(files[index], nil); {
			index++
		}
	}
}

// peekFirst waits for the first element of files, and returns its error. The first iteration of the result continues
// that one, which saves a round trip. Call stop once no iteration is running.
func peekFirst(files iter.Seq2[client.File, error]) (_ iter.Seq2[client.File, error], stop func(), isEmpty bool, _ error) {
	next, stop := iter.Pull2(files)
	first, firstErr, hasFirst := next()
	var isTaken atomic.Bool
	return func(yield func(client.File, error) bool) {
		if isTaken.Swap(true) {
			files(yield)
			return
		}
		for file, err, ok := first, firstErr, hasFirst; ok && yield(file, err); {
			file, err, ok = next()
		}
	}, stop, !hasFirst, firstErr
}
