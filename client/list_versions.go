package client

import (
	"context"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// ListVersionsUpTo returns the versions of last.Path that were added after afterEpoch, oldest first and
// retired ones included. They end with last, a file that c has returned. An error ends the sequence.
func (c *Client) ListVersionsUpTo(ctx context.Context, last File, afterEpoch uint64) iter.Seq2[File, error] {
	return newSequence(func(yield func(File) bool) error {
		after := manifest.Key{Path: last.Path, AddedEpoch: afterEpoch}
		visit := func(entry manifest.Entry) bool {
			after = entry.Key()
			isInRange := entry.Path == last.Path && entry.AddedEpoch <= last.AddedEpoch
			return isInRange && yield(newFile(entry)) && entry.AddedEpoch < last.AddedEpoch
		}
		// The proof of last usually has the earlier versions too.
		cached := manifest.Tree{Root: c.checkpoint().Header.ManifestRoot, Source: c.pages}
		if cached.Scan(last.Path, after, visit) == nil {
			return nil
		}
		scan := protocol.Scan{Prefix: last.Path, AfterPath: after.Path, AfterAddedEpoch: after.AddedEpoch, ChangedOnly: true}
		return c.scanManifest(ctx, protocol.Query{Scan: &scan}, visit)
	})
}
