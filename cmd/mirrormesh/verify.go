package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
)

func init() { registerCommand(newVerifyCommand) }

type verifyOptions struct {
	archivePath string
	selection   selectionFlags
	ignoreExtra bool
}

func newVerifyCommand(global *globalOptions) *cobra.Command {
	options := verifyOptions{selection: selectionFlags{keepsListing: true}}
	command := &cobra.Command{
		Use:   "verify DIRECTORY --as PATH",
		Short: "Check a local copy against the manifest",
		Long: `Hash a local directory or file and compare it with the certified manifest.

It reads every selected file, and downloads none. It lists each file that is
modified, missing, extra or unreadable, and then exits with code 6.`,
		Example: `  mirrormesh verify copy --as surveys/2026
  mirrormesh verify results.csv --as surveys/2026/results.csv --epoch 1200`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("as") {
				return newUsageError("--as PATH is required; use --as / for the whole archive")
			}
			return options.selection.run(global, command, options.archivePath, func(_ *client.Client, found selectedFiles) error {
				comparison, err := options.compare(command, found, arguments[0])
				if err != nil {
					return err
				}
				retired := retiredWarning{diagnostics: command.ErrOrStderr()}
				for _, file := range comparison.Retired {
					retired.checkFile(&file)
				}
				retired.retiredCount = int(comparison.RetiredCount)
				retired.printOmittedCount()
				return printComparison(global, command, found.reportEpoch(), comparison)
			})
		},
	}
	command.Flags().StringVar(&options.archivePath, "as", "", "`PATH` in the archive that DIRECTORY is a copy of")
	command.Flags().BoolVar(&options.ignoreExtra, "ignore-extra", false, "accept local files that the archive lacks")
	options.selection.addTo(command, totalsOnlyUsage)
	return command
}

// compare corrects the hash cache, so that a later get replaces a file whose bytes have decayed.
func (o *verifyOptions) compare(command *cobra.Command, found selectedFiles, localPath string) (localcopy.Comparison, error) {
	comparison := localcopy.Comparison{Mismatches: []localcopy.Mismatch{}}
	localPath, err := filepath.EvalSymlinks(localPath)
	if err != nil {
		return comparison, err
	}
	name, openCache := filepath.Base(localPath), hashcache.Open
	if found.file != nil {
		localPath, openCache = filepath.Dir(localPath), hashcache.OpenForOneFile
	}
	local, err := os.OpenRoot(localPath)
	if err != nil {
		return comparison, err
	}
	defer func() { _ = local.Close() }()
	comparer := localcopy.Comparer{Cache: openCache(findCacheDirectory(), localPath), Rehashes: true}
	defer comparer.Cache.Close()
	if found.file != nil {
		state, err := comparer.CompareFile(command.Context(), local, name, *found.file)
		comparison.Record(name, state, err)
		comparison.RecordRetirement(*found.file)
		return comparison, context.Cause(command.Context())
	}
	progress := startProgress(command.ErrOrStderr(), "Verifying")
	defer progress.stop()
	tree := localcopy.Tree{Files: found.files, Directory: found.directory, Selector: found.selector, Local: local, Comparer: comparer, Observer: progress}
	return tree.Compare(command.Context(), !o.ignoreExtra)
}

func printComparison(global *globalOptions, command *cobra.Command, epoch epochReport, comparison localcopy.Comparison) error {
	result := struct {
		epochReport
		localcopy.Comparison
	}{epoch, comparison}
	err := global.printResult(command, result, func(output io.Writer) {
		for _, mismatch := range comparison.Mismatches {
			printLine(output, "%-10s  %s", mismatch.State, escapeText(strings.TrimSuffix(mismatch.Path+": "+mismatch.Error, ": ")))
		}
		printLine(output, "%d files match epoch %d", comparison.EqualCount, epoch.Epoch)
	})
	if err == nil && len(comparison.Mismatches) > 0 {
		err = fmt.Errorf("%w: %d files do not match", client.ErrVerification, len(comparison.Mismatches))
	}
	return err
}
