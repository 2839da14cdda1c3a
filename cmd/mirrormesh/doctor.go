package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/doctor"
)

func init() { registerCommand(newDoctorCommand) }

func newDoctorCommand(global *globalOptions) *cobra.Command {
	return attachLocalServer(&cobra.Command{
		Use:     "doctor",
		Short:   "Check this server's disk, clock, proxy and reachability",
		Long:    "Check this server's disk, clock, public URL, proxy and reachability from peers. The exit code is 1 if a check fails.",
		Example: "  mirrormesh doctor --config /etc/mirrormesh/config.toml",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, server *localServer, _ []string) error {
		results := doctor.RunChecks(command.Context(), server.config, server.key.Public(), server.call)
		failedCount := 0
		for _, result := range results {
			if result.Outcome == doctor.Failed {
				failedCount++
			}
		}
		err := global.printResult(command, map[string]any{"checks": results}, func(output io.Writer) {
			for _, result := range results {
				printLine(output, "%s\t%s\t%s", result.Outcome, result.Name, escapeText(result.Detail))
			}
		})
		if err == nil && failedCount > 0 {
			err = fmt.Errorf("%d of %d checks failed", failedCount, len(results))
		}
		return err
	})
}
