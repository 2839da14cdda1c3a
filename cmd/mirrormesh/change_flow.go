package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const changeFlowHelp = `

The command shows the change and its effect on the quorum, signs it with each --key and submits it.
If a key is kept offline, write the change to a file with --output, carry the file to
'mirrormesh change sign', and finish with 'mirrormesh change submit'.`

// changeFlags are the flags of every command that changes the membership.
type changeFlags struct {
	keyFiles            []string
	outputFile          string
	dryRun, isConfirmed bool
}

// changeContext is the verified state that a change is drafted against.
type changeContext struct {
	command *cobra.Command
	archive *client.Client
	// fetched is the library's form of members.
	fetched *client.Membership
	members *membership.Membership
}

// draftFile returns change as an unsigned file that names the current revision of its subject.
func (c changeContext) draftFile(change membership.Change) (governance.ChangeFile, error) {
	drafted, found := c.members.DraftChange(change, c.archive.Epoch().Number)
	if !found {
		return governance.ChangeFile{}, fmt.Errorf("operator %q: %w; `mirrormesh operator list` names them", change.Operator, client.ErrNotFound)
	}
	return governance.NewChangeFile(c.archive.ArchiveID(), drafted), nil
}

// findServer returns the server with the given ID, or the only active one with the given name.
func (c changeContext) findServer(reference string) (membership.Server, error) {
	key, _ := signing.ParsePublicKey(reference) // A name parses as the zero key, which no server has.
	var matches []membership.Server
	for _, server := range c.members.Servers {
		if server.Key == key || (server.Name == reference && server.State == membership.ServerActive) {
			matches = append(matches, server)
		}
	}
	switch len(matches) {
	case 0:
		return membership.Server{}, fmt.Errorf("server %q: %w; `mirrormesh servers` names them", reference, client.ErrNotFound)
	case 1:
		return matches[0], nil
	default:
		return membership.Server{}, newUsageError("%d servers are named %q; use the ID", len(matches), reference)
	}
}

// checkUpgrade refuses a change of format that a running server cannot follow, unless --force is given.
func (c changeContext) checkUpgrade(change membership.Change) error {
	if change.Kind != membership.UpgradeFormat || c.members.HasFormat(change.Format) {
		return nil
	}
	isForced, err := c.command.Flags().GetBool("force")
	if err != nil || isForced {
		return err
	}
	if err := c.archive.CheckFormatSupport(c.command.Context(), change.Format); err != nil {
		return errors.Join(err, errors.New("upgrade these servers first, or pass --force; they then stop at this epoch until they are upgraded"))
	}
	return nil
}

// addForceFlag adds the flag that checkUpgrade reads.
func addForceFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("force", false, "upgrade the archive's format although a running server has an older release")
	return command
}

func (g *globalOptions) runWithMembership(command *cobra.Command, run func(changeContext) error) error {
	return g.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error { return runChangeContext(command, archive, run) })
}

// runWithConfirmedMembership is runWithMembership for a command whose result rests on the newest epoch.
func (g *globalOptions) runWithConfirmedMembership(command *cobra.Command, run func(changeContext) error) error {
	g.isOneCommand = true
	return g.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
		if _, err := archive.Refresh(command.Context()); err != nil {
			return err
		}
		return runChangeContext(command, archive, run)
	})
}

func runChangeContext(command *cobra.Command, archive *client.Client, run func(changeContext) error) error {
	fetched, err := archive.FetchMembership(command.Context())
	if err != nil {
		return err
	}
	members, err := signing.Decode[*membership.Membership](fetched.Encode())
	if err != nil {
		return err
	}
	return run(changeContext{command, archive, fetched, members})
}

// attachChangeFlow makes command show, sign and submit the change file that build returns.
func attachChangeFlow(global *globalOptions, command *cobra.Command, build func(changeContext, []string) (governance.ChangeFile, error)) *cobra.Command {
	var flags changeFlags
	command.Long = command.Short + "." + command.Long + changeFlowHelp
	command.Flags().StringArrayVar(&flags.keyFiles, "key", nil, "sign with this private key `FILE`; may be repeated")
	command.Flags().StringVarP(&flags.outputFile, "output", "o", "", "write the change to `FILE` for further signatures instead of submitting it")
	command.Flags().BoolVar(&flags.dryRun, "dry-run", false, "show the change and its effect only")
	command.Flags().BoolVarP(&flags.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkOutputFile(flags.outputFile); err != nil {
			return err
		}
		return global.runWithConfirmedMembership(command, func(state changeContext) error {
			file, err := build(state, arguments)
			if err != nil {
				return err
			}
			return flags.run(global, state, file)
		})
	}
	return command
}

// attachDraftFlow is attachChangeFlow for a command that drafts a new change.
func attachDraftFlow(global *globalOptions, command *cobra.Command, draft func(changeContext, []string) (membership.Change, error)) *cobra.Command {
	return attachChangeFlow(global, command, func(state changeContext, arguments []string) (governance.ChangeFile, error) {
		change, err := draft(state, arguments)
		if err != nil {
			return governance.ChangeFile{}, err
		}
		return state.draftFile(change)
	})
}

// changeReport is the --json form of a change's outcome.
type changeReport struct {
	Description  []string          `json:"description"`
	QuorumBefore governance.Quorum `json:"quorum_before"`
	QuorumAfter  governance.Quorum `json:"quorum_after"`
	// QuorumUntilClaim holds between the change and the claim of a vote that it ends.
	QuorumUntilClaim *governance.Quorum `json:"quorum_until_claim,omitempty"`
	// MissingSignatures is empty when the change can be submitted.
	MissingSignatures string `json:"missing_signatures,omitempty"`
	// AdoptingServers is set for a purge. It names the servers whose adopted trees may keep the bytes.
	AdoptingServers []string `json:"adopting_servers,omitempty"`
	Certified       bool     `json:"certified"`
	Epoch           uint64   `json:"epoch"`
}

func (f changeFlags) run(global *globalOptions, state changeContext, file governance.ChangeFile) error {
	command, archiveID := state.command, state.archive.ArchiveID()
	if file.ArchiveID != archiveID {
		return fmt.Errorf("the change is for archive %s, expected %s", file.ArchiveID, archiveID)
	}
	keys, err := loadKeys(f.keyFiles)
	if err != nil {
		return err
	}
	newEditor := func() *membership.Editor {
		return membership.NewEditor(archiveID, state.archive.Epoch().Number+1, state.members)
	}
	isCertified, err := state.archive.HasEffect(command.Context(), state.fetched, file.ConvertChange())
	if err != nil {
		return err
	}
	if file.Change.Kind == membership.EditServers && len(file.Change.Servers) == 0 {
		// A rotation also removes the key, but leaves the server active.
		if err := governance.CheckNotRotated(state.members, file.Change.Keys, signing.PublicKey{}); err != nil {
			return err
		}
	}
	isCertified = isCertified || governance.IsRepeatedRotation(state.members, file.Change)
	preview := newEditor()
	var signatureErr error
	if !isCertified {
		if err := preview.Preview(file.Change); err != nil {
			return err
		}
		file.SignedChange = file.Endorse(archiveID, keys...)
		signatureErr = newEditor().Apply(file.SignedChange)
	}
	report := changeReport{
		Description: governance.Describe(file.Change), Certified: isCertified,
		QuorumBefore: governance.ComputeQuorum(state.members), QuorumAfter: governance.ComputeQuorum(preview.Result()),
		QuorumUntilClaim: governance.ComputeInterimQuorum(state.members, preview.Result()),
	}
	if file.Change.Kind == membership.PurgeObjects {
		if report.AdoptingServers, err = state.listAdoptingServers(); err != nil {
			return err
		}
	}
	if signatureErr != nil {
		report.MissingSignatures = signatureErr.Error()
	}
	if !global.json {
		printChangePreview(command.OutOrStdout(), report)
	}
	switch {
	case f.dryRun || isCertified:
	case f.outputFile != "":
		err = file.Save(f.outputFile)
	case signatureErr != nil:
		err = errors.Join(signatureErr, errors.New("pass further keys with --key, or write the change with --output and have it signed offline"))
	default:
		err = global.confirmOnTerminal(command, f.isConfirmed, func(output io.Writer) { printChangePreview(output, report) })
		if err == nil {
			_, err = state.archive.ChangeMembership(command.Context(), file.ConvertChange())
			report.Certified = true
		}
	}
	if err != nil {
		return err
	}
	report.Epoch = state.archive.Epoch().Number
	return global.printResult(command, report, func(output io.Writer) {
		switch {
		case report.Certified:
			printLine(output, "Certified as of epoch %d", report.Epoch)
		case signatureErr != nil:
			printLine(output, "Not submitted. %s", report.MissingSignatures)
		default:
			printLine(output, "Not submitted. It has every signature that it needs.")
		}
	})
}

func printChangePreview(output io.Writer, report changeReport) {
	for _, line := range report.Description {
		printLine(output, "%s", line)
	}
	printAdoptingServers(output, report.AdoptingServers)
	if report.QuorumUntilClaim != nil {
		printLine(output, "Quorum now:   %s\nUntil another server of the operator has claimed its vote: %s\nQuorum after: %s",
			report.QuorumBefore, report.QuorumUntilClaim, report.QuorumAfter)
	} else if report.QuorumBefore == report.QuorumAfter {
		printLine(output, "Quorum, unchanged: %s", report.QuorumBefore)
	} else {
		printLine(output, "Quorum now:   %s\nQuorum after: %s", report.QuorumBefore, report.QuorumAfter)
	}
}
