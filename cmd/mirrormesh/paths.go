package main

import (
	"context"
	"errors"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

const (
	completionTimeout  = 3 * time.Second
	maxCompletionCount = 1000
)

// escapedPathPattern matches a top-level name whose leading slash tells it from a hash reference.
var escapedPathPattern = regexp.MustCompile(`^/((?:blake3|sha256):[^/]*)$`)

// unescapePath returns the archive path of an argument that cannot be a hash reference.
func unescapePath(argument string) string { return escapedPathPattern.ReplaceAllString(argument, "$1") }

// escapePath returns the reference that names the archive path, even if that looks like a hash reference.
func escapePath(path string) string {
	if escapedPathPattern.MatchString("/" + path) {
		return "/" + path
	}
	return path
}

// parseDirectoryArgument removes one trailing slash. The library would remove a second one, and then list
// paths that do not start with the result.
func parseDirectoryArgument(argument string) (string, error) {
	if strings.HasSuffix(argument, "//") {
		return "", newUsageError("path %q must not have an empty segment", argument)
	}
	return strings.TrimSuffix(argument, "/"), nil
}

// addEpochFlag adds --epoch. It rejects 0, which in the library selects the newest epoch.
func addEpochFlag(command *cobra.Command, epoch *uint64) {
	command.Flags().Func("epoch", "use the archive as it was in epoch `N` (default: the newest)", func(text string) (err error) {
		*epoch, err = strconv.ParseUint(text, 10, 64)
		if err != nil || *epoch == 0 {
			return errors.New("an epoch is a whole number from 1")
		}
		return nil
	})
}

// addVersionFlags adds --epoch and --tag.
func addVersionFlags(command *cobra.Command, epoch *uint64, tag *string) {
	addEpochFlag(command, epoch)
	addTagFlag(command, tag, "use the version that has the tag `NAME`")
}

// addTagFlag adds --tag. It rejects "", which in the library selects the newest epoch.
func addTagFlag(command *cobra.Command, tag *string, usage string) {
	command.Flags().Func("tag", usage, func(name string) error {
		*tag = name
		return changeset.Tag{Name: name}.Validate()
	})
}

// completeArchivePath is the shell completion of a first argument that is a path in the archive.
func (g *globalOptions) completeArchivePath(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	directive := cobra.ShellCompDirectiveNoFileComp
	if len(arguments) > 0 {
		return nil, directive
	}
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	nameStart := strings.LastIndex(prefix, "/") + 1
	directory, name := prefix[:nameStart], prefix[nameStart:]
	var completions []cobra.Completion
	err := g.runWithClient(io.Discard, func(archive *client.Client) error {
		// Listing from just before name includes a child that equals it.
		for child, err := range archive.List(ctx, directory, client.ListOptions{After: strings.ToValidUTF8(name[:max(0, len(name)-1)], "")}) {
			isMatch := strings.HasPrefix(child.Name, name)
			if err != nil || !isMatch && child.Name > name || len(completions) == maxCompletionCount {
				return err
			}
			if isMatch && escapeText(child.Name) == child.Name {
				completions = append(completions, directory+child.Name)
				if child.IsDirectory() {
					directive |= cobra.ShellCompDirectiveNoSpace
				}
			}
		}
		return nil
	})
	if err != nil {
		cobra.CompDebugln(err.Error(), false)
	}
	return completions, directive
}
