package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func init() { registerCommand(newDiffCommand) }

func newDiffCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "diff N M [DIRECTORY]",
		Short: "List the files that differ between two epochs",
		Long: `List the files that differ between epochs N and M, with proof that none is omitted.

Each line starts with "added", "deleted", "retired" or "replaced". Lines with "retired-version" follow
for the other versions that were retired after N and up to M. Epoch 0 is the empty archive.
N and M may be tags of DIRECTORY. A whole number is always an epoch.
Standard error names the publishers, and --json names the publisher of each path.`,
		Example: `  mirrormesh diff 1200 1450
  mirrormesh diff v1.0 v1.1 surveys --json`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) (err error) {
				directory := strings.Join(arguments[2:], "")
				var epochs [2]uint64
				for index := range epochs {
					if epochs[index], err = resolveVersion(command.Context(), archive, directory, arguments[index]); err != nil {
						return err
					}
				}
				if directory != "" && isOnlyFile(command.Context(), archive, directory, epochs) {
					return newUsageError("%q is a file, but diff compares a directory; name its parent", directory)
				}
				if err := printDiff(command, global, archive, directory, epochs[0], epochs[1]); err != nil || directory == "" {
					return err
				}
				return warnOfUnknownDirectory(command, archive, directory, max(epochs[0], epochs[1]))
			})
		},
	}
}

// resolveVersion returns the epoch that text names, as a number or as a tag of directory.
func resolveVersion(ctx context.Context, archive *client.Client, directory, text string) (uint64, error) {
	epoch, err := strconv.ParseUint(text, 10, 64)
	if err == nil {
		return epoch, nil
	}
	snapshot, err := archive.OpenSnapshot(ctx, client.SnapshotOptions{Directory: unescapePath(directory), Tag: text})
	if text == "" || errors.Is(err, client.ErrNotFound) {
		return 0, newUsageError("version %q must be a whole number, or a tag of the directory %q", text, cmp.Or(directory, "/"))
	}
	if err != nil {
		return 0, err
	}
	return snapshot.Epoch().Number, nil
}

func printDiff(command *cobra.Command, global *globalOptions, archive *client.Client, directory string, fromEpoch, toEpoch uint64) error {
	retired := []client.File{}
	for file, err := range archive.ListRetiredVersions(command.Context(), directory, fromEpoch, toEpoch) {
		if err != nil {
			return err
		}
		retired = append(retired, file)
	}
	encoded, err := json.Marshal(retired)
	if err != nil {
		return err
	}
	fields := fmt.Sprintf(`"from_epoch": %d, "to_epoch": %d, "retired_versions": %s`, fromEpoch, toEpoch, encoded)
	differences := archive.Diff(command.Context(), directory, fromEpoch, toEpoch)
	pathCounts := map[string]int{}
	err = printListing(global, command.OutOrStdout(), fields, "changes", differences, func(difference client.Difference) string {
		if difference.Publisher != nil {
			pathCounts[difference.Publisher.String()]++
		}
		return fmt.Sprintf("%-8s  %s", difference.Kind, difference.Path)
	})
	for _, file := range retired {
		if err == nil && !global.json {
			_, err = fmt.Fprintln(command.OutOrStdout(), "retired-version ", formatVersion(file))
		}
	}
	for _, publisher := range slices.Sorted(maps.Keys(pathCounts)) {
		printLine(command.ErrOrStderr(), "Paths changed by %s: %d", publisher, pathCounts[publisher])
	}
	return err
}

// isOnlyFile reports whether path is a file in one of epochs and a directory in none. The diff of
// such a path is empty even if the file changed. A failed lookup is left for the diff to report.
func isOnlyFile(ctx context.Context, archive *client.Client, path string, epochs [2]uint64) (isFile bool) {
	for _, epoch := range epochs {
		if epoch == 0 {
			continue
		}
		if checkDirectory(ctx, archive, path, epoch) == nil {
			return false
		}
		_, err := archive.Resolve(ctx, path, epoch)
		isFile = isFile || err == nil
	}
	return isFile
}

// warnOfUnknownDirectory explains the empty diff of a misspelled directory.
func warnOfUnknownDirectory(command *cobra.Command, archive *client.Client, directory string, epoch uint64) error {
	isKnown, err := archive.HasVersion(command.Context(), directory, epoch)
	if err == nil && !isKnown {
		printLine(command.ErrOrStderr(), "warning: no epoch up to %d has the directory %q", epoch, directory)
	}
	return err
}
