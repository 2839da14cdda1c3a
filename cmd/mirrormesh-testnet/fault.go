package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/byzantine"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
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
	{"byzantine", "SERVER... KIND", "restart as a cheat of a kind below, or as \"honest\"", applyByzantine},
	{"impair", "SERVER... IMPAIRMENT", "give an honest server an impairment below, or \"none\"", applyImpairment},
	{"corrupt-objects", serversArgument, "flip bits in a tenth of the objects", (*testnet.Network).CorruptObjects},
	{"corrupt-trees", serversArgument, "flip bits in the outboard trees", (*testnet.Network).CorruptTrees},
	{"corrupt-manifest", serversArgument, "flip bits in the manifest's database", (*testnet.Network).CorruptManifest},
	{"delete-objects", serversArgument, "delete a tenth of the objects", (*testnet.Network).DeleteObjects},
	{"fill-disk", serversArgument, "make every write to a file fail", (*testnet.Network).FillDisk},
	{"free-disk", serversArgument, "undo fill-disk", (*testnet.Network).FreeDisk},
	{"unmount", serversArgument, "move the data directory away", (*testnet.Network).Unmount},
	{"mount", serversArgument, "undo unmount", (*testnet.Network).Mount},
	{"wipe", serversArgument, "restart with an empty data directory", (*testnet.Network).Wipe},
	{"backup", serversArgument, "copy the data directory", (*testnet.Network).Backup},
	{"restore", serversArgument, "restart with that copy", (*testnet.Network).Restore},
}

func newFaultCommand() *cobra.Command {
	var help strings.Builder
	help.WriteString("Inject a fault. SERVER is a name from testnet.json.\n\nActions:\n")
	for _, action := range faultActions {
		fmt.Fprintf(&help, "  %-30s %s\n", action.name+" "+action.arguments, action.description)
	}
	fmt.Fprintf(&help, "\nKinds:\n%s\nImpairments:\n%s", byzantine.DescribeKinds(), byzantine.DescribeImpairments())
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

func applyByzantine(network *testnet.Network, arguments ...string) error {
	return applyNamedFault(arguments, "honest", byzantine.ValidateKind, network.SetByzantine)
}

func applyImpairment(network *testnet.Network, arguments ...string) error {
	return applyNamedFault(arguments, "none", byzantine.ValidateImpairment, network.Impair)
}

// applyNamedFault passes the last argument to apply as the fault's name, or "" if it is clearName.
func applyNamedFault(arguments []string, clearName string, validate func(string) error, apply func(string, ...string) error) error {
	serverNames, name := arguments[:len(arguments)-1], arguments[len(arguments)-1]
	if name == clearName {
		return apply("", serverNames...)
	}
	if err := validate(name); err != nil {
		return usageError{err}
	}
	return apply(name, serverNames...)
}
