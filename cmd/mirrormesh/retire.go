package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

func init() { registerCommand(newRetireCommand) }

type retireFlags struct {
	publisherFlags
	options     client.RetireOptions
	reason      string
	isConfirmed bool
}

func newRetireCommand(global *globalOptions) *cobra.Command {
	var flags retireFlags
	command := &cobra.Command{
		Use:   "retire PATH --key FILE --reason TEXT",
		Short: "Retire a file or a tree",
		Long: `Retire a file or a tree: its live version, that of one epoch, or all. Each server stops serving it as
soon as it has the new epoch. The manifest keeps the entry with the reason, and mirrors keep the bytes
for the archive's retention period. The command names the old versions, and the other paths with the
same bytes, that stay readable. On a terminal it asks before it signs, also with --json.
To list every file and change nothing, pass --dry-run --json.`,
		Example: `  mirrormesh retire surveys/2026/raw -r --all-versions --key publisher.key --reason "Contains personal data" --dry-run
  mirrormesh retire surveys/2026/results.csv --epoch 1200 --key publisher.key --reason "Wrong units"`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithPublisher(command, global, func(archive *client.Client, publisher *client.Publisher) error {
				return runRetire(command, global, flags, unescapePath(arguments[0]), archive, publisher)
			})
		},
	}
	flags.register(command)
	addEpochFlag(command, &flags.options.Epoch)
	command.Flags().Lookup("epoch").Usage = "retire the version that PATH had in epoch `N`"
	command.Flags().BoolVar(&flags.options.AllVersions, "all-versions", false, "retire the replaced and deleted versions too")
	command.Flags().BoolVar(&flags.options.OldVersions, "old-versions", false, "retire only the replaced and deleted versions")
	command.Flags().StringVar(&flags.reason, "reason", "", "the `TEXT` that readers see")
	command.Flags().BoolVarP(&flags.options.Recursive, "recursive", "r", false, "retire every file under PATH")
	command.Flags().BoolVar(&flags.options.AllowPartialZarr, "allow-partial-zarr", false, "retire a part of a Zarr store, although some readers then see fill values")
	command.Flags().BoolVarP(&flags.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	command.MarkFlagsMutuallyExclusive("epoch", "all-versions", "old-versions")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	addNoWaitFlag(command, global)
	return command
}

// retirementReport is the --json form of a retirement.
type retirementReport struct {
	Epoch     uint64        `json:"epoch"`
	IsDryRun  bool          `json:"dry_run"`
	FileCount int           `json:"file_count"`
	Files     []client.File `json:"files"`
	// OtherVersions and SameContent stay readable.
	OtherVersions []client.File `json:"other_versions"`
	SameContent   []client.File `json:"same_content"`
	// Unrestorable are the restorable versions that the retirement of their path's live version ends.
	Unrestorable []client.File `json:"unrestorable,omitempty"`

	// isRetired is set once Files are retired. The servers then leave them out of a search by content.
	isRetired bool
}

func runRetire(command *cobra.Command, global *globalOptions, flags retireFlags, path string, archive *client.Client, publisher *client.Publisher) error {
	ctx := command.Context()
	// Any other plan certifies a fence, which must follow the question.
	previewOptions := flags.options
	previewOptions.DryRun = true
	files, err := publisher.PlanRetirement(ctx, path, previewOptions)
	isFenced := !flags.dryRun && len(files) == 0 && (err == nil || errors.Is(err, client.ErrNotFound))
	if isFenced {
		files, err = publisher.PlanRetirement(ctx, path, flags.options)
	}
	if err != nil {
		return err
	}
	report := retirementReport{IsDryRun: flags.dryRun, FileCount: len(files), Files: append([]client.File{}, files...), OtherVersions: []client.File{}, SameContent: []client.File{}}
	findReadableVersions := func() {
		if err := report.findReadableVersions(ctx, archive, path, flags.options); err != nil {
			printLine(command.ErrOrStderr(), "warning: other paths may keep these bytes readable: %s", escapeText(err.Error()))
		}
	}
	findReadableVersions()
	preview := report
	if !global.json {
		report.printPreview(command.OutOrStdout())
	}
	if !flags.dryRun && len(files) > 0 {
		if err := global.confirmOnTerminal(command, flags.isConfirmed, report.printPreview); err != nil {
			return err
		}
		if !isFenced { // retireLateVersions finds what this plan has beyond the confirmed one.
			_, err = publisher.PlanRetirement(ctx, path, flags.options)
		}
		if err == nil {
			_, err = publisher.Retire(ctx, files, flags.reason)
		}
		if err != nil {
			return err
		}
		if err := report.retireLateVersions(command, global, flags, path, publisher); err != nil {
			return fmt.Errorf("%d files are retired, but others may remain; repeat the command: %w", report.FileCount, err)
		}
		report.isRetired = true
		findReadableVersions()
	}
	report.Epoch = archive.Epoch().Number
	return global.printResult(command, report, func(output io.Writer) {
		if !slices.Equal(preview.OtherVersions, report.OtherVersions) || !slices.Equal(preview.SameContent, report.SameContent) {
			report.printReadableVersions(output)
		}
		if !flags.dryRun {
			printLine(output, "Retired as of epoch %d", report.Epoch)
		}
	})
}

// retireLateVersions retires the selected versions that another publisher saved between a plan and its retirement.
func (r *retirementReport) retireLateVersions(command *cobra.Command, global *globalOptions, flags retireFlags, path string, publisher *client.Publisher) error {
	const maxRoundCount = 8
	ctx := command.Context()
	for roundCount := 1; ; roundCount++ {
		err := publisher.CheckRetirement(ctx, path, flags.options, r.Files)
		if !errors.Is(err, client.ErrConflict) {
			return err
		} else if roundCount == maxRoundCount {
			return withExitCode(exitUnavailable, err)
		}
		files, err := publisher.PlanRetirement(ctx, path, flags.options)
		if err != nil {
			return withExitCode(exitUnavailable, err)
		} else if len(files) == 0 {
			return nil
		}
		printPreview := func(output io.Writer) {
			printVersionSample(output, "Files that were published meanwhile, to retire too", files)
		}
		if !global.json {
			printPreview(command.OutOrStdout())
		}
		if err := global.confirmOnTerminal(command, flags.isConfirmed, printPreview); err != nil {
			return err
		}
		if _, err := publisher.Retire(ctx, files, flags.reason); err == nil {
			r.Files, r.FileCount = append(r.Files, files...), r.FileCount+len(files)
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
}

// findReadableVersions sets OtherVersions and SameContent, and adds to Unrestorable.
func (r *retirementReport) findReadableVersions(ctx context.Context, archive *client.Client, path string, options client.RetireOptions) error {
	otherVersions := []client.File{}
	isRetired, isPathRetired := map[manifest.Key]bool{}, map[string]bool{}
	for _, file := range r.Files {
		isRetired[getVersionKey(file)] = true
		if file.SupersededEpoch == 0 && file.RetiredEpoch == 0 {
			isPathRetired[file.Path] = true
		}
	}
	for version, err := range archive.Versions(ctx, path, options.Recursive) {
		if err != nil {
			return err
		}
		if version.State == client.StateSuperseded && !isRetired[getVersionKey(version.File)] {
			otherVersions = append(otherVersions, version.File)
		}
		if version.State == client.StateRestorable && isPathRetired[version.Path] && !isRetired[getVersionKey(version.File)] {
			r.Unrestorable = append(r.Unrestorable, version.File)
		}
	}
	r.OtherVersions = otherVersions
	retiredDirectory := ""
	if !r.isRetired && options.Recursive && options.Epoch == 0 && !options.OldVersions {
		retiredDirectory = path
	}
	duplicates, err := archive.FindDuplicates(ctx, r.Files, retiredDirectory)
	if err == nil || len(duplicates) > 0 {
		r.SameContent = append([]client.File{}, duplicates...)
	}
	return err
}

func (r *retirementReport) printPreview(output io.Writer) {
	printVersionSample(output, "Files to retire", r.Files)
	if len(r.Unrestorable) > 0 {
		printVersionSample(output, "Restorable versions that are retired with them", r.Unrestorable)
	}
	r.printReadableVersions(output)
}

func (r *retirementReport) printReadableVersions(output io.Writer) {
	if len(r.OtherVersions) > 0 {
		printVersionSample(output, "Old versions that stay readable without --all-versions", r.OtherVersions)
	}
	if len(r.SameContent) > 0 {
		printVersionSample(output, "Other files that keep the same bytes readable", r.SameContent)
	}
}
