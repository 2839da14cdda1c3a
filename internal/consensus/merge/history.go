package merge

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// History is the last state of the archive, or of a history that a recovery has lost.
type History struct {
	Tree  manifest.Tree
	Table manifest.Table
	// HeaderHash is that of the last epoch.
	HeaderHash signing.Hash
	// SharedEpoch is an epoch of a lost history that the archive has too, and AfterEpoch the last one whose changes need no merge.
	// Either is 0 if it is unknown.
	SharedEpoch, AfterEpoch uint64
	// MayBeHalfMerged means that the first release of format 4 may have begun its merge. That repeated the retirements without a mark, and could then fail.
	MayBeHalfMerged bool
	// Skipped is the result of [ListSkipped].
	Skipped []manifest.Entry
}

// history holds the versions of one path, oldest first.
type history []manifest.Entry

func exists(entry manifest.Entry) bool { return entry.AddedEpoch != 0 }

// find returns the first version for which isMatch is true, or the zero entry.
func (h history) find(isMatch func(manifest.Entry) bool) manifest.Entry {
	if index := slices.IndexFunc(h, isMatch); index >= 0 {
		return h[index]
	}
	return manifest.Entry{}
}

// findShared returns the version that both histories have from before they parted, or the zero entry.
func (h history) findShared(version manifest.Entry) manifest.Entry {
	return h.find(func(entry manifest.Entry) bool {
		return entry.AddedEpoch == version.AddedEpoch && entry.Object == version.Object
	})
}

// hasReadable reports whether a version with object is not retired.
func (h history) hasReadable(object content.Object) bool {
	return slices.ContainsFunc(h, func(entry manifest.Entry) bool { return entry.Object == object && !entry.IsRetired() })
}

// supersedeRestorable returns h with each restorable version as a superseded one: nobody has decided to retire those.
func (h history) supersedeRestorable() history {
	if len(h) > 1 {
		for index, isRestorable := range manifest.MarkRestorable(h) {
			if isRestorable {
				h[index].SupersededEpoch, h[index].RetiredEpoch, h[index].Reason = h[index].RetiredEpoch, 0, ""
			}
		}
	}
	return h
}

// treeReader keeps the first failure to read a tree. Every result is then invalid.
type treeReader struct{ err error }

func (r *treeReader) recordError(err error) { r.err = cmp.Or(r.err, err) }

func (r *treeReader) readHistory(tree manifest.Tree, path string) (versions history) {
	r.recordError(tree.Scan(path, manifest.Key{}, func(entry manifest.Entry) bool {
		if entry.Path == path {
			versions = append(versions, entry)
		}
		return entry.Path == path
	}))
	return versions.supersedeRestorable()
}

// scanHistories visits every path of tree. visit must not keep its argument.
func (r *treeReader) scanHistories(tree manifest.Tree, visit func(history)) {
	var versions history
	r.recordError(tree.Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
		if len(versions) > 0 && entry.Path != versions[0].Path {
			visit(versions.supersedeRestorable())
			versions = versions[:0]
		}
		versions = append(versions, entry)
		return r.err == nil
	}))
	if len(versions) > 0 {
		visit(versions.supersedeRestorable())
	}
}

// listChangedPaths returns, in ascending order, the paths of tree that an epoch after afterEpoch has written.
func (r *treeReader) listChangedPaths(tree manifest.Tree, afterEpoch uint64) (paths []string) {
	r.recordError(tree.ScanChanged("", manifest.Key{}, afterEpoch, func(entry manifest.Entry) bool {
		if len(paths) == 0 || paths[len(paths)-1] != entry.Path {
			paths = append(paths, entry.Path)
		}
		return true
	}))
	return paths
}

// HasLostChange reports whether an epoch of lost has changed a version in a way that archive does not share. Changes that cancel out
// count, since a server with only the earlier ones would otherwise merge those.
func HasLostChange(lost History, archive manifest.Tree) (bool, error) {
	var reader treeReader
	hasChange := slices.ContainsFunc(reader.listChangedPaths(lost.Tree, lost.AfterEpoch), func(path string) bool {
		kept := reader.readHistory(archive, path)
		return slices.ContainsFunc(reader.readHistory(lost.Tree, path), func(version manifest.Entry) bool {
			shared := kept.findShared(version)
			isLost := func(epoch, sharedEpoch uint64) bool { return epoch > lost.AfterEpoch && epoch != sharedEpoch }
			return isLost(version.AddedEpoch, shared.AddedEpoch) || isLost(version.EndedEpoch(), shared.EndedEpoch()) || isLost(version.RetiredEpoch, shared.RetiredEpoch) ||
				isLost(version.RestoredEpoch, shared.RestoredEpoch) || isLost(version.PurgedEpoch, shared.PurgedEpoch)
		})
	})
	return hasChange, reader.err
}
