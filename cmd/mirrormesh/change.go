package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newChangeCommand) }

func newChangeCommand(global *globalOptions) *cobra.Command {
	group := &cobra.Command{
		Use: "change", Short: "Read, sign and submit a membership change that is passed around as a file",
		Example: "  mirrormesh change sign request.json --key admin.key\n  mirrormesh change submit request.json",
	}
	var keyFiles []string
	var isConfirmed bool
	sign := &cobra.Command{
		Use: "sign FILE --key FILE", Short: "Add signatures to a change file; needs no network", Args: cobra.ExactArgs(1),
		Example: "  mirrormesh change sign request.json --key admin.key",
		RunE: func(command *cobra.Command, arguments []string) error {
			return signChangeFile(command, global, arguments[0], keyFiles, isConfirmed)
		},
	}
	sign.Flags().StringArrayVar(&keyFiles, "key", nil, "private key `FILE`; may be repeated")
	sign.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	cobra.CheckErr(sign.MarkFlagRequired("key"))
	group.AddCommand(sign, &cobra.Command{
		Use: "show FILE", Short: "Describe a change file and its signers; needs no network", Args: cobra.ExactArgs(1),
		Example: "  mirrormesh change show request.json",
		RunE: func(command *cobra.Command, arguments []string) error {
			return signChangeFile(command, global, arguments[0], nil, true)
		},
	}, addForceFlag(attachChangeFlow(global, &cobra.Command{
		Use: "submit FILE", Short: "Submit a change file", Args: cobra.ExactArgs(1),
		Example: "  mirrormesh change submit request.json",
	}, func(state changeContext, arguments []string) (governance.ChangeFile, error) {
		file, err := governance.LoadChangeFile(arguments[0])
		if err != nil {
			return file, err
		}
		return file, errors.Join(state.checkUpgrade(file.Change), state.checkPurge(file.Change))
	})))
	return group
}

// signChangeFile describes the file at path, and adds the signatures of keyFiles, if any.
func signChangeFile(command *cobra.Command, global *globalOptions, path string, keyFiles []string, isConfirmed bool) error {
	file, err := governance.LoadChangeFile(path)
	if err != nil {
		return err
	}
	keys, err := loadKeys(keyFiles)
	if err != nil {
		return err
	}
	description := governance.Describe(file.Change)
	printPreview := func(output io.Writer) {
		printLine(output, "Archive %s, valid through epoch %d", file.ArchiveID, file.Change.LastValidEpoch)
		for _, line := range description {
			printLine(output, "%s", line)
		}
	}
	if !global.json {
		printPreview(command.OutOrStdout())
	}
	if len(keys) > 0 {
		if err := global.confirmOnTerminal(command, isConfirmed, printPreview); err != nil {
			return err
		}
		file.SignedChange = file.Endorse(file.ArchiveID, keys...)
		if err := file.Save(path); err != nil {
			return err
		}
	}
	signers := []signing.PublicKey{}
	for _, endorsement := range file.Endorsements {
		signers = append(signers, endorsement.Signer)
	}
	result := map[string]any{"archive_id": file.ArchiveID, "change": file.Change, "description": description, "signers": signers}
	return global.printResult(command, result, func(output io.Writer) {
		for _, signer := range signers {
			printLine(output, "Signed by %s", signer)
		}
	})
}
