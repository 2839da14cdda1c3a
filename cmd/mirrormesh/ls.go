package main

import (
	"context"
	"fmt"
	"iter"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func init() { registerCommand(newListCommand) }

// listedItem is a file, or a directory if File is nil.
type listedItem struct {
	Path string `json:"path"`
	Type string `json:"type"`
	*client.File
}

func newFileItem(file client.File) listedItem { return listedItem{file.Path, "file", &file} }

func newListCommand(global *globalOptions) *cobra.Command {
	var recursive, isLong bool
	var flags selectionFlags
	command := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List a directory, with proof that the listing is complete",
		Example: `  mirrormesh ls
  mirrormesh ls -rl surveys --epoch 1200 --include '*.csv'`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.run(global, command, strings.Join(arguments, ""), func(archive *client.Client, found selectedFiles) error {
				items := listItems(found, recursive)
				if !recursive && found.file == nil && found.selector == nil {
					items = listChildren(command.Context(), archive, found.directory, found.epoch.Number)
				}
				retired := retiredWarning{diagnostics: command.ErrOrStderr()}
				defer retired.printOmittedCount()
				jsonFields := fmt.Sprintf(`"epoch": %d`, found.epoch.Number)
				if found.epoch.IsUnconfirmed {
					jsonFields += `, "unconfirmed": true`
				}
				return printListing(global, command.OutOrStdout(), jsonFields, "entries", items, func(item listedItem) string {
					retired.checkFile(item.File)
					return item.format(isLong)
				})
			})
		},
	}
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "list every file under the directory")
	command.Flags().BoolVarP(&isLong, "long", "l", false, "also print each file's size in bytes and modification time (UTC)")
	flags.addTo(command, totalsOnlyUsage)
	return command
}

// listItems yields the files. Unless recursive is set, a subdirectory stands for those under it.
func listItems(found selectedFiles, recursive bool) iter.Seq2[listedItem, error] {
	return func(yield func(listedItem, error) bool) {
		var previousPath string
		for file, err := range found.files {
			item := newFileItem(file)
			name, _, isNested := strings.Cut(strings.TrimPrefix(file.Path, found.directory+"/"), "/")
			if isNested && !recursive && found.file == nil {
				item = listedItem{Path: path.Join(found.directory, name) + "/", Type: "directory"}
			}
			if (err != nil || item.Path != previousPath) && !yield(item, err) {
				return
			}
			previousPath = item.Path
		}
	}
}

// listChildren is listItems without a selection. It does not read the files of subdirectories.
func listChildren(ctx context.Context, archive *client.Client, directory string, epoch uint64) iter.Seq2[listedItem, error] {
	return func(yield func(listedItem, error) bool) {
		archive.List(ctx, directory, client.ListOptions{Epoch: epoch})(func(child client.Child, err error) bool {
			if child.IsDirectory() {
				return yield(listedItem{Path: path.Join(directory, child.Name) + "/", Type: "directory"}, err)
			}
			return yield(newFileItem(child.File), err)
		})
	}
}

func (item listedItem) format(isLong bool) string {
	switch {
	case !isLong:
		return item.Path
	case item.File == nil:
		return fmt.Sprintf("%14s  %19s  %s", "-", "-", item.Path)
	case item.RetiredEpoch != 0:
		return fmt.Sprintf("%14s  %s  %s", "retired", item.Modified.Format(time.DateTime), item.Path)
	default:
		return fmt.Sprintf("%14d  %s  %s", item.Size, item.Modified.Format(time.DateTime), item.Path)
	}
}
