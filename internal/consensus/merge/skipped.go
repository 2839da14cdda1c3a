package merge

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// hashSkipped returns the mark of content that a merge would have saved at path, and found on no server. With an empty path, it is that for any path.
func hashSkipped(path string, id content.ID) signing.Hash {
	return signing.HashBytes("merge-skipped/1", append(id[:], path...))
}

// ListSkipped returns the versions of lost that an earlier merge has given up, and for which isStored is true.
// The server that stores them may have been out of that merge's reach, and can still save them.
func ListSkipped(lost, archive History, isStored func(content.Object) (bool, error)) (skipped []manifest.Entry, _ error) {
	var reader treeReader
	if lost.AfterEpoch == lost.SharedEpoch {
		return nil, nil
	}
	for _, path := range reader.listChangedPaths(lost.Tree, lost.SharedEpoch) {
		for _, version := range reader.readHistory(lost.Tree, path) {
			if version.IsRetired() || version.AddedEpoch > lost.AfterEpoch {
				continue
			}
			markEpoch := reader.findMark(archive.Table, hashSkipped("", version.Object.ID))
			isSaved := func(entry manifest.Entry) bool { return entry.Object == version.Object && entry.AddedEpoch > markEpoch }
			if markEpoch == 0 || slices.ContainsFunc(reader.readHistory(archive.Tree, path), isSaved) {
				continue
			}
			isFound, err := isStored(version.Object)
			if reader.recordError(err); isFound {
				skipped = append(skipped, version)
			}
		}
	}
	return skipped, reader.err
}

// CountCommits returns the number of commits of merges in the history of table.
func CountCommits(table manifest.Table) (int, error) {
	var reader treeReader
	epochs := reader.listCommitEpochs(table)
	return len(epochs), reader.err
}

// planSkipped saves version at its path if the earlier merge would have, and otherwise as a copy.
func (p *historyPlanner) planSkipped(version manifest.Entry) {
	lost, kept := p.readHistory(p.lost.Tree, version.Path), p.readPlanned(version.Path)
	markEpoch := p.findMark(p.archive.Table, hashSkipped(version.Path, version.Object.ID))
	isChanged := slices.ContainsFunc(kept, func(entry manifest.Entry) bool { return max(entry.AddedEpoch, entry.EndedEpoch()) > markEpoch })
	switch {
	case markEpoch != 0 && version.IsLive() && !isChanged:
		p.planFinalVersion(version, changedByLost)
	case !kept.hasReadable(version.Object) && (version.IsLive() || version.Object != lost.find(manifest.Entry.IsLive).Object):
		p.planCopy(version)
	}
}
