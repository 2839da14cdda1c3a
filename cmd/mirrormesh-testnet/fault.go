package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testnet"
)

func init() { registerCommand(newFaultCommand) }

// faultAction is one subcommand of `fault`.
type faultAction struct {
	name, arguments, description string
	apply                        func(network *testnet.Network, arguments ...string) error
}

const serversArgument = "SERVER..."

var faultActions = []faultAction{
	{"kill", serversArgument, "SIGKILL", (*testnet.Network).Kill},
	{"stop", serversArgument, "graceful shutdown", (*testnet.Network).Stop},
	{"start", serversArgument, "start, as the kind that the server last ran as", (*testnet.Network).Start},
	{"pause", serversArgument, "SIGSTOP", (*testnet.Network).Pause},
	{"resume", serversArgument, "SIGCONT", (*testnet.Network).Resume},
	{"partition", serversArgument, "cut the servers off from all other servers", (*testnet.Network).Partition},
	{"heal", "", "end every partition", func(network *testnet.Network, _ ...string) error { return network.Heal() }},
}

func newFaultCommand() *cobra.Command {
	var help strings.Builder
	help.WriteString("Inject a fault. SERVER is a name from testnet.json.\n\nActions:\n")
	for _, action := range faultActions {
		fmt.Fprintf(&help, "  %-30s %s\n", action.name+" "+action.arguments, action.description)
	}
	return setNetworkRunner(&cobra.Command{
		Use:   "fault ACTION [ARGUMENT...]",
		Short: "Kill, pause, partition or damage servers, or turn them into cheats",
		Long:  help.String(),
		Example: `  mirrormesh-testnet fault --dir /tmp/mesh kill server-001 server-002
  mirrormesh-testnet fault --dir /tmp/mesh byzantine server-003 wrong-bytes`,
		Args: func(_ *cobra.Command, arguments []string) error {
			_, err := findFaultAction(arguments)
			return err
		},
	}, func(network *testnet.Network, arguments []string) error {
		action, err := findFaultAction(arguments)
		if err != nil {
			return err
		}
		return action.apply(network, arguments[1:]...)
	})
}

// findFaultAction returns the action that arguments[0] names, and checks the count of the rest.
func findFaultAction(arguments []string) (faultAction, error) {
	index := slices.IndexFunc(faultActions, func(action faultAction) bool { return len(arguments) > 0 && action.name == arguments[0] })
	if index < 0 {
		return faultAction{}, fmt.Errorf("the arguments %q do not start with a known action", arguments)
	}
	action := faultActions[index]
	minCount := len(strings.Fields(action.arguments))
	if count := len(arguments) - 1; count < minCount || (minCount == 0 && count > 0) {
		return faultAction{}, fmt.Errorf("%d arguments after %s, expected: %s %s", count, action.name, action.name, action.arguments)
	}
	return action, nil
}
