package main

import (
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

func init() { registerCommand(newDrainCommand) }

func newDrainCommand(global *globalOptions) *cobra.Command {
	var cancel bool
	command := attachLocalServer(&cobra.Command{
		Use:   "drain",
		Short: "Have other mirrors take over this server's files, and wait until they have",
		Long: `Have other mirrors take over this server's files, and wait until audits show that they hold them.
It succeeds only if the archive also keeps its quorum, and can save files, without this server.
The server keeps serving and deletes nothing. Interrupting this command does not end the drain,
and neither does a restart; --cancel does.`,
		Example: "  mirrormesh drain --config /etc/mirrormesh/config.toml\n  mirrormesh drain --cancel",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, server *localServer, _ []string) error {
		var status holdings.DrainStatus
		err := server.call(command.Context(), map[bool]string{false: http.MethodPost, true: http.MethodDelete}[cancel], node.ControlDrainRoute, &status)
		if err == nil && !cancel {
			status, err = waitForDrain(command, server)
		}
		if err != nil {
			return err
		}
		return global.printResult(command, status, func(output io.Writer) {
			if cancel {
				printLine(output, "The drain is cancelled.")
				return
			}
			printLine(output, "Other servers hold all %d objects. This server is safe to switch off.", status.ObjectCount)
			if status.RetiredCount > 0 {
				printLine(output, "It also stores %d retired objects, which were not handed over. Keep its disk if the owner may need them back.", status.RetiredCount)
			}
		})
	})
	command.Flags().BoolVar(&cancel, "cancel", false, "end the drain and take new files again")
	return command
}

func waitForDrain(command *cobra.Command, server *localServer) (status holdings.DrainStatus, err error) {
	reportedLine := ""
	err = pollUntil(command.Context(), func() (bool, error) {
		status = holdings.DrainStatus{} // The answer omits zero fields.
		if err := server.call(command.Context(), http.MethodGet, node.ControlDrainRoute, &status); err != nil {
			return false, err
		}
		if !status.IsDraining {
			return false, fmt.Errorf("the drain was cancelled with neededCount=%d", status.NeededCount)
		}
		if err := checkDrainCanFinish(status); err != nil {
			return false, err
		}
		line := describeDrain(status)
		if line != reportedLine && !status.IsSafeToStop() {
			reportedLine = line
			printLine(command.ErrOrStderr(), "%s", line)
		}
		return status.IsSafeToStop(), nil
	})
	return status, err
}

// checkDrainCanFinish returns an error if the other servers have taken over all that they can, and the rest needs a command.
func checkDrainCanFinish(status holdings.DrainStatus) error {
	switch {
	case status.IsCatchingUp || status.NeededCount > status.RestorableCount:
		return nil
	case status.OfflineDiskCount > 0:
		return fmt.Errorf("do not switch this server off: %d of its disks are offline, and may have the last copy of a file; "+
			"mount each, or give it up with 'mirrormesh disk remove', and repeat this command", status.OfflineDiskCount)
	case status.RestorableCount > 0:
		return fmt.Errorf("do not switch this server off: it stores %d replaced versions of format 1, which repair does not copy; "+
			"ask the owner to run 'mirrormesh restore-versions', and repeat this command", status.RestorableCount)
	case status.IsVoteRequired:
		return fmt.Errorf("do not switch this server off: other servers hold all %d objects, but the archive has no quorum without its vote; "+
			"while it runs, move the vote to another of your servers with 'mirrormesh operator standby NAME SERVER', or, if another operator votes, "+
			"give it up with 'mirrormesh operator voting NAME off' or leave with 'mirrormesh server remove'", status.ObjectCount)
	case status.IsReceiptRequired:
		return fmt.Errorf("do not switch this server off: other servers hold all %d objects, but no file can be saved without its receipt; "+
			"while it runs, leave with 'mirrormesh server remove', or ask the admins to admit another operator", status.ObjectCount)
	}
	return nil
}

// describeDrain says what an unfinished drain waits for.
func describeDrain(status holdings.DrainStatus) string {
	if status.IsCatchingUp {
		return "The server is fetching the newest epoch from its peers"
	}
	line := fmt.Sprintf("%d of %d objects (%s) still need other holders", status.NeededCount, status.ObjectCount, formatBytes(status.NeededBytes))
	if status.UncertifiedCount > 0 {
		line += fmt.Sprintf("; %d belong to a publish that is running or was interrupted, and wait until it is saved or its receipts expire", status.UncertifiedCount)
	}
	if status.NeededCount > status.UncertifiedCount && status.AbsentServerCount > 0 {
		line += fmt.Sprintf("; %d unverified servers keep their share for up to %d more minutes, unless they return or are removed (see 'mirrormesh servers')",
			status.AbsentServerCount, (status.AbsenceSeconds+59)/60)
	}
	if status.NeededCount > status.UncertifiedCount && status.CappedServerCount > 0 {
		line += fmt.Sprintf("; %d holders have too little of their monthly caps left to send their share", status.CappedServerCount)
	}
	if status.AwaitedServerCount > 0 {
		return line + "; some servers have not attested since the drain began"
	}
	if status.MissingVoterCount > 0 && !status.IsVoteRequired {
		line += fmt.Sprintf("; without this server, a quorum needs %d more voters or witnesses that are verified and not draining", status.MissingVoterCount)
	}
	if status.LacksReceipts && !status.IsReceiptRequired {
		line += "; without this server, a save needs receipts from more operators that are verified, not draining and not full"
	}
	return line
}
