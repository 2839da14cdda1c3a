package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

func init() { registerCommand(newScrubCommand) }

func newScrubCommand(global *globalOptions) *cobra.Command {
	return attachLocalServer(&cobra.Command{
		Use:     "scrub",
		Short:   "Check every object of the running server now",
		Long:    "Check every object of the running server now. The server fetches damaged and missing ones again from other mirrors.",
		Example: "  mirrormesh scrub --config /etc/mirrormesh/config.toml",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, server *localServer, _ []string) error {
		describe := func(status holdings.ScrubStatus) string {
			line := fmt.Sprintf("Checked %d objects (%s); %d damaged", status.ObjectCount, formatBytes(status.ByteCount), status.DamagedCount)
			if status.MissingCount > 0 {
				line += fmt.Sprintf("; %d missing", status.MissingCount)
			}
			return line
		}
		status, err := runServerTask(command, server, node.ControlScrubRoute, describe)
		if err != nil {
			return err
		}
		return global.printResult(command, status, func(output io.Writer) { printLine(output, "%s", describe(status)) })
	})
}
