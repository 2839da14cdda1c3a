package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func init() { registerCommand(newEvidenceCommand) }

func newEvidenceCommand(global *globalOptions) *cobra.Command {
	const example = `  curl -o evidence.json https://mirror.example.org/v1/evidence/SERVER_ID
  mirrormesh evidence verify evidence.json --archive archive.json`
	group := &cobra.Command{Use: "evidence", Short: "Check and submit evidence against a server", Example: example}
	group.AddCommand(&cobra.Command{
		Use:     "verify FILE",
		Short:   "Verify evidence offline",
		Long:    "Verify evidence offline, and explain what it proves. With an archive file, also check that it is from that archive.",
		Example: example,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyEvidenceFile(command, global, arguments[0])
		},
	}, &cobra.Command{
		Use:     "submit FILE",
		Short:   "Send evidence to the mesh, which then excludes the server",
		Example: "  mirrormesh evidence submit evidence.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			data, err := textfile.Read(arguments[0], evidence.MaxFileBytes)
			if err != nil {
				return err
			}
			return global.runWithClient(io.Discard, func(archive *client.Client) error {
				if err := archive.SubmitEvidence(command.Context(), data); err != nil {
					return err
				}
				return global.printResult(command, map[string]bool{"submitted": true}, func(output io.Writer) {
					printLine(output, "The evidence is submitted.")
				})
			})
		},
	})
	return group
}

func verifyEvidenceFile(command *cobra.Command, global *globalOptions, path string) error {
	data, err := textfile.Read(path, evidence.MaxFileBytes)
	if err != nil {
		return err
	}
	parsed, err := evidence.ParseFile(data)
	if err != nil {
		return withExitCode(exitVerification, fmt.Errorf("%s: %w", path, err))
	}
	archiveID, archiveNote := parsed.ArchiveID, "no archive file was named: compare this ID with the one that you trust"
	if archivePath, err := global.requireArchiveFile(); err == nil {
		trusted, err := trustfile.Load(archivePath)
		if err != nil {
			return err
		}
		archiveID, archiveNote = trusted.ArchiveID, "matches the archive file"
	}
	finding, err := parsed.Verify(archiveID)
	if err != nil {
		return withExitCode(exitVerification, fmt.Errorf("%s: %w", path, err))
	}
	result := struct {
		Valid       bool              `json:"valid"`
		ArchiveID   signing.Hash      `json:"archive_id"`
		Server      signing.PublicKey `json:"server"`
		Kind        string            `json:"kind"`
		Explanation string            `json:"explanation"`
	}{true, archiveID, finding.Server, finding.Kind.String(), finding.Explanation}
	return global.printResult(command, result, func(output io.Writer) {
		printLine(output, "Valid evidence (%s) against server %s\nArchive ID %s (%s)\n%s", result.Kind, result.Server, archiveID, archiveNote, result.Explanation)
	})
}
