package listing

import (
	"cmp"
	"context"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// Diff implements client.Client.Diff.
func Diff(ctx context.Context, c *session.Client, directory string, fromEpoch, toEpoch uint64) iter.Seq2[model.Difference, error] {
	return NewSequence(func(yield func(model.Difference) bool) error {
		signers := signerIndex{client: c}
		err := scanChangedPaths(ctx, c, directory, fromEpoch, toEpoch, func(history []manifest.Entry) bool {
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

// ListRetiredVersions implements client.Client.ListRetiredVersions.
func ListRetiredVersions(ctx context.Context, c *session.Client, directory string, fromEpoch, toEpoch uint64) iter.Seq2[model.File, error] {
	return NewSequence(func(yield func(model.File) bool) error {
		return scanChangedPaths(ctx, c, directory, fromEpoch, toEpoch, func(history []manifest.Entry) bool {
			isPathRetired := findDifference(history, fromEpoch, toEpoch).Kind == "retired"
			for index, entry := range history {
				isReplacement := entry.SupersededEpoch == 0 && index+1 < len(history) && history[index+1].AddedEpoch == entry.RetiredEpoch
				isReported := isReplacement || isPathRetired && entry.IsLiveAt(fromEpoch) && entry.SupersededEpoch == 0
				if fromEpoch < entry.RetiredEpoch && entry.RetiredEpoch <= toEpoch && !isReported && !yield(NewFile(entry)) {
					return false
				}
			}
			return true
		})
	})
}

// scanChangedPaths calls visit, until it returns false, with the entries of each path that changed after the earlier epoch.
func scanChangedPaths(ctx context.Context, c *session.Client, directory string, fromEpoch, toEpoch uint64, visit func([]manifest.Entry) bool) error {
	directory, err := ParseDirectory(directory)
	if err != nil {
		return err
	}
	if _, err := c.SelectEpoch(ctx, max(fromEpoch, toEpoch)); err != nil {
		return err
	}
	var history []manifest.Entry
	isOpen := true
	query := protocol.Query{AsOf: min(fromEpoch, toEpoch), Scan: &protocol.Scan{Prefix: manifest.FormatPrefix(directory), ChangedOnly: true}}
	err = ScanManifest(ctx, c, query, func(entry manifest.Entry) bool {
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
func findDifference(history []manifest.Entry, fromEpoch, toEpoch uint64) model.Difference {
	difference := model.Difference{Path: history[0].Path}
	var last manifest.Entry
	for _, entry := range history {
		if entry.IsLiveAt(fromEpoch) {
			difference.Before = new(NewFile(entry))
		}
		if entry.IsLiveAt(toEpoch) {
			difference.After = new(NewFile(entry))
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

// ListVersionsUpTo implements client.Client.ListVersionsUpTo.
func ListVersionsUpTo(ctx context.Context, c *session.Client, last model.File, afterEpoch uint64) iter.Seq2[model.File, error] {
	return NewSequence(func(yield func(model.File) bool) error {
		after := manifest.Key{Path: last.Path, AddedEpoch: afterEpoch}
		visit := func(entry manifest.Entry) bool {
			after = entry.Key()
			isInRange := entry.Path == last.Path && entry.AddedEpoch <= last.AddedEpoch
			return isInRange && yield(NewFile(entry)) && entry.AddedEpoch < last.AddedEpoch
		}
		// The proof of last usually has the earlier versions too.
		cached := manifest.Tree{Root: c.Checkpoint().Header.ManifestRoot, Source: c.Pages}
		if cached.Scan(last.Path, after, visit) == nil {
			return nil
		}
		scan := protocol.Scan{Prefix: last.Path, AfterPath: after.Path, AfterAddedEpoch: after.AddedEpoch, ChangedOnly: true}
		return ScanManifest(ctx, c, protocol.Query{Scan: &scan}, visit)
	})
}
