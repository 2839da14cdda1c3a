package main

import (
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func init() { registerCommand(newPublisherCommand) }

func newPublisherCommand(global *globalOptions) *cobra.Command {
	group := &cobra.Command{Use: "publisher", Short: "List, add and revoke publisher keys", Example: "  mirrormesh publisher list"}
	group.AddCommand(
		newAddPublisherCommand(global),
		attachDraftFlow(global, &cobra.Command{
			Use: "revoke PUBLIC_KEY", Short: "Revoke a publisher key for good; its files stay", Long: " It needs the admins.", Args: cobra.ExactArgs(1),
			Example: "  mirrormesh publisher revoke $(mirrormesh keygen --show laboratory.key) --key admin.key",
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			keys, err := parsePublicKeys(arguments...)
			return membership.Change{Kind: membership.RevokePublisher, Keys: keys}, err
		}),
		&cobra.Command{
			Use: "list", Short: "List the publisher keys, with their states, names and prefixes", Example: "  mirrormesh publisher list", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return global.runWithMembership(command, func(state changeContext) error {
					return printPublishers(command, global, state.members.Publishers)
				})
			},
		},
	)
	return group
}

func newAddPublisherCommand(global *globalOptions) *cobra.Command {
	var name string
	var prefixes []string
	command := &cobra.Command{
		Use: "add PUBLIC_KEY", Short: "Let a key publish and retire files", Args: cobra.ExactArgs(1),
		Long:    " It needs the admins.\nFor a key that is already a publisher, it changes what --name and --prefix give.",
		Example: "  mirrormesh publisher add $(mirrormesh keygen --show laboratory.key) --name Laboratory --prefix labs/optics --key admin.key",
	}
	command.Flags().StringVar(&name, "name", "", "show this `NAME` for the key's changes")
	command.Flags().StringArrayVar(&prefixes, "prefix", nil, "limit the key to the directory `PATH`; may be repeated; / is every path")
	return attachDraftFlow(global, command, func(state changeContext, arguments []string) (membership.Change, error) {
		keys, err := parsePublicKeys(arguments...)
		if err != nil {
			return membership.Change{}, err
		}
		current, _, isPublisher := state.members.FindPublisher(keys[0])
		change := membership.Change{Kind: membership.AddPublisher, Keys: keys, PublisherName: current.Name, PathPrefixes: current.Prefixes}
		if command.Flags().Changed("name") {
			change.PublisherName = name
		}
		if command.Flags().Changed("prefix") {
			change.PathPrefixes, err = parsePrefixes(prefixes)
		}
		// An update raises the revision even if it changes nothing, and so cancels an earlier one that is still on its way.
		isUpdate := state.members.HasFormat(4) && (command.Flags().Changed("name") || command.Flags().Changed("prefix"))
		if isPublisher && (isUpdate || !state.members.HasEffect(change)) {
			change.Kind = membership.UpdatePublisher
		}
		return change, err
	})
}

// parsePrefixes returns the values of --prefix in the form of [membership.Publisher.Prefixes].
func parsePrefixes(arguments []string) ([]string, error) {
	if slices.Equal(arguments, []string{"/"}) {
		return nil, nil
	}
	for _, prefix := range arguments {
		// An unset variable leaves a trailing slash, and would grant the parent directory.
		if strings.HasSuffix(prefix, "/") || strings.Contains(prefix, "*") || escapeText(prefix) != prefix {
			return nil, newUsageError("--prefix %q must name a directory, without a trailing slash, a wildcard or a control character", prefix)
		}
	}
	prefixes := slices.Compact(slices.Sorted(slices.Values(arguments)))
	if err := membership.ValidatePrefixes(prefixes); err != nil {
		return nil, newUsageError("--prefix: %v", err)
	}
	return prefixes, nil
}

func printPublishers(command *cobra.Command, global *globalOptions, publishers []membership.Publisher) error {
	rows, lines := []map[string]any{}, []string{}
	for _, publisher := range publishers {
		state := "active"
		if publisher.Revoked {
			state = "revoked"
		}
		rows = append(rows, map[string]any{"key": publisher.Key, "state": state, "name": publisher.Name, "prefixes": append([]string{}, publisher.Prefixes...)})
		fields := []string{publisher.Key.String(), state, publisher.Name}
		for _, prefix := range publisher.Prefixes {
			fields = append(fields, escapeText(prefix))
		}
		lines = append(lines, strings.TrimSuffix(strings.Join(fields, "\t"), "\t"))
	}
	return global.printResult(command, map[string]any{"publishers": rows}, func(output io.Writer) {
		for _, line := range lines {
			printLine(output, "%s", line)
		}
	})
}
