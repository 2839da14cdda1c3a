package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// errOutputAppeared means that another process has filled the output directory, possibly from a later epoch, since this one selected its own.
var errOutputAppeared = errors.New("another process has created the output directory")

// downloadTree locks an existing output directory before it selects the epoch. It creates none for a path that the archive lacks.
func (o *getOptions) downloadTree(command *cobra.Command, archive *client.Client, directory string) error {
	directory, err := parseDirectoryArgument(directory)
	if err != nil {
		return err
	}
	defer func() { o.lock.Release() }()
	outputPath := cmp.Or(o.output, path.Base(unescapePath(directory)))
	if info, err := os.Stat(outputPath); err == nil && info.IsDir() && (o.output != "" || directory != "") && !o.selection.isDryRun {
		if err := o.lockOutput(command, outputPath, unescapePath(directory)); err != nil {
			return err
		}
	}
	requestedEpoch := o.selection.epoch
	if err = o.updateTree(command, archive, directory); errors.Is(err, errOutputAppeared) {
		o.selection.epoch = requestedEpoch
		err = o.updateTree(command, archive, directory)
	}
	return err
}

func (o *getOptions) lockOutput(command *cobra.Command, outputPath, directory string) (err error) {
	progress := startProgress(o.selectDiagnostics(command), "Downloading")
	defer progress.stop()
	o.lock, err = localcopy.LockTree(command.Context(), outputPath, directory, o.selection.selector, progress)
	return err
}

// updateTree selects the epoch, and saves directory as it is there.
func (o *getOptions) updateTree(command *cobra.Command, archive *client.Client, directory string) error {
	ctx := command.Context()
	if o.tree.DeletesExtra {
		newest, err := archive.Refresh(ctx)
		if err != nil {
			return fmt.Errorf("--delete needs a confirmed epoch, so nothing was changed: %w", err)
		}
		if o.selection.tag == "" {
			o.selection.epoch = cmp.Or(o.selection.epoch, newest.Number)
		}
	}
	found, err := o.selection.locate(ctx, archive, directory)
	defer found.close()
	isAbsent := errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrRetired)
	if o.tree.DeletesExtra && found.file != nil && (err == nil || isAbsent) {
		// --delete applies to a path that is no directory only if it once was one, so a misspelled name deletes nothing.
		wasRetired, lookupErr := archive.HasRetiredFiles(ctx, directory, found.epoch.Number)
		switch {
		case lookupErr != nil:
			return lookupErr
		case wasRetired && isAbsent:
			summary, deleteErr := o.saveTree(command, archive, found)
			printLine(o.selectDiagnostics(command), "%s %d files of the retired or deleted directory", o.selectVerb("Deleted", "Would delete"), summary.DeletedCount)
			return cmp.Or(deleteErr, err)
		case wasRetired:
			found.directory = path.Dir(directory)
			return o.saveAndReportTree(command, archive, found)
		}
	}
	if err != nil {
		return err
	}
	if found.file != nil {
		if o.output != "" {
			o.output += string(filepath.Separator)
		}
		return o.downloadFile(command, archive, directory)
	}
	if o.output == "" {
		o.output, err = filepath.Localize(path.Base(found.directory))
		if err != nil {
			return newUsageError("%q does not end in a valid local directory name; name one with -o", directory)
		}
	}
	return o.saveAndReportTree(command, archive, found)
}

func (o *getOptions) selectVerb(performed, planned string) string {
	if o.selection.isDryRun {
		return planned
	}
	return performed
}

// openOutputDirectory creates path. For --dry-run it returns nil instead.
func (o *getOptions) openOutputDirectory(path string) (_ *os.Root, closeRoot func(), _ error) {
	if !o.selection.isDryRun {
		if err := os.MkdirAll(path, 0o777); err != nil {
			return nil, nil, fmt.Errorf("create the output directory: %w", err)
		}
	}
	root, err := os.OpenRoot(path)
	if o.selection.isDryRun && errors.Is(err, fs.ErrNotExist) {
		return nil, func() {}, nil
	}
	return root, func() { _ = root.Close() }, err // Nothing is written through a directory handle.
}

// saveTree downloads found to o.output, or prints what that would change.
func (o *getOptions) saveTree(command *cobra.Command, archive *client.Client, found selectedFiles) (localcopy.Summary, error) {
	local, closeLocal, err := o.openOutputDirectory(o.output)
	if err != nil {
		return localcopy.Summary{}, err
	}
	defer closeLocal()
	if o.lock == nil && !o.selection.isDryRun {
		if err := o.lockOutput(command, o.output, found.directory); err != nil {
			return localcopy.Summary{}, err
		}
		if !o.lock.IsTreeEmpty() {
			return localcopy.Summary{}, errOutputAppeared
		}
	}
	o.tree.KeptPaths = o.listKeptPaths()
	o.tree.Guard = source.NewExcludeGuard(o.selection.options.Excludes, o.output, strings.TrimPrefix(found.directory+"/", "/"))
	cache := hashcache.Open(findCacheDirectory(), o.output)
	defer cache.Close()
	progress := startProgress(o.selectDiagnostics(command), o.selectVerb("Downloading", "Comparing"))
	defer progress.stop()
	tree := localcopy.Tree{
		Files: found.files, Directory: found.directory, Selector: found.selector,
		Local: local, Comparer: localcopy.Comparer{Cache: cache, Rehashes: o.rehashes}, Observer: progress,
	}
	if !o.selection.isDryRun {
		return tree.Download(command.Context(), archive, o.tree)
	}
	changes := bufio.NewWriter(command.OutOrStdout())
	summary, err := tree.Plan(command.Context(), archive, o.tree, func(path string, isDeleted bool) { o.printPlannedChange(changes, path, isDeleted) })
	return summary, errors.Join(err, changes.Flush())
}

// listKeptPaths returns the names, in the output directory, of the files that the command itself needs.
func (o *getOptions) listKeptPaths() (names []string) {
	if o.lock != nil {
		names = append(names, o.lock.Name)
	}
	archiveFile, _ := o.requireArchiveFile() // The client has opened it.
	for _, ownPath := range []string{archiveFile, findCacheDirectory(), o.selection.filesFrom} {
		target, err := filepath.EvalSymlinks(ownPath)
		if ownPath == "" || err != nil {
			continue
		}
		for _, localPath := range []string{ownPath, target} {
			if name, isInside := source.FindNameInTree(o.output, localPath); isInside {
				names = append(names, name)
			}
		}
	}
	return names
}

func (o *getOptions) printPlannedChange(output io.Writer, path string, isDeleted bool) {
	switch {
	case o.json || o.isQuiet:
	case isDeleted:
		printLine(output, "delete    %s", escapeText(path))
	default:
		printLine(output, "download  %s", escapeText(path))
	}
}

func (o *getOptions) saveAndReportTree(command *cobra.Command, archive *client.Client, found selectedFiles) error {
	summary, err := o.saveTree(command, archive, found)
	if err != nil {
		return err
	}
	o.selection.warnOfUnusedIncludes(command)
	return o.printSummary(command, found.reportEpoch(), o.output, summary)
}

func (o *getOptions) printSummary(command *cobra.Command, epoch epochReport, outputPath string, summary localcopy.Summary) error {
	if o.json {
		return printJSON(command.OutOrStdout(), struct {
			epochReport
			Output   string `json:"output"`
			IsDryRun bool   `json:"dry_run,omitempty"`
			localcopy.Summary
		}{epoch, outputPath, o.selection.isDryRun, summary})
	}
	output := o.selectDiagnostics(command)
	if o.selection.isDryRun {
		output = command.OutOrStdout()
	}
	if o.tree.DeletesExtra {
		printLine(output, "%s %d files that the archive lacks", o.selectVerb("Deleted", "Would delete"), summary.DeletedCount)
	}
	printLine(output, "%s %d files of epoch %d in %s: %s %s, %d files already correct", o.selectVerb("Saved", "Would save"), summary.FileCount, epoch.Epoch,
		escapeText(outputPath), formatBytes(summary.DownloadedByteCount), o.selectVerb("downloaded and verified", "to download"), summary.UnchangedCount)
	return nil
}
