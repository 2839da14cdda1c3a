package main

import (
	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func init() { registerCommand(newDownCommand) }

func newDownCommand() *cobra.Command {
	return setNetworkRunner(&cobra.Command{
		Use:     "down",
		Short:   "Stop every server of a mesh; its data and logs stay",
		Example: "  mirrormesh-testnet down --dir /tmp/mesh",
		Args:    cobra.NoArgs,
	}, func(network *testnet.Network, _ []string) error { return network.Down() })
}
