package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/publish"
)

func init() {
	registerCommand(newTagCommand)
	registerCommand(newTagsCommand)
}

func newTagCommand(global *globalOptions) *cobra.Command {
	var keyFile string
	var epoch uint64
	command := &cobra.Command{
		Use: "tag DIRECTORY NAME", Short: "Give a version of a directory a permanent name", Args: cobra.ExactArgs(2),
		Long:              "Give a directory, as it is now or in --epoch, a permanent name. A tag is never moved or deleted.",
		Example:           "  mirrormesh tag surveys/2026 v1.0 --key publisher.key",
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := client.LoadKey(keyFile)
			if err != nil {
				return err
			}
			directory, name := unescapePath(arguments[0]), arguments[1]
			global.isOneCommand = true
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				taggedEpoch, err := archive.NewPublisher(key).CreateTag(command.Context(), directory, name, epoch)
				if err != nil {
					return err
				}
				return global.printResult(command, map[string]any{"directory": directory, "name": name, "epoch": taggedEpoch}, func(output io.Writer) {
					printLine(output, "Tag %s names %s in epoch %d", name, escapeText(directory), taggedEpoch)
				})
			})
		},
	}
	command.Flags().StringVar(&keyFile, "key", "", "sign with the publisher key in `FILE`")
	_ = command.MarkFlagRequired("key") // It fails only for an unknown flag.
	addEpochFlag(command, &epoch)
	return command
}

func newTagsCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use: "tags DIRECTORY", Short: "List the tags of a directory", Args: cobra.ExactArgs(1),
		Long:              "List the tags of a directory. Each line has a name, its epoch and its publisher. Pass the name to --tag.",
		Example:           "  mirrormesh tags surveys/2026",
		ValidArgsFunction: global.completeArchivePath,
		RunE: func(command *cobra.Command, arguments []string) error {
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				directory := unescapePath(arguments[0])
				tags, err := archive.ListTags(command.Context(), directory)
				if err == nil && len(tags) == 0 {
					err = warnOfUnknownDirectory(command, archive, directory, archive.Epoch().Number)
				}
				if err != nil {
					return err
				}
				return global.printResult(command, map[string]any{"tags": tags}, func(output io.Writer) {
					for _, tag := range tags {
						printLine(output, "%s\t%d\t%s", tag.Name, tag.Epoch, tag.Publisher)
					}
				})
			})
		},
	}
}

// checkTagIsFree refuses, before anything changes, a publish whose tag exists. A repetition that changes no file passes.
func checkTagIsFree(ctx context.Context, archive *client.Client, publisher *client.Publisher, flags publishFlags, files iter.Seq2[client.SourceFile, error], options client.PublishOptions) error {
	tagged, err := openSnapshotWithin(ctx, archive, publisher.Timeout, client.SnapshotOptions{Directory: flags.archivePath, Tag: flags.tag})
	if errors.Is(err, client.ErrNotFound) {
		return checkPlanKeepsTagsBelow(ctx, archive, publisher, flags, files, options)
	} else if err != nil {
		return err
	}
	options.DryRun = true
	plan, err := publisher.PublishSorted(ctx, files, options)
	if err == nil && plan.AddedCount+plan.ReplacedCount+plan.DeletedCount > 0 {
		return fmt.Errorf("%w: tag %q already names epoch %d, and a tag never changes; nothing was saved", client.ErrConflict, flags.tag, tagged.Epoch().Number)
	}
	return err
}

// checkPlanKeepsTagsBelow refuses a publish after which a directory below it would differ from its own tag of the same name.
func checkPlanKeepsTagsBelow(ctx context.Context, archive *client.Client, publisher *client.Publisher, flags publishFlags, files iter.Seq2[client.SourceFile, error], options client.PublishOptions) error {
	directory, err := listing.ParseDirectory(flags.archivePath)
	if err != nil {
		return err
	}
	tags, conflict := (*publish.Publisher)(publisher).CheckTagsBelow(ctx, directory, flags.tag, archive.Epoch().Number)
	if len(tags) > 0 {
		options.DryRun = true
		options.OnPlanned = func(_ int, file client.PublishedFile) {
			for _, tag := range tags {
				if conflict == nil && file.Action != client.ActionUnchanged && strings.HasPrefix(file.Path, tag.Directory+"/") {
					conflict = publish.NewTagConflictError(tag, file.Path)
				}
			}
		}
		_, err = publisher.PublishSorted(ctx, files, options)
	}
	if conflict != nil {
		return fmt.Errorf("%w; nothing was saved", conflict)
	}
	return err
}
