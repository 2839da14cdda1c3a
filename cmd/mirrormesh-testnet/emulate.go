package main

import (
	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/emulator"
)

func init() { registerCommand(newEmulateCommand) }

// newEmulateCommand is the process that starts with the first server of an emulated mesh.
func newEmulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "emulate",
		Short:   "Relay the connections of a wide-area mesh with its round trips and links",
		Example: "  mirrormesh-testnet emulate --dir /tmp/mesh",
		Args:    cobra.NoArgs,
		Hidden:  true,
	}
	firstServer := command.Flags().Int("first-server", -1, "run only the relay process that starts at this server `INDEX`")
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) error {
		if *firstServer >= 0 {
			return emulator.RunRelay(command.Context(), network, *firstServer)
		}
		return emulator.Run(command.Context(), network)
	})
}
