package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func init() { registerCommand(newUsageCommand) }

// directoryUsage totals the selected files under a directory, or one file.
type directoryUsage struct {
	Path      string `json:"path"`
	FileCount int64  `json:"file_count"`
	ByteCount int64  `json:"byte_count"`
	// RetiredCount is the number of those files that have been retired since the epoch.
	RetiredCount int64 `json:"retired_count,omitempty"`
}

func newUsageCommand(global *globalOptions) *cobra.Command {
	var flags selectionFlags
	var depth uint
	command := &cobra.Command{
		Use:   "du [PATH]",
		Short: "Show the number and the size of the files in a directory",
		Example: `  mirrormesh du surveys
  mirrormesh du surveys --depth 1 --include '*.csv'`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.run(global, command, strings.Join(arguments, ""), func(_ *client.Client, found selectedFiles) error {
				return printUsage(global, command, found, depth)
			})
		},
	}
	command.Flags().UintVarP(&depth, "depth", "d", 0, "also show each directory up to `N` levels below PATH")
	flags.addTo(command, "")
	return command
}

// printUsage prints each directory down to depth after those under it, and so the total last.
func printUsage(global *globalOptions, command *cobra.Command, found selectedFiles, depth uint) error {
	total, subdirectories, err := sumUsage(found, depth)
	if err != nil {
		return err
	}
	result := struct {
		epochReport
		directoryUsage
		Directories []directoryUsage `json:"directories,omitempty"`
	}{found.reportEpoch(), total, subdirectories}
	return global.printResult(command, result, func(output io.Writer) {
		for _, usage := range append(subdirectories, total) {
			line := fmt.Sprintf("%10s  %9d files  %s", formatBytes(usage.ByteCount), usage.FileCount, escapeText(usage.Path))
			if usage.RetiredCount > 0 {
				line += fmt.Sprintf("  (%d retired since)", usage.RetiredCount)
			}
			printLine(output, "%s", line)
		}
	})
}

func sumUsage(found selectedFiles, depth uint) (total directoryUsage, subdirectories []directoryUsage, _ error) {
	// open has the directories of the latest file, from the top.
	open := []directoryUsage{{Path: found.directory + "/"}}
	closeDirectoriesWithout := func(path string) {
		for last := len(open) - 1; last > 0 && !strings.HasPrefix(path, open[last].Path); last-- {
			subdirectories, open = append(subdirectories, open[last]), open[:last]
		}
	}
	for file, err := range found.files {
		if err != nil {
			return total, nil, err
		}
		closeDirectoriesWithout(file.Path)
		for found.file == nil && uint(len(open)) <= depth {
			parent := strings.TrimPrefix(open[len(open)-1].Path, "/")
			name, _, isDirectory := strings.Cut(file.Path[len(parent):], "/")
			if !isDirectory {
				break
			}
			open = append(open, directoryUsage{Path: parent + name + "/"})
		}
		for index := range open {
			open[index].FileCount++
			open[index].ByteCount += file.Size
			open[index].RetiredCount += int64(min(1, file.RetiredEpoch))
		}
	}
	closeDirectoriesWithout("")
	if found.file != nil {
		open[0].Path = found.file.Path
	}
	return open[0], subdirectories, nil
}
