package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// minLookupBytes take longer to search for keys than the archive takes to answer for a hash.
const minLookupBytes = 8 << 20

// CheckReplaceable returns an error if name in directory holds a private key, which may be the only copy, or cannot be read.
// It accepts a file that archive has published, such as a test key. localPath is the file's path in the tree of cache.
func CheckReplaceable(ctx context.Context, archive *client.Client, cache *hashcache.Cache, directory *os.Root, name, localPath string) error {
	info, err := directory.Lstat(name)
	if err != nil || !info.Mode().IsRegular() {
		return ignoreNotExist(err)
	}
	if facts, isCached := cache.Lookup(localPath, info); isCached && info.Size() >= minLookupBytes && checkPublished(ctx, archive, facts.BLAKE3, name) == nil {
		return nil
	}
	local, err := directory.Open(name)
	if err != nil {
		return ignoreNotExist(fmt.Errorf("check whether the existing file is a private key: %w", err))
	}
	defer func() { _ = local.Close() }()
	defer context.AfterFunc(ctx, func() { _ = local.Close() })() // Closing ends the read of a large file.
	keys, err := source.ReadPrivateKeys(io.NewSectionReader(local, 0, info.Size()))
	if err != nil || len(keys) == 0 {
		return cmp.Or(context.Cause(ctx), err)
	}
	id, err := hashcache.HashFile(ctx, local, info.Size())
	if err != nil {
		return err
	}
	return checkPublished(ctx, archive, id, name)
}

func checkPublished(ctx context.Context, archive *client.Client, id client.Hash, name string) error {
	_, err := archive.Resolve(ctx, "blake3:"+id.String(), 0)
	switch {
	case errors.Is(err, client.ErrRetired):
		return nil
	case errors.Is(err, client.ErrNotFound):
		return fmt.Errorf("%w: %q holds a private key and is never replaced or deleted; move it, or name another output", client.ErrInvalidArgument, name)
	}
	return err
}
