package localcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// CheckReplaceable returns an error if name in directory holds a private key, which may be the only
// copy, or cannot be read. It accepts a file that archive has published, such as a test key.
func CheckReplaceable(ctx context.Context, archive *client.Client, directory *os.Root, name string) error {
	info, err := directory.Lstat(name)
	if err != nil || !info.Mode().IsRegular() {
		return ignoreNotExist(err)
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
	object, err := content.Describe(io.NewSectionReader(local, 0, info.Size()))
	if err != nil {
		return err
	}
	_, err = archive.Resolve(ctx, "blake3:"+object.ID.String(), 0)
	switch {
	case errors.Is(err, client.ErrRetired):
		return nil
	case errors.Is(err, client.ErrNotFound):
		return fmt.Errorf("%w: %q holds a private key and is never replaced or deleted; move it, or name another output", client.ErrInvalidArgument, name)
	}
	return err
}
