package main

import (
	"cmp"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
)

const defaultConfigFile = "/etc/mirrormesh/" + configFileName

func init() { registerCommand(newServeCommand) }

func registerConfigFlag(command *cobra.Command, configFile *string) {
	command.Flags().StringVar(configFile, "config", cmp.Or(os.Getenv("MIRRORMESH_CONFIG"), defaultConfigFile),
		"the server's configuration `FILE`; $MIRRORMESH_CONFIG sets the default")
}

func newServeCommand(*globalOptions) *cobra.Command {
	var configFile string
	var stopTimeout time.Duration
	command := &cobra.Command{
		Use:     "serve --config FILE",
		Short:   "Run a server",
		Long:    "Run a server. SIGTERM or SIGINT stops it after the requests in progress, and a second signal at once; SIGHUP reloads its block lists and its storage section.",
		Example: "  mirrormesh serve --config /etc/mirrormesh/config.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if stopTimeout < 0 {
				return newUsageError("--stop-timeout=%v must not be negative", stopTimeout)
			}
			surviveClosedLog()
			return node.Run(command.Context(), configFile, node.Options{LogOutput: command.ErrOrStderr(), StopTimeout: stopTimeout})
		},
	}
	registerConfigFlag(command, &configFile)
	command.Flags().DurationVar(&stopTimeout, "stop-timeout", 0, "longest wait for the requests in progress, as a `DURATION` below a service manager's own limit (default: none)")
	return command
}
