package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/gctuning"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/outcomes"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

func init() { registerCommand(newPublishCommand) }

// publishHeapBytes keeps publish within 300 MiB. Its live heap is that of the batches in progress.
const publishHeapBytes = 180 << 20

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
	global.isOneCommand = true
	surviveClosedLog() // The command must delete its temporary files.
	return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
		publisher := archive.NewPublisher(key)
		publisher.Timeout = f.timeout
		return run(archive, publisher)
	})
}

type publishFlags struct {
	publisherFlags
	archivePath, certificateFile, checksumList string
	replace, delete, keepExtra, restore        bool
	isBag, skipSpecial, isIncremental          bool
	allowPurged, allowPrivateKeys, rehash      bool
	urlList, tag                               string
	isAnonymous, allowRetired                  bool
	allowTypeMismatch                          bool
	temporarySpace                             config.ByteSize
	filter                                     source.Filter
}

func newPublishCommand(global *globalOptions) *cobra.Command {
	flags := publishFlags{temporarySpace: 2 << 30}
	command := &cobra.Command{
		Use:   "publish SOURCE --as PATH --key FILE",
		Short: "Save a file or a directory tree in the archive",
		Long: `Save a file or a directory tree in the archive. The exit code is 0 only when all of it is
certified. Readers see all of its changes or none. Repeating the command is harmless, and resumes.

A replaced or deleted version stays readable by epoch and by hash until it is retired. If the
directory in the archive has paths that SOURCE lacks, --replace needs --delete or --keep-extra.
Version-control directories are left out, and a file with a PEM private key is refused.

SOURCE may be s3://BUCKET/PREFIX, which is read with your AWS configuration. --urls replaces SOURCE.`,
		Example: `  mirrormesh publish ./survey --as surveys/2026 --key publisher.key --certificate survey.certificate.json
  mirrormesh publish ./survey --as surveys/2026 --key publisher.key --checksums SHA256SUMS --dry-run
  mirrormesh publish ./ocean.zarr --as ocean.zarr --key publisher.key --replace --delete --exclude '*.tmp'
  mirrormesh publish ./bag --as deposits/1234 --key publisher.key --bag
  mirrormesh publish s3://example-bucket/ds002785 --as ds002785 --key publisher.key --no-sign-request
  mirrormesh publish --urls urls.txt --as imported --key publisher.key`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			sourcePath, err := flags.parseSourceArgument(command, arguments)
			if err != nil {
				return err
			}
			gctuning.SetTarget(publishHeapBytes)
			return flags.runWithPublisher(command, global, func(archive *client.Client, publisher *client.Publisher) error {
				return runPublish(command, global, flags, sourcePath, archive, publisher)
			})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.archivePath, "as", "", "the `PATH` of the file or directory in the archive; / is the root")
	addTagFlag(command, &flags.tag, "give the saved version of the directory the permanent `NAME`")
	command.Flags().BoolVar(&flags.replace, "replace", false, "replace paths that exist with other content")
	command.Flags().BoolVar(&flags.delete, "delete", false, "delete the paths under PATH that SOURCE lacks")
	command.Flags().BoolVar(&flags.keepExtra, "keep-extra", false, "keep the paths under PATH that SOURCE lacks")
	command.Flags().StringArrayVar(&flags.filter.Patterns, "exclude", nil, "leave out, and never delete, what matches the glob `PATTERN`; may be repeated")
	command.Flags().BoolVar(&flags.filter.IncludesVersionControl, "include-vcs", false, "publish version-control directories such as .git too")
	command.Flags().BoolVar(&flags.allowPrivateKeys, "allow-private-keys", false, "publish private keys, except those of this archive, and files that are nested too deeply to search")
	command.Flags().BoolVar(&flags.allowPurged, "allow-purged", false, "publish content that is retired, even if the admins have purged it")
	command.Flags().BoolVar(&flags.allowRetired, "allow-retired", false, "make the bytes of retired files public again")
	command.Flags().BoolVar(&flags.restore, "restore", false, "upload every unchanged file to each ranked holder that lacks it")
	command.Flags().BoolVar(&flags.rehash, "rehash", false, "read every file of SOURCE, even if it looks unchanged")
	command.Flags().BoolVar(&flags.isIncremental, "incremental", false, "let readers see each batch of new files at once, as for the first import of a whole archive")
	command.Flags().StringVar(&flags.certificateFile, "certificate", "", "write the save certificate to `FILE`")
	command.Flags().StringVar(&flags.checksumList, "checksums", "", "publish the files that this sha256sum `LIST` names, after checking them")
	command.Flags().BoolVar(&flags.isBag, "bag", false, "SOURCE is a BagIt bag: validate it first")
	command.Flags().BoolVar(&flags.skipSpecial, "skip-special", false, "leave out special files and links that are not to a file or a directory inside SOURCE, and S3 keys that cannot be paths")
	command.Flags().StringVar(&flags.urlList, "urls", "", "import the URLs in the file `LIST`: one on each line, and after a tab its name, if that is not its path")
	command.Flags().BoolVar(&flags.isAnonymous, "no-sign-request", false, "read a public bucket without your AWS credentials")
	command.Flags().BoolVar(&flags.allowTypeMismatch, "allow-type-mismatch", false, "import HTML, JSON, XML or a compressed response although its name states another type")
	command.Flags().Var(&flags.temporarySpace, "temporary-space", "store at most this `SIZE` of an import in TMPDIR; what does not fit in half of it is downloaded twice")
	command.MarkFlagsMutuallyExclusive("checksums", "bag", "skip-special")
	command.MarkFlagsMutuallyExclusive("delete", "keep-extra")
	command.MarkFlagsMutuallyExclusive("bag", "exclude")
	cobra.CheckErr(command.MarkFlagRequired("as"))
	addNoWaitFlag(command, global)
	return command
}

// newOptions makes the source the whole of its directory if it may replace or delete files there.
func (f publishFlags) newOptions(tree *source.Tree) client.PublishOptions {
	options := client.PublishOptions{Replace: f.replace, Delete: f.delete, Restore: f.restore, Incremental: f.isIncremental, AllowRetired: f.allowRetired, AllowPurged: f.allowPurged, DryRun: f.dryRun, MaxListedCount: maxPrintedFileCount}
	if tree.IsSingleFile || f.keepExtra || (!f.replace && !f.delete) {
		return options
	}
	isSkipped := map[string]bool{}
	for _, name := range tree.Skipped {
		isSkipped[name] = true
	}
	options.Directory = f.archivePath
	// IsExcluded also covers the patterns that exceed the limits of a precondition.
	globs := slices.DeleteFunc(f.filter.ListGlobs(formatDirectoryPrefix(f.archivePath)), func(glob string) bool { return !changeset.IsValidExclusion(glob) })
	options.ExcludedPatterns = globs[:min(len(globs), changeset.MaxExclusionCount)]
	options.IsExcluded = func(archivePath string) bool {
		name := strings.TrimPrefix(archivePath, formatDirectoryPrefix(f.archivePath))
		for parent := name; parent != "."; parent = path.Dir(parent) {
			if isSkipped[parent] {
				return true
			}
		}
		return f.filter.MatchesPattern(name, false) || tree.HasOmittedFile(name)
	}
	return options
}

func runPublish(command *cobra.Command, global *globalOptions, flags publishFlags, sourcePath string, archive *client.Client, publisher *client.Publisher) error {
	ctx := command.Context()
	flags.archivePath = unescapePath(flags.archivePath)
	if err := checkOutputFile(flags.certificateFile); err != nil {
		return err
	}
	tree, keys, err := flags.scanSource(ctx, sourcePath, command.ErrOrStderr())
	if err != nil {
		return err
	}
	defer func() { _ = tree.Close() }()
	for _, name := range tree.Skipped {
		printLine(command.ErrOrStderr(), "skipped %q", name)
	}
	for _, name := range tree.VersionControl {
		printLine(command.ErrOrStderr(), "left out the version-control data %q", name)
	}
	if tree.FileCount == 0 {
		return fmt.Errorf("%s has no file to publish; the archive does not record empty directories", sourcePath)
	}
	options := flags.newOptions(tree)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	guardExtraPaths(&options, flags.newExcludeGuard(sourcePath), cancel)
	if err := flags.checkSourceKeys(ctx, archive, keys); err != nil {
		return err
	}
	unsearchedCount, err := flags.checkKeyCoverage(tree, command.ErrOrStderr())
	if err != nil {
		return err
	}
	var log outcomes.Log
	defer log.Close()
	if global.json || flags.certificateFile != "" { // Only those name every file.
		log.Attach(&options)
	}
	if flags.isImport(sourcePath) { // Opening an object sends no request.
		options.CheckSource = tree.CheckUnchanged
	}
	files := listSourceFiles(ctx, tree, sourcePath, flags.archivePath)
	if flags.tag != "" {
		if tree.IsSingleFile {
			return newUsageError("--tag=%q names a version of a directory, but %s is one file; run 'mirrormesh tag' on its directory afterwards", flags.tag, sourcePath)
		}
		if err := checkTagIsFree(ctx, archive, publisher, flags, files, flags.newOptions(tree)); err != nil {
			return err
		}
	}
	if err := warnOfDescriptions(command.ErrOrStderr(), files); err != nil {
		return err
	}
	meter := startProgress(command.ErrOrStderr(), "stored")
	meter.AddTotal(tree.FileCount, tree.ByteCount)
	options.OnProgress = func(fileCount int, byteCount int64) { meter.AddDone(int64(fileCount), byteCount) }
	result, err := publisher.PublishSorted(ctx, files, options)
	meter.stop()
	if cause := context.Cause(ctx); errors.Is(cause, source.ErrIneffectiveExclude) {
		return cause
	}
	if err != nil {
		return err
	}
	if !flags.dryRun && options.CheckSource == nil {
		if err := tree.CheckUnchanged(ctx); err != nil {
			return fmt.Errorf("the files are saved, but may differ from the source; repeat the command: %w", err)
		}
	}
	if flags.tag != "" && !flags.dryRun {
		if _, err := publisher.CreateTag(ctx, flags.archivePath, flags.tag, result.Epoch.Number); err != nil {
			return fmt.Errorf("the files are saved in epoch %d, but the tag was not created: %w", result.Epoch.Number, err)
		}
	}
	if flags.certificateFile != "" && !flags.dryRun {
		if err := writeSaveCertificate(ctx, archive, log.ListFiles(false), result.Epoch.Number, flags.certificateFile); err != nil {
			return fmt.Errorf("the files are saved, but the certificate was not written; repeat the command: %w", err)
		}
	}
	publishedPath := formatDirectoryPrefix(flags.archivePath)
	if tree.IsSingleFile {
		files(func(file client.SourceFile, _ error) bool { publishedPath = file.Path; return false })
	}
	return printPublication(command, global, publication{result, publishedPath, flags.tag, flags.dryRun, tree.ByteCount, unsearchedCount}, &log)
}

// publication is the outcome of publish or revert.
type publication struct {
	client.PublishResult
	// path is a file, or a result of formatDirectoryPrefix.
	path, tag string
	isDryRun  bool
	byteCount int64
	// unsearchedCount files were not searched to their end for private keys.
	unsearchedCount int
}

func printPublication(command *cobra.Command, global *globalOptions, result publication, log *outcomes.Log) error {
	isDryRun, byteCount := result.isDryRun, result.byteCount
	summary := map[string]any{
		"epoch": result.Epoch.Number, "manifest_root": result.Epoch.ManifestRoot, "dry_run": isDryRun,
		"file_count": result.AddedCount + result.ReplacedCount + result.UnchangedCount, "byte_count": byteCount, "files": textfile.List[client.PublishedFile](log.ListFiles(false)), "restored_count": result.RestoredCount,
		"added_count": result.AddedCount, "replaced_count": result.ReplacedCount, "unchanged_count": result.UnchangedCount,
		"deleted_count": result.DeletedCount, "deleted": textfile.List[client.PublishedFile](log.ListFiles(true)),
	}
	epochLine := fmt.Sprintf("Epoch %d, manifest root %s", result.Epoch.Number, result.Epoch.ManifestRoot)
	if result.Epoch.Time.IsZero() {
		epochLine = fmt.Sprintf("Epoch %d; another publisher has changed these paths since", result.Epoch.Number)
		delete(summary, "manifest_root")
	}
	if result.unsearchedCount > 0 {
		summary["unsearched_count"] = result.unsearchedCount
	}
	if result.Room != nil {
		summary["room"] = result.Room
	}
	if !isDryRun {
		summary["url"] = result.BaseURL + (&url.URL{Path: result.path}).EscapedPath()
	}
	if result.tag != "" {
		summary["tag"], epochLine = result.tag, epochLine+"\nTag: "+result.tag
	}
	if global.json {
		return textfile.WriteJSON(command.OutOrStdout(), summary)
	}
	return global.printResult(command, nil, func(output io.Writer) {
		totals := fmt.Sprintf("%d added, %d replaced, %d unchanged (%s)",
			result.AddedCount, result.ReplacedCount, result.UnchangedCount, formatBytes(byteCount))
		if result.DeletedCount > 0 {
			totals += fmt.Sprintf("; %d deleted", result.DeletedCount)
		}
		if result.RestoredCount > 0 {
			totals += fmt.Sprintf("; %d unchanged offered to the holders again", result.RestoredCount)
		}
		if !isDryRun {
			printLine(output, "Saved: %s\n%s\nThis version: %s", totals, epochLine, summary["url"])
			return
		}
		printLine(output, "Dry run: %s", totals)
		printSampleOf(output, slices.Concat(result.Files, result.Deleted), result.AddedCount+result.ReplacedCount+result.DeletedCount, func(file client.PublishedFile) string { return string(file.Action) + "\t" + escapeText(file.Path) })
		printRoom(output, result.Room)
	})
}
