package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/bridge"
)

func init() { registerCommand(newBridgeCommand) }

func newBridgeCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "bridge",
		Short:   "Serve verified reads to the Python package, until standard input closes",
		Example: "  mirrormesh bridge --archive archive.json",
		Hidden:  true,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			go func() {
				// The system closes this pipe when the parent process ends, even by SIGKILL.
				_, _ = io.Copy(io.Discard, command.InOrStdin())
				cancel()
			}()
			return global.runWithClient(io.Discard, func(archive *client.Client) error {
				cache, err := openCache(archive, cacheSize{}, io.Discard)
				if err != nil {
					return err
				}
				return bridge.Server{Archive: archive, Cache: cache, SelectCode: selectExitCode}.Serve(ctx, command.OutOrStdout())
			})
		},
	}
}
