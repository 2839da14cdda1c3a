package main

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
)

// maxDownloadThreadCount threads verify faster than any link. More only add wakeups.
const maxDownloadThreadCount = 8

func (o *getOptions) downloadTree(command *cobra.Command, archive *client.Client, directory string) error {
	ctx := command.Context()
	directory, err := parseDirectoryArgument(directory)
	if err != nil {
		return err
	}
	epoch := o.read.Epoch
	if o.deletesExtra {
		newest, err := archive.Refresh(ctx)
		if err != nil {
			return fmt.Errorf("--delete needs a confirmed epoch, so nothing was changed: %w", err)
		}
		epoch = cmp.Or(epoch, newest.Number)
	}
	epoch, file, err := locatePath(ctx, archive, directory, epoch)
	isAbsent := errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrRetired)
	if o.deletesExtra && file != nil && (err == nil || isAbsent) {
		// --delete applies to a path that is no directory only if it once was one, so a misspelled name deletes nothing.
		wasRetired, lookupErr := archive.HasRetiredFiles(ctx, directory, epoch)
		switch {
		case lookupErr != nil:
			return lookupErr
		case wasRetired && isAbsent:
			summary, deleteErr := o.saveTree(command, archive, localcopy.Tree{Files: func(func(client.File, error) bool) {}})
			printLine(o.selectDiagnostics(command), "Deleted %d files of the retired or deleted directory", summary.DeletedCount)
			return cmp.Or(deleteErr, err)
		case wasRetired:
			files := func(yield func(client.File, error) bool) { yield(*file, nil) }
			return o.saveAndReportTree(command, archive, localcopy.Tree{Files: files, Directory: path.Dir(directory)}, epoch)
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
	if o.output == "" {
		o.output, err = filepath.Localize(path.Base(directory))
		if err != nil {
			return newUsageError("%q does not end in a valid local directory name; name one with -o", directory)
		}
	}
	return o.saveAndReportTree(command, archive, localcopy.Tree{Files: archive.Walk(ctx, directory, epoch), Directory: directory}, epoch)
}

// saveTree downloads tree.Files, which are under tree.Directory, to o.output.
func (o *getOptions) saveTree(command *cobra.Command, archive *client.Client, tree localcopy.Tree) (localcopy.Summary, error) {
	local, err := openOutputDirectory(o.output)
	if err != nil {
		return localcopy.Summary{}, err
	}
	defer func() { _ = local.Close() }()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxDownloadThreadCount)))
	progress := startProgress(o.selectDiagnostics(command), "Downloading")
	defer progress.stop()
	tree.Local, tree.WorkerCount, tree.Observer = local, o.jobCount, progress
	return tree.Download(command.Context(), archive, o.deletesExtra)
}

func (o *getOptions) saveAndReportTree(command *cobra.Command, archive *client.Client, tree localcopy.Tree, epoch uint64) error {
	summary, err := o.saveTree(command, archive, tree)
	if err != nil {
		return err
	}
	if o.json {
		return printJSON(command.OutOrStdout(), struct {
			Epoch  uint64 `json:"epoch"`
			Output string `json:"output"`
			localcopy.Summary
		}{epoch, o.output, summary})
	}
	if o.deletesExtra {
		printLine(o.selectDiagnostics(command), "Deleted %d files that the archive lacks", summary.DeletedCount)
	}
	printLine(o.selectDiagnostics(command), "Saved %d files of epoch %d in %s: %s downloaded and verified, %d files already correct",
		summary.FileCount, epoch, escapeText(o.output), formatBytes(summary.DownloadedByteCount), summary.UnchangedCount)
	return nil
}
