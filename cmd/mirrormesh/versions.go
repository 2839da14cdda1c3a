package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

func init() { registerCommand(newVersionsCommand) }

func newVersionsCommand(global *globalOptions) *cobra.Command {
	var recursive bool
	command := &cobra.Command{
		Use:   "versions PATH",
		Short: "List every version of a file, and the space that old versions take",
		Long: `List every version of a file, with proof that the list is complete. Each line has the first epoch of
the version, its state, its size in bytes, its path and its publishers.
Pass that epoch to get --epoch or retire --epoch.`,
		Example: `  mirrormesh versions surveys/2026/results.csv
  mirrormesh versions -r surveys`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				return printVersions(command, global, archive, unescapePath(arguments[0]), recursive)
			})
		},
	}
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "list the versions of every file under PATH")
	return command
}

func printVersions(command *cobra.Command, global *globalOptions, archive *client.Client, path string, recursive bool) error {
	var versionCount, supersededCount, supersededBytes int64
	versions := func(yield func(client.Version, error) bool) {
		for version, err := range archive.Versions(command.Context(), path, recursive) {
			versionCount++
			if version.State == client.StateSuperseded {
				supersededCount++
				supersededBytes += version.Size
			}
			if !yield(version, err) {
				return
			}
		}
		if versionCount == 0 {
			yield(client.Version{}, fmt.Errorf("path %q: %w in any epoch; a directory needs -r", path, client.ErrNotFound))
		}
	}
	err := printListing(global, command.OutOrStdout(), fmt.Sprintf(`"recursive": %t`, recursive), "versions", versions, func(version client.Version) string {
		return fmt.Sprintf("%10d  %-10s  %14d  %s%s", version.AddedEpoch, version.State, version.Size, version.Path, formatSigners(version))
	})
	if err == nil && !global.json {
		printLine(command.OutOrStdout(), "Old versions: %d (%s)", supersededCount, formatBytes(supersededBytes))
	}
	return err
}

// formatSigners returns the end of a line of `versions`, which is empty for changes before format 4.
func formatSigners(version client.Version) string {
	var events []string
	for index, signer := range []*client.Signer{version.AddedBy, version.SupersededBy, version.RetiredBy} {
		if signer != nil {
			events = append(events, []string{"added", "superseded", "retired"}[index]+" by "+signer.String())
		}
	}
	if len(events) == 0 {
		return ""
	}
	return "  (" + strings.Join(events, ", ") + ")"
}

func getVersionKey(file client.File) manifest.Key {
	return manifest.Key{Path: file.Path, AddedEpoch: file.AddedEpoch}
}

// formatVersion returns the path of file, with its first epoch unless it is live.
func formatVersion(file client.File) string {
	if file.SupersededEpoch == 0 && file.RetiredEpoch == 0 {
		return escapeText(file.Path)
	}
	return fmt.Sprintf("%s (version of epoch %d)", escapeText(file.Path), file.AddedEpoch)
}

func printVersionSample(output io.Writer, title string, files []client.File) {
	var byteCount int64
	for _, file := range files {
		byteCount += file.Size
	}
	printLine(output, "%s: %d (%s)", title, len(files), formatBytes(byteCount))
	printSample(output, files, formatVersion)
}
