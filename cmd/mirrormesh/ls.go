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
	var epoch uint64
	command := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List a directory, with proof that the listing is complete",
		Example: `  mirrormesh ls
  mirrormesh ls -rl surveys --epoch 1200`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			directory, err := parseDirectoryArgument(strings.Join(arguments, ""))
			if err != nil {
				return err
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				epoch, file, err := locatePath(ctx, archive, directory, epoch)
				if err != nil {
					return err
				}
				items := listItems(ctx, archive, directory, epoch, recursive)
				if file != nil {
					items = func(yield func(listedItem, error) bool) { yield(newFileItem(*file), nil) }
				}
				retired := retiredWarning{diagnostics: command.ErrOrStderr()}
				defer retired.printOmittedCount()
				return printListing(global, command.OutOrStdout(), fmt.Sprintf(`"epoch": %d`, epoch), "entries", items, func(item listedItem) string {
					retired.checkFile(item.File)
					return item.format(isLong)
				})
			})
		},
	}
	command.Flags().BoolVarP(&recursive, "recursive", "r", false, "list every file under the directory")
	command.Flags().BoolVarP(&isLong, "long", "l", false, "also print each file's size in bytes and modification time (UTC)")
	addEpochFlag(command, &epoch)
	return command
}

func listItems(ctx context.Context, archive *client.Client, directory string, epoch uint64, recursive bool) iter.Seq2[listedItem, error] {
	return func(yield func(listedItem, error) bool) {
		if recursive {
			archive.Walk(ctx, directory, epoch)(func(file client.File, err error) bool { return yield(newFileItem(file), err) })
			return
		}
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
