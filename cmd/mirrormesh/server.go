package main

import (
	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newServerCommand) }

func newServerCommand(global *globalOptions) *cobra.Command {
	group := &cobra.Command{Use: "server", Short: "Add, update, remove and re-key an operator's servers", Example: "  mirrormesh server remove mirror-b --key operator.key"}
	group.AddCommand(
		newServerAddCommand(global), newServerUpdateCommand(global),
		attachDraftFlow(global, &cobra.Command{
			Use: "remove SERVER", Short: "Remove a server, by name or ID, for good", Args: cobra.ExactArgs(1),
			Long:    " It needs its operator, or the admins and two other operators. Let the server drain first.",
			Example: "  mirrormesh server remove mirror-b --key operator.key",
		}, func(state changeContext, arguments []string) (membership.Change, error) {
			server, err := state.findServer(arguments[0])
			operator := state.members.Operators[server.OperatorIndex].Name
			return membership.Change{Kind: membership.EditServers, Operator: operator, Keys: []signing.PublicKey{server.Key}}, err
		}),
		attachDraftFlow(global, &cobra.Command{
			Use: "rotate-key SERVER NEW_PUBLIC_KEY", Short: "Replace a server's key", Args: cobra.ExactArgs(2),
			Long:    " It needs its operator. Then restart the server with the new key_file; it keeps its data.",
			Example: "  mirrormesh server rotate-key mirror-a $(mirrormesh keygen new-server.key) --key operator.key",
		}, func(state changeContext, arguments []string) (membership.Change, error) {
			server, err := state.findServer(arguments[0])
			if err != nil {
				return membership.Change{}, err
			}
			change, err := draftNewServer(state.members.Operators[server.OperatorIndex].Name, server.Profile(), arguments[1])
			if server.State == membership.ServerActive {
				change.Keys = []signing.PublicKey{server.Key}
			} else if err == nil {
				err = governance.CheckNotRotated(state.members, []signing.PublicKey{server.Key}, change.Servers[0].Key)
			}
			return change, err
		}),
	)
	return group
}

func newServerAddCommand(global *globalOptions) *cobra.Command {
	var flags profileFlags
	command := attachDraftFlow(global, &cobra.Command{
		Use: "add OPERATOR NAME PUBLIC_KEY", Short: "Add a server to an operator", Args: cobra.ExactArgs(3),
		Long: ` It needs the operator. It needs the admins too after an exclusion,
or for a region or rate that none of the operator's servers has. 'mirrormesh join' drafts the same change.`,
		Example: `  mirrormesh server add "Example University" mirror-b $(mirrormesh keygen server.key) --region eu --link-mbit 500 --key operator.key`,
	}, func(state changeContext, arguments []string) (membership.Change, error) {
		if err := flags.requireLocation(state.members.Regions); err != nil {
			return membership.Change{}, err
		}
		return draftNewServer(arguments[0], flags.applyTo(membership.NewServer{Name: arguments[1]}), arguments[2])
	})
	flags.register(command)
	return command
}

func newServerUpdateCommand(global *globalOptions) *cobra.Command {
	var flags profileFlags
	command := attachDraftFlow(global, &cobra.Command{
		Use: "update SERVER", Short: "Change a server's region, link rate or capacity", Args: cobra.ExactArgs(1),
		Long:    " It needs its operator.\nIt needs the admins too for a region or rate that none of the operator's servers has.",
		Example: "  mirrormesh server update mirror-b --link-mbit 200 --key operator.key",
	}, func(state changeContext, arguments []string) (membership.Change, error) {
		server, err := state.findServer(arguments[0])
		operator := state.members.Operators[server.OperatorIndex].Name
		return membership.Change{Kind: membership.UpdateServers, Operator: operator, Servers: []membership.NewServer{flags.applyTo(server.Profile())}}, err
	})
	flags.register(command)
	command.MarkFlagsOneRequired("region", "link-mbit", "capacity")
	return command
}

// draftNewServer adds a server with publicKey, and the other fields of profile.
func draftNewServer(operator string, profile membership.NewServer, publicKey string) (membership.Change, error) {
	keys, err := parsePublicKeys(publicKey)
	if err != nil {
		return membership.Change{}, err
	}
	profile.Key = keys[0]
	return membership.Change{Kind: membership.EditServers, Operator: operator, Servers: []membership.NewServer{profile}}, nil
}
