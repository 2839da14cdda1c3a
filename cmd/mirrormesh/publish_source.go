package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/remote"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// isImport reports whether the source at path is remote.
func (f publishFlags) isImport(path string) bool {
	return f.urlList != "" || strings.HasPrefix(path, remote.BucketScheme)
}

// parseSourceArgument returns SOURCE or the list of URLs. It refuses a flag that has no effect on that.
func (f publishFlags) parseSourceArgument(command *cobra.Command, arguments []string) (string, error) {
	if (f.urlList == "") != (len(arguments) == 1) {
		return "", newUsageError("expected either SOURCE or --urls LIST")
	}
	path, unusedFlags := f.urlList, []string{"checksums", "bag", "skip-special", "no-sign-request"}
	switch {
	case path != "":
	case f.isImport(arguments[0]):
		path, unusedFlags = arguments[0], []string{"checksums", "bag"}
	case strings.HasPrefix(arguments[0], "http://") || strings.HasPrefix(arguments[0], "https://"):
		return "", newUsageError("SOURCE is a URL; put it in a file, and pass --urls FILE")
	default:
		path, unusedFlags = arguments[0], []string{"no-sign-request", "temporary-space", "allow-type-mismatch"}
	}
	if index := slices.IndexFunc(unusedFlags, command.Flags().Changed); index >= 0 {
		return "", newUsageError("--%s has no effect on the source %q", unusedFlags[index], path)
	}
	return path, nil
}

func (f publishFlags) openSource(ctx context.Context, path string, meter *progress) (tree *source.Tree, err error) {
	if err := f.filter.Validate(); err != nil {
		return nil, newUsageError("--exclude: %v", err)
	}
	options := source.Options{Filter: f.filter, SkipSpecial: f.skipSpecial, CacheDirectory: findCacheDirectory(), Rehashes: f.rehash, OnScanned: meter.AddDone}
	options.TemporaryBytes, options.IsAnonymous, options.AllowsTypeMismatch = int64(f.temporarySpace), f.isAnonymous, f.allowTypeMismatch
	switch {
	case f.urlList != "":
		return source.OpenURLList(ctx, f.urlList, options)
	case f.isImport(path):
		return source.OpenBucket(ctx, path, options)
	case f.isBag:
		tree, err = source.OpenBag(ctx, path, options)
	case f.checksumList != "":
		tree, err = source.OpenChecksumList(ctx, path, f.checksumList, options)
	default:
		return source.OpenPath(path, options)
	}
	if errors.Is(err, source.ErrInvalid) {
		err = withExitCode(exitVerification, err)
	}
	if err != nil {
		return nil, err
	}
	listedName, err := tree.ApplyFilter(f.filter)
	if f.isBag && listedName != "" {
		err = fmt.Errorf("the bag lists the version-control file %q; remove it from the bag, or pass --include-vcs", listedName)
	}
	if err == nil {
		err = tree.CheckLinkTargets(f.filter)
	}
	if err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	return tree, nil
}

// scanSource returns the source with its hashes, and its private keys. It shows the progress on diagnostics.
func (f publishFlags) scanSource(ctx context.Context, path string, diagnostics io.Writer) (*source.Tree, []source.PrivateKey, error) {
	meter := startProgress(diagnostics, "hashed")
	defer meter.stop()
	tree, err := f.openSource(ctx, path, meter)
	if err != nil {
		return nil, nil, err
	}
	meter.AddTotal(tree.FileCount, tree.ByteCount)
	var keys []source.PrivateKey
	if tree.IsSingleFile && f.delete {
		err = newUsageError("--delete needs a directory as SOURCE")
	} else if err = f.checkExcludes(tree, path); err == nil {
		keys, err = tree.Scan(ctx)
	}
	if err != nil {
		return nil, nil, errors.Join(err, tree.Close())
	}
	return tree, keys, nil
}

// formatDirectoryPrefix returns the prefix of the paths under directory. "/" is the root.
func formatDirectoryPrefix(directory string) string {
	if directory == "/" {
		return ""
	}
	return strings.TrimSuffix(directory, "/") + "/"
}

// listSourceFiles yields the files of tree in byte order of their paths.
func listSourceFiles(ctx context.Context, tree *source.Tree, sourcePath, archivePath string) iter.Seq2[client.SourceFile, error] {
	return func(yield func(client.SourceFile, error) bool) {
		prefix := formatDirectoryPrefix(archivePath)
		for file, err := range tree.ListFiles() {
			path := prefix + file.Name
			if tree.IsSingleFile { // For a symbolic link, the tree has the name of the target.
				if path = archivePath; strings.HasSuffix(archivePath, "/") {
					path = prefix + filepath.Base(sourcePath)
				}
			}
			open := func() (io.ReadCloser, error) { return tree.OpenUnchanged(ctx, file) }
			if !yield(client.SourceFile{Path: path, Size: file.Size, ModifiedTime: file.GetModifiedTime(), BLAKE3: file.BLAKE3, SHA256: file.SHA256, Open: open}, err) {
				return
			}
		}
	}
}

// checkSourceKeys refuses a tree with a private key, since nothing undoes a publication.
// allowPrivateKeys permits keys that are not a member's, such as the test keys of a source tree.
func (f publishFlags) checkSourceKeys(ctx context.Context, archive *client.Client, keys []source.PrivateKey) error {
	if len(keys) == 0 {
		return nil
	}
	members, err := session.RetryUnavailable(ctx, f.timeout, archive.FetchMembership)
	if err != nil {
		return err
	}
	var refusals []error
	for _, found := range keys {
		key, err := signing.ParsePrivateKey(found.PEM)
		if err == nil && isMemberKey(members, key.Public()) {
			refusals = append(refusals, fmt.Errorf("%q is a private key of this archive; move it out of the source, or pass --exclude", found.Name))
		} else if !f.allowPrivateKeys {
			refusals = append(refusals, fmt.Errorf("%q holds a private key; move it out of the source, or pass --exclude or --allow-private-keys", found.Name))
		}
	}
	return errors.Join(refusals[:min(len(refusals), maxPrintedFileCount)]...)
}

// checkKeyCoverage names the files that were not searched to their end, and returns their number. It refuses one that is no ordinary data.
func (f publishFlags) checkKeyCoverage(tree *source.Tree, diagnostics io.Writer) (unsearchedCount int, _ error) {
	listed, unsearchedCount, err := tree.ListUnsearched(maxPrintedFileCount)
	for _, file := range listed {
		if file.Coverage == source.CoverageTooDeep && !f.allowPrivateKeys {
			return 0, fmt.Errorf("%q has too many levels of compression for the search for private keys; pass --exclude or --allow-private-keys", file.Name)
		}
		printLine(diagnostics, "warning: %q was not searched to its end for private keys: its compressed data is too large, or in another format than gzip and zip", file.Name)
	}
	if unsearchedCount > len(listed) {
		printLine(diagnostics, "warning: %d more files were not searched to their end", unsearchedCount-len(listed))
	}
	return unsearchedCount, err
}

// isMemberKey includes revoked publishers, and removed operators and servers.
func isMemberKey(members *client.Membership, key signing.PublicKey) bool {
	_, isServer := members.FindServer(key)
	return isServer || slices.Contains(members.Admins, key) ||
		slices.ContainsFunc(members.Publishers, func(publisher client.PublisherKey) bool { return publisher.Key == key }) ||
		slices.ContainsFunc(members.Operators, func(operator client.Operator) bool { return operator.Key == key })
}
