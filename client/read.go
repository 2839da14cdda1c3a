package client

import (
	"context"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
)

// FindMirrors returns servers that probably hold file. The list is a routing hint without proof.
func (c *Client) FindMirrors(ctx context.Context, file File) ([]Mirror, error) {
	return read.FindMirrors(ctx, c.session, file)
}

// Read writes the verified bytes of reference to output, in order and in bounded memory.
// reference is a path, "blake3:HEX" or "sha256:HEX". An error from output is returned unchanged.
//
// A read whose path is in the cache takes one round trip, to a holder. It reflects every
// change whose command has returned, unless File.IsUnconfirmed is set in the result.
//
// Each byte is verified by BLAKE3 before it is written. A read of a whole file by "sha256:HEX" also
// computes that hash, and returns [ErrVerification] after the last byte if it differs.
func (c *Client) Read(ctx context.Context, reference string, options ReadOptions, output io.Writer) (ReadResult, error) {
	return read.StreamReference(ctx, c.session, reference, options, output)
}

// ReadFile is [Client.Read] for a file that c has returned. It reads that version, whatever the path names
// now, unless it has been retired. It waits for no lookup before it asks a holder. options.Epoch is ignored.
func (c *Client) ReadFile(ctx context.Context, file File, options ReadOptions, output io.Writer) (ReadResult, error) {
	return read.StreamFile(ctx, c.session, file, options, output)
}

// Resolve returns the file that reference names: a path, "blake3:HEX" or "sha256:HEX".
//
// With epoch 0 it returns the live file. Otherwise it returns the
// version that the path had in that epoch, whose RetiredEpoch is set if it has been retired since.
// A hash names the same bytes in every epoch, so it ignores epoch.
//
// The error wraps [ErrNotFound] or is a [*RetiredError] only if a freshness certificate covers the answer,
// and otherwise wraps [ErrUnconfirmed]. Resolve always asks a server, except for the absence from an epoch other than 0.
func (c *Client) Resolve(ctx context.Context, reference string, epoch uint64) (File, error) {
	return read.Resolve(ctx, c.session, reference, epoch)
}

// ResolveCached is [Client.Resolve] as a read does it: it finds a readable file without a request if the cache
// proves it. Unlike Resolve it may then miss a change whose command is still waiting, or did not wait.
func (c *Client) ResolveCached(ctx context.Context, reference string, epoch uint64) (File, error) {
	return read.ResolveCached(ctx, c.session, reference, epoch)
}
