package main

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func init() { registerCommand(newServersCommand) }

func newServersCommand(global *globalOptions) *cobra.Command {
	var state string
	command := &cobra.Command{
		Use:   "servers",
		Short: "Show each server's state, and why",
		Long: `Show each server's state, and why.

The states are computed on this machine, from signed attestations and evidence
that three servers supply. Their age is judged by this machine's clock.`,
		Example: `  mirrormesh servers
  mirrormesh servers --state unverified --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if state != "" && !slices.Contains(audit.ListStates(), audit.State(state)) {
				return newUsageError("--state=%q must be verified, unverified, excluded or removed", state)
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				servers, err := archive.FetchServers(command.Context())
				if err != nil {
					return err
				}
				warnOfClockSkew(command.ErrOrStderr(), servers)
				servers = slices.DeleteFunc(servers, func(server client.ServerReport) bool { return state != "" && server.State != state })
				return global.printResult(command, protocol.ServersReport{Servers: servers}, func(output io.Writer) {
					printServerTable(output, servers)
					printServerCauses(output, servers)
				})
			})
		},
	}
	command.Flags().StringVar(&state, "state", "", "show only servers in `STATE`: verified, unverified, excluded or removed")
	return command
}

// warnOfClockSkew warns if servers answered although none has a fresh attestation.
func warnOfClockSkew(diagnostics io.Writer, servers []client.ServerReport) {
	hasStale := false
	for _, server := range servers {
		if cause := audit.Cause(server.Cause); cause == audit.CauseOffline || cause == audit.CauseClockAhead {
			hasStale = true
		} else if cause != audit.CauseNeverAttested && cause != audit.CauseEvidence && cause != audit.CauseRemoved {
			return
		}
	}
	if hasStale {
		printLine(diagnostics, "warning: no attestation is dated near this machine's time, %s; check its clock", time.Now().UTC().Format(time.RFC3339))
	}
}

func printServerTable(output io.Writer, servers []client.ServerReport) {
	printLine(output, "ID\tNAME\tOPERATOR\tSTATE\tCAUSE\tPASSES\tLAST PASS\tURL\tREGION\tMBIT/S")
	for _, server := range servers {
		lastPass := "-"
		if !server.LastPassAt.IsZero() {
			lastPass = max(time.Since(server.LastPassAt), 0).Round(time.Second).String() + " ago"
		}
		linkMbit := "-"
		if server.LinkMbit > 0 {
			linkMbit = strconv.Itoa(server.LinkMbit)
		}
		printLine(output, "%.16s\t%s\t%s\t%s\t%s\t%d/%d\t%s\t%s\t%s\t%s", server.ID, escapeText(server.Name), escapeText(server.Operator),
			server.State, server.Cause, server.PassCount, server.AuditorCount, lastPass, escapeText(server.PublicURL),
			escapeText(cmp.Or(server.Region, "-")), linkMbit)
	}
}

// printServerCauses explains each cause in the table once.
func printServerCauses(output io.Writer, servers []client.ServerReport) {
	isExplained := map[string]bool{string(audit.CausePassing): true}
	for _, server := range servers {
		if !isExplained[server.Cause] {
			isExplained[server.Cause] = true
			printLine(output, "\n%s: %s\n  %s", server.Cause, server.Reason, server.Remedy)
		}
	}
}
