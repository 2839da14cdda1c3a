package main

import (
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
)

func newRecoverAcceptCommand(global *globalOptions) *cobra.Command {
	var isConfirmed bool
	command := attachLocalServer(&cobra.Command{
		Use: "accept [ARCHIVE_FILE]", Short: "Make the local server follow a recovery", Args: cobra.MaximumNArgs(1),
		Long: `Make the local server follow a recovery.

Without an argument, it follows the signed recovery at which it has halted. If the voters that it knows
have not signed one, name an archive file that the admins gave you: it then follows that file's history.
Its own epochs stay in ledger.abandoned-N until 'mirrormesh recover merge' has republished them.`,
		Example: "  mirrormesh recover accept --config config.toml\n  mirrormesh recover accept new-archive.json --config config.toml",
	}, func(command *cobra.Command, server *localServer, arguments []string) error {
		var request catchup.AcceptRequest
		for _, path := range arguments {
			archive, err := trustfile.Load(path)
			if err != nil {
				return err
			}
			request.Chain = signing.Encode(archive.Chain)
		}
		var reason string
		if err := server.send(command.Context(), http.MethodPost, node.ControlRecoverAcceptRoute, textfile.EncodeJSON(request), &reason); err != nil {
			return err
		}
		if request.ExpectedReason = reason; reason != "" {
			printPreview := func(output io.Writer) { printLine(output, "Leave this server's history: %s.", escapeText(reason)) }
			if !global.json {
				printPreview(command.OutOrStdout())
			}
			if err := global.confirmOnTerminal(command, isConfirmed, printPreview); err != nil {
				return err
			}
			if err := server.send(command.Context(), http.MethodPost, node.ControlRecoverAcceptRoute, textfile.EncodeJSON(request), &reason); err != nil {
				return err
			}
		}
		return global.printResult(command, map[string]any{"changed_history": reason != "", "reason": reason}, func(output io.Writer) {
			if reason == "" {
				printLine(output, "This server has not halted, and has nothing to abandon.")
			} else {
				printLine(output, "Accepted. The server now fetches that history.")
			}
		})
	})
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}
