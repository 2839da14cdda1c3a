package client

import (
	"context"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// Difference is a path whose file differs between two epochs. Before is nil if the path was
// added, and After is nil if it was deleted or retired.
type Difference struct {
	Path string `json:"path"`
	// Kind is "added", "deleted", "retired" or "replaced".
	Kind   string `json:"kind"`
	Before *File  `json:"before,omitempty"`
	After  *File  `json:"after,omitempty"`
}

// Diff returns the paths under directory whose content differs between two epochs, in byte order,
// with proof that none is omitted. Here epoch 0 is the empty archive. It downloads only the
// manifest pages that changed after the earlier epoch. An error ends the sequence.
func (c *Client) Diff(ctx context.Context, directory string, fromEpoch, toEpoch uint64) iter.Seq2[Difference, error] {
	return newSequence(func(yield func(Difference) bool) error {
		directory, err := parseDirectory(directory)
		if err != nil {
			return err
		}
		if _, err := c.SelectEpoch(ctx, max(fromEpoch, toEpoch)); err != nil {
			return err
		}
		var current Difference
		flush := func() bool {
			current.Kind = classifyDifference(current.Before, current.After)
			return current.Kind == "" || yield(current)
		}
		query := protocol.Query{AsOf: min(fromEpoch, toEpoch), Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(directory), ChangedOnly: true}}
		err = c.scanManifest(ctx, query, func(entry manifest.Entry) bool {
			if entry.Path != current.Path {
				if !flush() {
					return false
				}
				current = Difference{Path: entry.Path}
			}
			file := newFile(entry)
			if entry.IsLiveAt(fromEpoch) {
				current.Before = &file
			}
			if entry.IsLiveAt(toEpoch) {
				current.After = &file
			}
			return true
		})
		if err == nil {
			flush()
		}
		return err
	})
}

// classifyDifference returns a [Difference.Kind], or "" if the content is the same.
func classifyDifference(before, after *File) string {
	switch {
	case before == nil && after != nil:
		return "added"
	case before != nil && after == nil && before.SupersededEpoch != 0 && before.RetiredEpoch == 0:
		return "deleted"
	case before != nil && after == nil:
		return "retired"
	case before != nil && before.BLAKE3 != after.BLAKE3:
		return "replaced"
	default:
		return ""
	}
}
