package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func init() { registerCommand(newPublisherCommand) }

func newPublisherCommand(global *globalOptions) *cobra.Command {
	newKeyCommand := func(verb, summary string, kind membership.ChangeKind) *cobra.Command {
		return attachDraftFlow(global, &cobra.Command{
			Use: verb + " PUBLIC_KEY", Short: summary, Long: " It needs the admins.", Args: cobra.ExactArgs(1),
			Example: "  mirrormesh publisher " + verb + " $(mirrormesh keygen --show laboratory.key) --key admin.key",
		}, func(_ changeContext, arguments []string) (membership.Change, error) {
			keys, err := parsePublicKeys(arguments...)
			return membership.Change{Kind: kind, Keys: keys}, err
		})
	}
	group := &cobra.Command{Use: "publisher", Short: "List, add and revoke publisher keys", Example: "  mirrormesh publisher list"}
	group.AddCommand(
		newKeyCommand("add", "Let a key publish and retire files", membership.AddPublisher),
		newKeyCommand("revoke", "Revoke a publisher key for good; its files stay", membership.RevokePublisher),
		&cobra.Command{
			Use: "list", Short: "List the publisher keys", Example: "  mirrormesh publisher list", Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				return global.runWithMembership(command, func(state changeContext) error {
					return printPublishers(command, global, state.members.Publishers)
				})
			},
		},
	)
	return group
}

func printPublishers(command *cobra.Command, global *globalOptions, publishers []membership.Publisher) error {
	rows := []map[string]any{}
	for _, publisher := range publishers {
		state := "active"
		if publisher.Revoked {
			state = "revoked"
		}
		rows = append(rows, map[string]any{"key": publisher.Key, "state": state})
	}
	return global.printResult(command, map[string]any{"publishers": rows}, func(output io.Writer) {
		for _, row := range rows {
			printLine(output, "%s\t%s", row["key"], row["state"])
		}
	})
}
