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

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func (f publishFlags) openSource(ctx context.Context, path string) (tree *source.Tree, err error) {
	if err := f.filter.Validate(); err != nil {
		return nil, newUsageError("--exclude: %v", err)
	}
	switch {
	case f.isBag:
		tree, err = source.OpenBag(ctx, path)
	case f.checksumList != "":
		tree, err = source.OpenChecksumList(ctx, path, f.checksumList)
	default:
		return source.OpenPath(path, source.Options{Filter: f.filter, SkipSpecial: f.skipSpecial})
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

// formatDirectoryPrefix returns the prefix of the paths under directory. "/" is the root.
func formatDirectoryPrefix(directory string) string {
	if directory == "/" {
		return ""
	}
	return strings.TrimSuffix(directory, "/") + "/"
}

// listSourceFiles yields the files of tree in byte order of their paths.
func listSourceFiles(tree *source.Tree, sourcePath, archivePath string) iter.Seq2[client.SourceFile, error] {
	return func(yield func(client.SourceFile, error) bool) {
		prefix := formatDirectoryPrefix(archivePath)
		for file, err := range tree.ListFiles() {
			path := prefix + file.Name
			if tree.IsSingleFile { // For a symbolic link, the tree has the name of the target.
				if path = archivePath; strings.HasSuffix(archivePath, "/") {
					path = prefix + filepath.Base(sourcePath)
				}
			}
			open := func() (io.ReadCloser, error) { return tree.OpenUnchanged(file) }
			if !yield(client.SourceFile{Path: path, Size: file.Size, ModifiedTime: file.GetModifiedTime(), BLAKE3: file.BLAKE3, SHA256: file.SHA256, Open: open}, err) {
				return
			}
		}
	}
}

// checkSourceKeys refuses a tree with a private key, since nothing undoes a publication.
// allowPrivateKeys permits keys that are not a member's, such as the test keys of a source tree.
func (f publishFlags) checkSourceKeys(ctx context.Context, archive *client.Client, tree *source.Tree) error {
	keys, err := tree.FindPrivateKeys(ctx)
	if err != nil || len(keys) == 0 {
		return err
	}
	members, err := archive.FetchMembership(ctx)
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

// isMemberKey includes revoked publishers, and removed operators and servers.
func isMemberKey(members *client.Membership, key signing.PublicKey) bool {
	_, isServer := members.FindServer(key)
	return isServer || slices.Contains(members.Admins, key) ||
		slices.ContainsFunc(members.Publishers, func(publisher client.PublisherKey) bool { return publisher.Key == key }) ||
		slices.ContainsFunc(members.Operators, func(operator client.Operator) bool { return operator.Key == key })
}
