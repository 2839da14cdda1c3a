package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
)

func init() { registerCommand(newVerifyCommand) }

type verifyOptions struct {
	archivePath string
	epoch       uint64
	ignoreExtra bool
}

func newVerifyCommand(global *globalOptions) *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify DIRECTORY --as PATH",
		Short: "Check a local copy against the manifest",
		Long: `Hash a local directory or file and compare it with the certified manifest.

It downloads no file. It lists each file that is modified, missing, extra or
unreadable, and then exits with code 6.`,
		Example: `  mirrormesh verify copy --as surveys/2026
  mirrormesh verify results.csv --as surveys/2026/results.csv --epoch 1200`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !command.Flags().Changed("as") {
				return newUsageError("--as PATH is required; use --as / for the whole archive")
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				comparison, err := options.compare(command, archive, arguments[0])
				if err != nil {
					return err
				}
				return printComparison(global, command, options.epoch, comparison)
			})
		},
	}
	command.Flags().StringVar(&options.archivePath, "as", "", "`PATH` in the archive that DIRECTORY is a copy of")
	command.Flags().BoolVar(&options.ignoreExtra, "ignore-extra", false, "accept local files that the archive lacks")
	addEpochFlag(command, &options.epoch)
	return command
}

// compare also sets o.epoch to the epoch that it used.
func (o *verifyOptions) compare(command *cobra.Command, archive *client.Client, localPath string) (localcopy.Comparison, error) {
	ctx := command.Context()
	comparison := localcopy.Comparison{Mismatches: []localcopy.Mismatch{}}
	directory, err := parseDirectoryArgument(o.archivePath)
	if err != nil {
		return comparison, err
	}
	localPath, err = filepath.EvalSymlinks(localPath)
	if err != nil {
		return comparison, err
	}
	var file *client.File
	o.epoch, file, err = locatePath(ctx, archive, directory, o.epoch)
	if err != nil {
		return comparison, err
	}
	name := filepath.Base(localPath)
	if file != nil {
		localPath = filepath.Dir(localPath)
	}
	local, err := os.OpenRoot(localPath)
	if err != nil {
		return comparison, err
	}
	defer func() { _ = local.Close() }()
	if file != nil {
		state, err := localcopy.CompareFile(local, name, *file)
		comparison.Record(name, state, err)
		return comparison, nil
	}
	progress := startProgress(command.ErrOrStderr(), "Verifying")
	defer progress.stop()
	tree := localcopy.Tree{Files: archive.Walk(ctx, directory, o.epoch), Directory: directory, Local: local, WorkerCount: runtime.GOMAXPROCS(0), Observer: progress}
	return tree.Compare(ctx, !o.ignoreExtra)
}

func printComparison(global *globalOptions, command *cobra.Command, epoch uint64, comparison localcopy.Comparison) error {
	result := struct {
		Epoch uint64 `json:"epoch"`
		localcopy.Comparison
	}{epoch, comparison}
	err := global.printResult(command, result, func(output io.Writer) {
		for _, mismatch := range comparison.Mismatches {
			printLine(output, "%-10s  %s", mismatch.State, escapeText(strings.TrimSuffix(mismatch.Path+": "+mismatch.Error, ": ")))
		}
		printLine(output, "%d files match epoch %d", comparison.EqualCount, epoch)
	})
	if err == nil && len(comparison.Mismatches) > 0 {
		err = fmt.Errorf("%w: %d files do not match", client.ErrVerification, len(comparison.Mismatches))
	}
	return err
}
