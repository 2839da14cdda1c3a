package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func init() { registerCommand(newHoldersCommand) }

func newHoldersCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "holders REFERENCE",
		Short: "Show which servers hold a file",
		Long: `Show the audited holders of a path, blake3:HEX or sha256:HEX.

A holder is a verified server whose audited inventory covers the file. The list
is computed on this machine, from signed attestations. A new file has audited
holders within a minute; until then it is only claimed.`,
		Example: "  mirrormesh holders surveys/2026/results.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				report, err := archive.FetchHolders(command.Context(), arguments[0])
				if err != nil {
					return err
				}
				return global.printResult(command, report, func(output io.Writer) {
					printLine(output, "blake3:%s (%s)", report.BLAKE3, formatBytes(report.Size))
					printLine(output, "Operators: %d with an audited copy, %d that claim one", report.OperatorCount, report.ClaimedOperatorCount)
					if report.UnknownOperatorCount > 0 {
						printLine(output, "Unknown: %d more may have an audited copy, but their inventories do not show whether they have", report.UnknownOperatorCount)
					}
					if len(report.Holders) > 0 {
						printLine(output, "")
						printServerTable(output, report.Holders)
					}
				})
			})
		},
	}
}
