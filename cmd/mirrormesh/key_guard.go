package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxScannedKeyBytes bounds the bytes of a source file that are searched for a private key.
const maxScannedKeyBytes = 4 << 10

// checkOutputFile refuses to replace a private key, which may be the only copy.
func checkOutputFile(outputFile string) error {
	if info, err := os.Stat(outputFile); err == nil && info.Mode().IsRegular() {
		if _, err := trustfile.LoadKey(outputFile); err == nil {
			return newUsageError("output file %q holds a private key and is never replaced; name another file", outputFile)
		}
	}
	return nil
}

// checkSourceKeys refuses a tree with the private key of a member of the archive, since nothing undoes
// a publication. It reads only the files named *.key or like keyFile, so a large tree costs no I/O.
func checkSourceKeys(ctx context.Context, archive *client.Client, tree *source.Tree, keyFile string) error {
	var members *membership.Membership
	for _, file := range tree.Files {
		if path.Ext(file.Name) != ".key" && path.Base(file.Name) != filepath.Base(keyFile) {
			continue
		}
		data, err := readFilePrefix(tree, file.Name)
		if err != nil {
			return err
		}
		key, err := signing.ParsePrivateKey(data)
		if err != nil {
			continue
		}
		if members == nil {
			members, err = archive.FetchMembership(ctx)
			if err != nil {
				return err
			}
		}
		if isMemberKey(members, key.Public()) {
			return fmt.Errorf("%q is a private key of this archive; move it out of the source", file.Name)
		}
	}
	return nil
}

func readFilePrefix(tree *source.Tree, name string) ([]byte, error) {
	file, err := tree.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(textfile.NewReader(io.LimitReader(file, maxScannedKeyBytes)))
}

func isMemberKey(members *membership.Membership, key signing.PublicKey) bool {
	_, isServer := members.FindServer(key)
	return isServer || members.IsPublisher(key) || slices.Contains(members.Admins, key) ||
		slices.ContainsFunc(members.Operators, func(operator membership.Operator) bool { return operator.Key == key })
}
