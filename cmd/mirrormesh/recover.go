package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
)

func init() { registerCommand(newRecoverCommand) }

// recoveryFlags are the flags of the commands that sign a recovery.
type recoveryFlags struct {
	keyFiles    []string
	isConfirmed bool
}

func (f *recoveryFlags) register(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.keyFiles, "key", nil, "sign with the private key `FILE` of an admin, or of an operator in place of its voter; may be repeated")
	command.Flags().BoolVarP(&f.isConfirmed, "yes", "y", false, "do not ask for confirmation")
}

// recoveryReport is the --json form of a recovery's outcome.
type recoveryReport struct {
	Description []string `json:"description"`
	Warnings    []string `json:"warnings,omitempty"`
	FirstEpoch  uint64   `json:"first_epoch"`
	// MissingSignatures is empty when the recovery can start.
	MissingSignatures string `json:"missing_signatures,omitempty"`
	IsStarted         bool   `json:"started"`
	// ArchiveFile names the new generation. It is written once the recovery has started.
	ArchiveFile string `json:"archive_file,omitempty"`
}

func newRecoverCommand(global *globalOptions) *cobra.Command {
	var flags recoveryFlags
	var request catchup.DraftRequest
	var outputFile string
	var logFiles []string
	var isDryRun bool
	command := attachLocalServer(&cobra.Command{
		Use: "recover", Short: "Continue the archive in a new generation, after its voters have lost epochs or it has forked", Args: cobra.NoArgs,
		Long: `Continue the archive in a new generation, after its voters have lost epochs or it has forked.

Run it beside a running server that has the history to keep. The recovery starts from the newest epoch
of that history on any reachable server, so start every server that still exists first.
It needs the admins and a quorum of that epoch's voters. The admins sign first, and then the local server.
If too few voters are running, their operators' keys sign in their place, and the admins sign last.
If signatures are missing, carry the output file to 'mirrormesh recover sign'.`,
		Example: "  mirrormesh recover --config config.toml --key admin.key\n  mirrormesh recover --config config.toml --key admin.key --remove lost-server",
	}, func(command *cobra.Command, server *localServer, _ []string) error {
		archive, err := trustfile.Load(server.config.ArchiveFile)
		if err = cmp.Or(err, checkOutputFile(outputFile)); err != nil {
			return err
		}
		if request.KnownRecords, err = loadRecordLogs(archive.ArchiveID, flags.keyFiles, logFiles); err != nil {
			return err
		}
		var draft catchup.RecoveryResult
		if err := server.send(command.Context(), http.MethodPost, node.ControlRecoverDraftRoute, textfile.EncodeJSON(request), &draft); err != nil {
			return err
		}
		if isDryRun {
			return global.printResult(command, newRecoveryReport(draft), newRecoveryReport(draft).printPreview)
		}
		if len(flags.keyFiles) == 0 {
			server = nil // A draft stops no voter.
		}
		return flags.signRecovery(command, global, server, draft, outputFile)
	})
	flags.register(command)
	command.Flags().StringArrayVar(&request.RemovedServers, "remove", nil, "remove the `SERVER` with this name or ID, such as a lost voter or witness; may be repeated")
	command.Flags().BoolVar(&request.UsesOperatorKeys, "operator-keys", false, "let operators' keys sign even though a quorum of the voters is running")
	command.Flags().StringArrayVar(&logFiles, "log", nil, "also supersede the recoveries in this `FILE`, the KEY.recoveries.json of an offline admin key; may be repeated")
	command.Flags().StringVarP(&outputFile, "output", "o", "recovery.json", "write the recovery and its signatures to `FILE`")
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the recovery only")
	command.AddCommand(newRecoverSignCommand(global), newRecoverAcceptCommand(global), newRecoverMergeCommand(global))
	return command
}

func newRecoverSignCommand(global *globalOptions) *cobra.Command {
	var flags recoveryFlags
	var isOffline bool
	sign := func(command *cobra.Command, server *localServer, arguments []string) error {
		file, err := trustfile.LoadRecoveryFile(arguments[0])
		if err != nil {
			return err
		}
		return flags.signRecovery(command, global, server, catchup.RecoveryResult{File: file}, arguments[0])
	}
	command := attachLocalServer(&cobra.Command{
		Use: "sign FILE", Short: "Add signatures to a recovery, and start it once it has enough", Args: cobra.ExactArgs(1),
		Long: `Add signatures to a recovery, and start it once it has enough.

The local server signs, and then votes no more until the recovery has started.`,
		Example: "  mirrormesh recover sign recovery.json --config config.toml\n  mirrormesh recover sign recovery.json --offline --key admin.key",
	}, sign)
	signWithServer := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if isOffline {
			return sign(command, nil, arguments)
		}
		return signWithServer(command, arguments)
	}
	flags.register(command)
	command.Flags().BoolVar(&isOffline, "offline", false, "sign only with each --key; needs no server and no network")
	command.MarkFlagsMutuallyExclusive("offline", "config")
	return command
}

// loadRecordLogs returns the records of archiveID in the logs beside keyFiles, and in logFiles, which must exist.
func loadRecordLogs(archiveID signing.Hash, keyFiles, logFiles []string) (trustfile.KnownRecords, error) {
	var paths []string
	for _, path := range logFiles {
		if _, err := os.Stat(path); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	for _, keyFile := range keyFiles {
		paths = append(paths, trustfile.GetRecordLogPath(keyFile))
	}
	known := trustfile.KnownRecords{}
	for _, path := range paths {
		logged, err := trustfile.LoadRecordLog(path, archiveID)
		if err != nil {
			return nil, err
		}
		known.Merge(logged)
	}
	return known, nil
}

// signRecovery adds the signatures of the keys, and that of server unless it is nil, and saves the file at path.
// If server refuses, no signature that it was shown is saved.
func (f recoveryFlags) signRecovery(command *cobra.Command, global *globalOptions, server *localServer, result catchup.RecoveryResult, path string) error {
	keys, err := f.loadSigningKeys(result.File)
	if err != nil {
		return err
	}
	waitingCount, err := f.signWithKeys(&result.File, keys)
	if err != nil {
		return err
	}
	report := newRecoveryReport(result)
	if !global.json {
		report.printPreview(command.OutOrStdout())
	}
	if err := global.confirmOnTerminal(command, f.isConfirmed, report.printPreview); err != nil {
		return err
	}
	if err := f.submitSignatures(command, keys, server, &result, path); err != nil {
		return err
	}
	// The server's signature may have completed the quorum for which an admin's key waits.
	if remainingCount, err := f.signWithKeys(&result.File, keys); err != nil {
		return err
	} else if remainingCount < waitingCount && !result.IsStarted {
		if err := f.submitSignatures(command, keys, server, &result, path); err != nil {
			return err
		}
	}
	report = newRecoveryReport(result)
	if result.IsStarted {
		report.ArchiveFile = filepath.Join(filepath.Dir(path), recoveredArchiveName)
		if err := saveRecoveredArchive(server, result.File, report.ArchiveFile); err != nil {
			printLine(command.ErrOrStderr(), "warning: %v; run `mirrormesh recover sign` again to write an archive file of the new generation", err)
			report.ArchiveFile = ""
		}
	}
	return global.printResult(command, report, func(output io.Writer) {
		switch {
		case report.IsStarted:
			printLine(output, "Started at epoch %d. Have every other voter that was restored sign too, and any that halts accept.", report.FirstEpoch)
			if report.ArchiveFile != "" {
				printLine(output, "Give %s to each server and reader that does not follow by itself.", escapeText(report.ArchiveFile))
			}
		case report.MissingSignatures != "":
			printLine(output, "Not started: %s\nHave %s signed with `mirrormesh recover sign`.", report.MissingSignatures, escapeText(path))
			if result.File.First.Recovery.Record.UsesOperatorKeys {
				printLine(output, "The voters and operators sign first, and the admins last.")
			}
		default:
			printLine(output, "Not started, but fully signed. Run `mirrormesh recover sign` with %s beside the server that drafted it.", escapeText(path))
		}
	})
}

// submitSignatures logs the record beside each admin key that has signed, lets server sign if it may, and saves the file at path.
func (f recoveryFlags) submitSignatures(command *cobra.Command, keys []signing.PrivateKey, server *localServer, result *catchup.RecoveryResult, path string) error {
	file := result.File
	record, signers := file.First.Recovery.Record, trustfile.ListSigners(file.First)
	for index, key := range keys {
		if !signers[key.Public()] || !slices.Contains(file.BaseMembers.Admins, key.Public()) {
			continue
		}
		if err := trustfile.AppendRecordLog(trustfile.GetRecordLogPath(f.keyFiles[index]), file.Genesis.ArchiveID(), record); err != nil {
			printLine(command.ErrOrStderr(), "warning: %v; a later recovery supersedes this one only if it reaches a server that has it", err)
		}
	}
	// An admin who signs before the threshold is reached may well do so beside a server.
	if server != nil && (file.HasAdminSignatures() || record.UsesOperatorKeys || len(keys) == 0) {
		if err := server.send(command.Context(), http.MethodPost, node.ControlRecoverSignRoute, textfile.EncodeJSON(file), result); err != nil {
			return err
		}
	}
	return result.File.Save(path)
}

// loadSigningKeys refuses a server's key, and one that has signed a record that file does not supersede.
func (f recoveryFlags) loadSigningKeys(file trustfile.RecoveryFile) ([]signing.PrivateKey, error) {
	keys, err := loadKeys(f.keyFiles)
	if err != nil {
		return nil, err
	}
	record := file.First.Recovery.Record
	for index, key := range keys {
		keyFile := f.keyFiles[index]
		if _, isServer := file.BaseMembers.FindServer(key.Public()); isServer {
			return nil, newUsageError("%s is the key of a server, which signs by itself", keyFile)
		}
		logged, err := loadRecordLogs(file.Genesis.ArchiveID(), []string{keyFile}, nil)
		if err != nil {
			return nil, err
		}
		for hash, generation := range logged {
			if hash != record.Hash() && !record.Supersedes(hash) {
				return nil, fmt.Errorf("%s has signed a recovery to generation %d that this one does not supersede; draft it again with --log %s",
					keyFile, generation, trustfile.GetRecordLogPath(keyFile))
			}
		}
	}
	return keys, nil
}

// signWithKeys signs file in memory, and counts the admin keys that must wait for further operators.
func (f recoveryFlags) signWithKeys(file *trustfile.RecoveryFile, keys []signing.PrivateKey) (waitingCount int, _ error) {
	for range 2 { // An operator's key may follow an admin's in keys.
		waitingCount = 0
		for index, key := range keys {
			if err := file.Sign(key); errors.Is(err, trustfile.ErrAdminsSignLast) {
				waitingCount++
			} else if err != nil {
				return 0, newUsageError("cannot sign with %s: %v", f.keyFiles[index], err)
			}
		}
	}
	return waitingCount, nil
}

func newRecoveryReport(result catchup.RecoveryResult) recoveryReport {
	file := result.File
	base, first := file.BaseChain.Latest.Header, file.First.Certificate.Header
	report := recoveryReport{Warnings: result.Warnings, FirstEpoch: first.Epoch, IsStarted: result.IsStarted, Description: []string{
		"Archive " + file.Genesis.ArchiveID().String(),
		fmt.Sprintf("Continue from epoch %d of %s, with %d files, as epoch %d.", base.Epoch, base.Time().UTC().Format(time.RFC3339), base.FileCount, first.Epoch),
		fmt.Sprintf("Abandon every later epoch, and the histories of %d earlier recoveries where they differ.", len(file.First.Recovery.Record.Superseded)),
	}}
	for _, key := range file.First.Recovery.Record.RemovedServers {
		index, _ := file.BaseMembers.FindServer(key)
		report.Description = append(report.Description, fmt.Sprintf("Remove server %q (%s).", file.BaseMembers.Servers[index].Name, key))
	}
	if !file.BaseMembers.HasFormat(file.Members.Format) {
		report.Description = append(report.Description, fmt.Sprintf("Upgrade the archive to format %d.", file.Members.Format))
	}
	report.Description = append(report.Description, fmt.Sprintf("Quorum after: %d of %d voters.", file.First.NextVoters.QuorumSize(), len(file.First.NextVoters)))
	report.Description = append(report.Description, "A server that signs votes no more until this recovery, or a later one, starts.")
	if err := file.CheckSignatures(); err != nil && !result.IsStarted {
		report.MissingSignatures = err.Error()
	}
	return report
}

func (r recoveryReport) printPreview(output io.Writer) {
	for _, line := range r.Description {
		printLine(output, "%s", line)
	}
	for _, warning := range r.Warnings {
		printLine(output, "Warning: %s", escapeText(warning))
	}
}
