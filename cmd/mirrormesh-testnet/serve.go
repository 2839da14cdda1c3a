package main

import (
	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/byzantine"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func init() { registerCommand(newServeCommand) }

// newServeCommand is the process of a cheat or an impaired server. `fault` starts it.
func newServeCommand() *cobra.Command {
	var options byzantine.Options
	var configFile string
	command := &cobra.Command{
		Use:     "serve",
		Short:   "Run one server of a test network as a cheat, or with an impairment",
		Example: "  mirrormesh-testnet serve --dir /tmp/mesh --config /tmp/mesh/servers/server-000/config.toml --byzantine wrong-bytes",
		Args:    cobra.NoArgs,
		Hidden:  true,
	}
	command.Flags().StringVar(&configFile, "config", "", "the server's configuration `FILE`")
	command.Flags().StringVar(&options.Kind, "byzantine", "", "`KIND` of cheat")
	command.Flags().StringVar(&options.ImpairmentFile, "impairment-file", "", "`FILE` that names the current impairment")
	requireFlags(command, "config")
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) error {
		options.ListAccomplices = network.NewCheatLister()
		return byzantine.Run(command.Context(), configFile, options)
	})
}
