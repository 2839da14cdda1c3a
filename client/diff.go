package client

import (
	"cmp"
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
	// Publisher signed the path's last change between the two epochs.
	Publisher *Signer `json:"publisher,omitempty"`
}

// Diff returns the paths under directory whose content differs between two epochs, in byte order,
// with proof that none is omitted. Here epoch 0 is the empty archive. It downloads only the
// manifest pages that changed after the earlier epoch. An error ends the sequence.
func (c *Client) Diff(ctx context.Context, directory string, fromEpoch, toEpoch uint64) iter.Seq2[Difference, error] {
	return newSequence(func(yield func(Difference) bool) error {
		signers := signerIndex{client: c}
		err := c.scanChangedPaths(ctx, directory, fromEpoch, toEpoch, func(history []manifest.Entry) bool {
			difference := findDifference(history, fromEpoch, toEpoch)
			if difference.Kind == "" {
				return true
			}
			difference.Publisher = signers.findSigner(ctx, findLastPublisher(history, max(fromEpoch, toEpoch)))
			return signers.err == nil && yield(difference)
		})
		return cmp.Or(err, signers.err)
	})
}

// ListRetiredVersions returns the versions under directory that a decision retired after fromEpoch and up to
// toEpoch, except those that [Client.Diff] gives as Before of a retired path. An error ends the sequence.
func (c *Client) ListRetiredVersions(ctx context.Context, directory string, fromEpoch, toEpoch uint64) iter.Seq2[File, error] {
	return newSequence(func(yield func(File) bool) error {
		return c.scanChangedPaths(ctx, directory, fromEpoch, toEpoch, func(history []manifest.Entry) bool {
			isPathRetired := findDifference(history, fromEpoch, toEpoch).Kind == "retired"
			for index, entry := range history {
				isReplacement := entry.SupersededEpoch == 0 && index+1 < len(history) && history[index+1].AddedEpoch == entry.RetiredEpoch
				isReported := isReplacement || isPathRetired && entry.IsLiveAt(fromEpoch) && entry.SupersededEpoch == 0
				if fromEpoch < entry.RetiredEpoch && entry.RetiredEpoch <= toEpoch && !isReported && !yield(newFile(entry)) {
					return false
				}
			}
			return true
		})
	})
}

// scanChangedPaths calls visit, until it returns false, with the entries of each path that changed after the earlier epoch.
func (c *Client) scanChangedPaths(ctx context.Context, directory string, fromEpoch, toEpoch uint64, visit func([]manifest.Entry) bool) error {
	directory, err := parseDirectory(directory)
	if err != nil {
		return err
	}
	if _, err := c.SelectEpoch(ctx, max(fromEpoch, toEpoch)); err != nil {
		return err
	}
	var history []manifest.Entry
	isOpen := true
	query := protocol.Query{AsOf: min(fromEpoch, toEpoch), Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(directory), ChangedOnly: true}}
	err = c.scanManifest(ctx, query, func(entry manifest.Entry) bool {
		if len(history) > 0 && entry.Path != history[0].Path {
			isOpen, history = visit(history), history[:0]
		}
		history = append(history, entry)
		return isOpen
	})
	if err == nil && isOpen && len(history) > 0 {
		visit(history)
	}
	return err
}

// findLastPublisher returns the number of the publisher that last added or ended a version in history, up to epoch.
func findLastPublisher(history []manifest.Entry, epoch uint64) (number uint16) {
	for _, entry := range history {
		switch {
		case entry.AddedEpoch > epoch:
		case entry.IsLiveAt(epoch):
			number = entry.AddedBy
		case entry.SupersededEpoch != 0:
			number = entry.SupersededBy
		default:
			number = entry.RetiredBy
		}
	}
	return number
}

// findDifference has no Kind if the content is the same. No event after both epochs changes the Kind.
func findDifference(history []manifest.Entry, fromEpoch, toEpoch uint64) Difference {
	difference := Difference{Path: history[0].Path}
	var last manifest.Entry
	for _, entry := range history {
		if entry.IsLiveAt(fromEpoch) {
			difference.Before = new(newFile(entry))
		}
		if entry.IsLiveAt(toEpoch) {
			difference.After = new(newFile(entry))
		}
		if entry.AddedEpoch <= toEpoch {
			last = entry
		}
	}
	switch before, after := difference.Before, difference.After; {
	case before == nil && after != nil:
		difference.Kind = "added"
	case before != nil && after == nil && fromEpoch < toEpoch && last.SupersededEpoch == 0:
		difference.Kind = "retired"
	case before != nil && after == nil:
		difference.Kind = "deleted"
	case before != nil && before.BLAKE3 != after.BLAKE3:
		difference.Kind = "replaced"
	}
	return difference
}
