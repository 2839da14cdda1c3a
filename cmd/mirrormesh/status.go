package main

import (
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// maxPrintedShardCount bounds the shards at risk in the text form of the status.
const maxPrintedShardCount = 10

func init() { registerCommand(newStatusCommand) }

func newStatusCommand(global *globalOptions) *cobra.Command {
	var server localServer
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the epoch, the quorum margin, the files at risk and their repair",
		Long: `Show the epoch, the quorum margin, the files at risk and their repair.

The epoch is verified. The rest is the report of one server: choose it with
--server, or run "servers" and "holders", which verify signed attestations.`,
		Example: `  mirrormesh status
  mirrormesh status --json --server https://mirror.example.org`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var local node.ControlStatus
			if server.configFile != "" {
				err := server.load()
				if err == nil {
					local, err = server.fetchStatus(command.Context())
				}
				if err != nil {
					return err
				}
				server.supplyArchiveFile(global)
			}
			return global.runWithClient(io.Discard, func(archive *client.Client) error {
				status, err := archive.FetchStatus(command.Context())
				if err != nil {
					return err
				}
				result := struct {
					client.Status
					Disks []objectstore.DiskStatus `json:"disks,omitempty"`
				}{status, local.Disks}
				return global.printResult(command, result, func(output io.Writer) {
					printEpochStatus(output, status)
					printRepairStatus(output, status)
					printLine(output, "Reported by\t%s (%s)", escapeText(status.Server.Name), escapeText(status.Server.PublicURL))
					printDiskRows(output, "Local disk\t", local.Disks)
				})
			})
		},
	}
	command.Flags().StringVar(&server.configFile, "config", "", "also show the disks of the server on this machine, with this configuration `FILE`")
	return command
}

func printEpochStatus(output io.Writer, status client.Status) {
	// The ID is that of the archive file. It precedes all text from the server, and is whole, because readers compare it.
	printLine(output, "Archive ID\t%s\nArchive\t%s", status.ArchiveID, escapeText(status.Archive))
	for _, warning := range status.ListWarnings() {
		printLine(output, "Warning\t%s", escapeText(warning))
	}
	if status.Epoch == 0 {
		printLine(output, "Epoch\t0, the genesis")
	} else {
		printLine(output, "Epoch\t%d, certified %v ago by %d of %d voters", status.Epoch, time.Duration(status.AgeSeconds)*time.Second, status.SignerCount, status.VoterCount)
	}
	printLine(output, "Files\t%d (%s)", status.FileCount, formatBytes(int64(status.ByteCount)))
	if status.SupersededFileCount > 0 {
		printLine(output, "Old versions\t%d (%s), stored until they are retired", status.SupersededFileCount, formatBytes(status.SupersededByteCount))
	}
	printConsensus(output, status)
	counts := status.ServerCounts
	printLine(output, "Servers\t%d verified, %d unverified, %d excluded, %d removed, of %d operators",
		counts["verified"], counts["unverified"], counts["excluded"], counts["removed"], status.OperatorCount)
	if status.OperatorCount == 1 {
		printLine(output, "Audits\tThe sole operator audits itself: nobody independent checks these copies.")
	}
}

func printRepairStatus(output io.Writer, status client.Status) {
	repair := status.Repair
	printLine(output, "Health\t%s %s", status.SummarizeHealth(), strings.Join(repair.ExplainHealth(), " "))
	for holderCount, fileCount := range repair.FilesByHolderCount {
		if fileCount > 0 {
			printLine(output, "Holders\t%d distinct files have %d audited holders (target %d)", fileCount, holderCount, repair.HolderTarget)
		}
	}
	if repair.IsStarting {
		return
	}
	printLine(output, "At risk\t%d distinct files have fewer than %d audited holders", repair.AtRiskFileCount, repair.SafeHolderCount)
	omittedCount := repair.AtRiskFileCount
	for _, shard := range repair.Shards[:min(len(repair.Shards), maxPrintedShardCount)] {
		for index, path := range shard.Paths {
			if index < len(shard.VersionEpochs) && shard.VersionEpochs[index] != 0 {
				printLine(output, "\t%s (old version of epoch %d, %d holders)", escapeText(path), shard.VersionEpochs[index], shard.HolderCount)
			} else {
				printLine(output, "\t%s (%d holders)", escapeText(path), shard.HolderCount)
			}
			omittedCount--
		}
	}
	if omittedCount > 0 {
		printLine(output, "\tand %d more", omittedCount)
	}
	printLine(output, "Repair\t%s", repair.DescribeProgress())
	switch {
	case repair.RepairCount == 0:
	case repair.EstimatedFinish.IsZero():
		printLine(output, "\t%d shard copies running, %s left; no estimate yet", repair.RepairCount, formatBytes(repair.RemainingBytes))
	default:
		printLine(output, "\t%d shard copies running, %s left; finishes in about %v", repair.RepairCount,
			formatBytes(repair.RemainingBytes), max(time.Second, time.Until(repair.EstimatedFinish).Round(time.Second)))
	}
}

func printConsensus(output io.Writer, status client.Status) {
	consensus := status.Consensus
	availableCount := consensus.CountAvailableVoters()
	switch {
	case status.IsUnconfirmed:
		printLine(output, "Quorum\tLOST at this mirror: it reaches too few of the %d voters, %d needed.", consensus.VoterCount, consensus.QuorumSize)
	case status.MissingEpoch != 0:
		printLine(output, "Quorum\tUnknown at this mirror: the voters have certified epoch %d, which it lacks.", status.MissingEpoch)
		return
	case consensus.CountLackingWitnesses() > 0:
		printLine(output, "Quorum\tLOST: the only voter lacks its witnesses. Start them, or run 'mirrormesh recover' if they are lost. Reads and repair continue; changes wait.")
	case consensus.QuorumMargin >= 0:
		printLine(output, "Quorum\t%d of %d voters available, %d needed: margin %d", availableCount, consensus.VoterCount, consensus.QuorumSize, consensus.QuorumMargin)
	default:
		printLine(output, "Quorum\tLOST: %d of %d voters available, %d needed. Reads and repair continue; changes wait.", availableCount, consensus.VoterCount, consensus.QuorumSize)
	}
	if count := consensus.WitnessCount; count > 0 {
		printLine(output, "Witnesses\t%d of %d available, %d needed", count-len(consensus.MissingWitnesses), count, count/2+1)
	}
	if consensus.LacksReceiptQuorum {
		printLine(output, "Publishing\tBLOCKED: too few operators are online to store the copies of a new file.")
	}
	if len(consensus.FullOperators) > 0 {
		printLine(output, "Publishing\tBLOCKED unless a file still fits on the full servers of: %s", escapeText(strings.Join(consensus.FullOperators, ", ")))
	}
	if len(consensus.UnavailableOperators) > 0 {
		printLine(output, "Publishing\tBLOCKED unless uploads still succeed on the draining or unreachable servers of: %s", escapeText(strings.Join(consensus.UnavailableOperators, ", ")))
	}
	if consensus.IsStalled {
		printLine(output, "Stalled\t%s", escapeText(consensus.Explanation))
	}
	for _, missing := range consensus.MissingVoters {
		printLine(output, "Missing voter\t%s", escapeText(missing.Operator+", server "+missing.Name+": "+missing.Reason))
	}
	for _, missing := range consensus.MissingWitnesses {
		printLine(output, "Missing witness\t%s", escapeText(missing.Operator+", server "+missing.Name+": "+missing.Reason))
	}
}
