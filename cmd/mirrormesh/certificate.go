package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
)

// maxPrintedFileCount bounds the files that a text summary names. --json names all.
const maxPrintedFileCount = 10

func init() { registerCommand(newCertificateCommand) }

func newCertificateCommand(global *globalOptions) *cobra.Command {
	const example = "  mirrormesh certificate verify survey.certificate.json --archive archive.json"
	group := &cobra.Command{Use: "certificate", Short: "Check save certificates", Example: example}
	group.AddCommand(&cobra.Command{
		Use:     "verify FILE",
		Short:   "Verify a save certificate offline",
		Long:    "Verify a save certificate offline. With an archive file, also check that it is from that archive.",
		Example: example,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return verifyCertificateFile(command, global, arguments[0])
		},
	})
	return group
}

func verifyCertificateFile(command *cobra.Command, global *globalOptions, path string) error {
	var file saveproof.File
	if err := textfile.ReadJSON(path, saveproof.MaxFileBytes, saveproof.Format, &file); err != nil {
		if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
			return err
		}
		return withExitCode(exitVerification, err)
	}
	finding, err := file.Verify()
	if err != nil {
		return withExitCode(exitVerification, fmt.Errorf("%s is not valid: %w", path, err))
	}
	archiveNote := "no archive file was named: compare this ID with the one that you trust"
	if archivePath, err := global.requireArchiveFile(); err == nil {
		trusted, err := trustfile.Load(archivePath)
		if err != nil {
			return err
		}
		if trusted.ArchiveID != finding.ArchiveID {
			return withExitCode(exitVerification, fmt.Errorf("%s is from archive %s, expected %s", path, finding.ArchiveID, trusted.ArchiveID))
		}
		archiveNote = "matches the archive file"
	}
	result := struct {
		Valid bool `json:"valid"`
		saveproof.Finding
	}{true, finding}
	return global.printResult(command, result, func(output io.Writer) {
		printLine(output, "Valid save certificate of archive %q\nArchive ID %s (%s)", finding.ArchiveName, finding.ArchiveID, archiveNote)
		printLine(output, "Operators that signed: %d\nEpoch %d, manifest root %s\nFiles proven to be in it: %d",
			finding.SignerCount, finding.Epoch, finding.ManifestRoot, len(finding.Files))
		printSample(output, finding.Files, func(claim saveproof.Claim) string {
			return fmt.Sprintf("%s\t%s\tblake3:%s", escapeText(claim.Path), formatBytes(claim.Size), claim.ID)
		})
	})
}

// printSample prints one indented line for each of the first items, and the count of the others.
func printSample[T any](output io.Writer, items []T, formatItem func(T) string) {
	printSampleOf(output, items, len(items), formatItem)
}

// printSampleOf is printSample for the first items of totalCount.
func printSampleOf[T any](output io.Writer, items []T, totalCount int, formatItem func(T) string) {
	for _, item := range items[:min(len(items), maxPrintedFileCount)] {
		printLine(output, "  %s", formatItem(item))
	}
	if totalCount > maxPrintedFileCount {
		printLine(output, "  and %d more; --json lists all", totalCount-maxPrintedFileCount)
	}
}
