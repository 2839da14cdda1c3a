package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/export"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

func init() { registerCommand(newExportCommand) }

var listWriters = map[string]func(export.Listing, io.Writer) error{
	"sha256sum": export.Listing.WriteChecksums, "pooch": export.Listing.WritePoochRegistry, "datalad": export.Listing.WriteDataLadTable,
}

type exportFlags struct {
	output, baseURL string
	selection       selectionFlags
}

func newExportCommand(global *globalOptions) *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export sha256sum|pooch|datalad|bag [DIRECTORY]",
		Short: "Write a directory's proven file list for another tool",
		Long: `Write a directory's proven file list for another tool. Paths are relative to DIRECTORY, and URLs
name the content, so they never return other bytes. A bag lists its payload in fetch.txt;
'mirrormesh get -r DIRECTORY -o BAG/data' completes it.`,
		Example: `  mirrormesh export sha256sum surveys/2026 -o SHA256SUMS
  mirrormesh export pooch surveys/2026 --url https://data.example.org -o registry.txt
  mirrormesh export bag surveys/2026 --epoch 1200 -o survey-bag`,
		ValidArgs: []string{"sha256sum", "pooch", "datalad", "bag"},
		Args:      cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			format := arguments[0]
			if listWriters[format] == nil && (format != "bag" || flags.output == "") {
				return newUsageError("format %q must be sha256sum, pooch or datalad, or bag with --output", format)
			}
			if err := checkOutputFile(flags.output); err != nil {
				return err
			}
			return flags.selection.run(global, command, append(arguments, "")[1], func(archive *client.Client, found selectedFiles) error {
				return flags.run(command, archive, format, found)
			})
		},
	}
	command.Flags().StringVarP(&flags.output, "output", "o", "", "the `FILE` to write, or the new directory of a bag (default: standard output)")
	command.Flags().StringVar(&flags.baseURL, "url", "", "the server or gateway `URL` to point to (default: the archive's address, else a verified server)")
	flags.selection.addTo(command, totalsOnlyUsage)
	return command
}

func (f exportFlags) selectBaseURL(ctx context.Context, archive *client.Client, format string) (string, error) {
	if f.baseURL != "" {
		baseURL, err := trustfile.ParseServerURL(f.baseURL)
		return baseURL, withExitCode(exitUsage, err)
	}
	if format == "sha256sum" { // It has no URLs.
		return "", nil
	}
	address, err := archive.FetchAddress(ctx)
	if err != nil {
		return "", fmt.Errorf("%w; pass --url to name the server of the exported URLs", err)
	}
	return address, nil
}

func (f exportFlags) run(command *cobra.Command, archive *client.Client, format string, found selectedFiles) (err error) {
	if found.file != nil {
		return fmt.Errorf("directory %q: %w: it is a file", found.directory, client.ErrNotFound)
	}
	f.output, err = resolveParentSegments(f.output)
	if err != nil {
		return fmt.Errorf("find the output directory: %w", err)
	}
	baseURL, err := f.selectBaseURL(command.Context(), archive, format)
	if err != nil {
		return err
	}
	retired := retiredWarning{diagnostics: command.ErrOrStderr()}
	defer retired.printOmittedCount()
	listing := export.Listing{BaseURL: baseURL, Files: func(yield func(client.File, error) bool) {
		for file, err := range found.files {
			retired.checkFile(&file)
			file.Path = strings.TrimPrefix(file.Path, found.directory+"/")
			if !yield(file, err) {
				return
			}
		}
		if err := found.selector.CheckPathsFound(); err != nil { // An incomplete list is not written to a file.
			yield(client.File{}, err)
		}
	}}
	switch {
	case format == "bag":
		return listing.WriteBag(f.output, fmt.Sprintf("mirrormesh:%s/%d/%s", archive.ArchiveID(), found.epoch.Number, found.directory))
	case f.output == "" || f.output == "-":
		return listWriters[format](listing, command.OutOrStdout())
	}
	var list bytes.Buffer // A partial list never has the final name.
	if err := listWriters[format](listing, &list); err != nil {
		return err
	}
	return durable.WriteOutput(f.output, list.Bytes())
}
