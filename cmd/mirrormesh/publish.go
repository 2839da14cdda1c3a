package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

func init() { registerCommand(newPublishCommand) }

// publisherFlags are the flags of the commands that sign as a publisher.
type publisherFlags struct {
	keyFile string
	timeout time.Duration
	dryRun  bool
}

func (f *publisherFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.keyFile, "key", "", "the publisher's private key `FILE`")
	command.Flags().DurationVar(&f.timeout, "timeout", 45*time.Second, "how long to wait for holders or for a quorum, for each batch")
	command.Flags().BoolVar(&f.dryRun, "dry-run", false, "show what would change, and change nothing")
	cobra.CheckErr(command.MarkFlagRequired("key"))
}

func (f *publisherFlags) runWithPublisher(command *cobra.Command, global *globalOptions, run func(*client.Client, *client.Publisher) error) error {
	if f.timeout <= 0 {
		return newUsageError("--timeout=%v must be positive", f.timeout)
	}
	key, err := client.LoadKey(f.keyFile)
	if err != nil {
		return err
	}
	return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
		publisher := archive.NewPublisher(key)
		publisher.Timeout = f.timeout
		return run(archive, publisher)
	})
}

type publishFlags struct {
	publisherFlags
	archivePath, certificateFile, checksumList string
	replace, restore, isBag, skipSpecial       bool
}

func newPublishCommand(global *globalOptions) *cobra.Command {
	var flags publishFlags
	command := &cobra.Command{
		Use:   "publish SOURCE --as PATH --key FILE",
		Short: "Save a file or a directory tree in the archive",
		Long: `Save a file or a directory tree in the archive. The exit code is 0 only when all of it is
certified. Repeating the command is harmless, and resumes.`,
		Example: `  mirrormesh publish ./survey --as surveys/2026 --key publisher.key --certificate survey.certificate.json
  mirrormesh publish ./survey --as surveys/2026 --key publisher.key --checksums SHA256SUMS --dry-run
  mirrormesh publish ./bag --as deposits/1234 --key publisher.key --bag`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithPublisher(command, global, func(archive *client.Client, publisher *client.Publisher) error {
				return runPublish(command, global, flags, arguments[0], archive, publisher)
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.archivePath, "as", "", "the `PATH` of the file or directory in the archive; / is the root")
	command.Flags().BoolVar(&flags.replace, "replace", false, "replace paths that exist with other content")
	command.Flags().BoolVar(&flags.restore, "restore", false, "have the holders check every unchanged file, and upload what they lack")
	command.Flags().StringVar(&flags.certificateFile, "certificate", "", "write the save certificate to `FILE`")
	command.Flags().StringVar(&flags.checksumList, "checksums", "", "publish the files that this sha256sum `LIST` names, after checking them")
	command.Flags().BoolVar(&flags.isBag, "bag", false, "SOURCE is a BagIt bag: validate it first")
	command.Flags().BoolVar(&flags.skipSpecial, "skip-special", false, "leave out special files and links that are not to a file inside SOURCE")
	command.MarkFlagsMutuallyExclusive("checksums", "bag", "skip-special")
	cobra.CheckErr(command.MarkFlagRequired("as"))
	return command
}

func (f publishFlags) openSource(ctx context.Context, path string) (tree *source.Tree, err error) {
	switch {
	case f.isBag:
		tree, err = source.OpenBag(ctx, path)
	case f.checksumList != "":
		tree, err = source.OpenChecksumList(ctx, path, f.checksumList)
	default:
		tree, err = source.OpenPath(path, f.skipSpecial)
	}
	if errors.Is(err, source.ErrInvalid) {
		err = withExitCode(exitVerification, err)
	}
	return tree, err
}

func listSourceFiles(tree *source.Tree, sourcePath, archivePath string) []client.SourceFile {
	prefix := strings.TrimSuffix(archivePath, "/") + "/"
	if archivePath == "/" {
		prefix = ""
	}
	files := make([]client.SourceFile, len(tree.Files))
	for index, file := range tree.Files {
		files[index] = client.SourceFile{
			Path: prefix + file.Name, Size: file.Size, ModifiedTime: file.ModifiedTime, SHA256: file.SHA256,
			Open: func() (io.ReadCloser, error) { return tree.Open(file.Name) },
		}
	}
	if tree.IsSingleFile {
		// For a symbolic link, the tree has the name of the target.
		files[0].Path = archivePath
		if strings.HasSuffix(archivePath, "/") {
			files[0].Path = prefix + filepath.Base(sourcePath)
		}
	}
	return files
}

func runPublish(command *cobra.Command, global *globalOptions, flags publishFlags, sourcePath string, archive *client.Client, publisher *client.Publisher) error {
	ctx := command.Context()
	if err := checkOutputFile(flags.certificateFile); err != nil {
		return err
	}
	tree, err := flags.openSource(ctx, sourcePath)
	if err != nil {
		return err
	}
	defer func() { _ = tree.Close() }()
	for _, name := range tree.Skipped {
		printLine(command.ErrOrStderr(), "skipped %q", name)
	}
	if len(tree.Files) == 0 {
		return fmt.Errorf("%s has no file to publish; the archive does not record empty directories", sourcePath)
	}
	if err := checkSourceKeys(ctx, archive, tree, flags.keyFile); err != nil {
		return err
	}
	meter := startProgress(command.ErrOrStderr(), "saved")
	for _, file := range tree.Files {
		meter.totalFileCount.Add(1)
		meter.totalByteCount.Add(file.Size)
	}
	result, err := publisher.Publish(ctx, listSourceFiles(tree, sourcePath, unescapePath(flags.archivePath)), client.PublishOptions{
		Replace: flags.replace, Restore: flags.restore, DryRun: flags.dryRun,
		OnProgress: func(fileCount int, byteCount int64) {
			meter.doneFileCount.Add(int64(fileCount))
			meter.doneByteCount.Add(byteCount)
		},
	})
	meter.stop()
	if err != nil {
		return err
	}
	if flags.certificateFile != "" && !flags.dryRun {
		data, err := archive.FetchSaveCertificate(ctx, result.Files)
		if err == nil {
			err = durable.WriteFile(flags.certificateFile, data, 0o644)
		}
		if err != nil {
			return fmt.Errorf("the files are saved, but the certificate was not written; repeat the command: %w", err)
		}
	}
	return printPublication(command, global, result, flags.dryRun, meter.totalByteCount.Load())
}

func printPublication(command *cobra.Command, global *globalOptions, result client.PublishResult, isDryRun bool, byteCount int64) error {
	counts := map[client.Action]int{}
	var changed []client.PublishedFile
	restoredCount := 0
	for _, file := range result.Files {
		if file.Restored {
			restoredCount++
		}
		counts[file.Action]++
		if file.Action != client.ActionUnchanged {
			changed = append(changed, file)
		}
	}
	summary := map[string]any{
		"epoch": result.Epoch.Number, "manifest_root": result.Epoch.ManifestRoot, "dry_run": isDryRun,
		"file_count": len(result.Files), "byte_count": byteCount, "files": result.Files, "restored_count": restoredCount,
		"added_count": counts[client.ActionAdd], "replaced_count": counts[client.ActionReplace], "unchanged_count": counts[client.ActionUnchanged],
	}
	return global.printResult(command, summary, func(output io.Writer) {
		totals := fmt.Sprintf("%d added, %d replaced, %d unchanged (%s)",
			counts[client.ActionAdd], counts[client.ActionReplace], counts[client.ActionUnchanged], formatBytes(byteCount))
		if restoredCount > 0 {
			totals += fmt.Sprintf("; %d unchanged offered to the holders again", restoredCount)
		}
		if !isDryRun {
			printLine(output, "Saved: %s\nEpoch %d, manifest root %s", totals, result.Epoch.Number, result.Epoch.ManifestRoot)
			return
		}
		printLine(output, "Dry run: %s", totals)
		printSample(output, changed, func(file client.PublishedFile) string { return string(file.Action) + "\t" + escapeText(file.Path) })
	})
}
