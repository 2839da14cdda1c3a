package merge

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// withdrawal says whether another history forbids a lost history's save. A greater value overrides a smaller one.
type withdrawal uint8

const (
	notWithdrawn withdrawal = iota
	// maybeWithdrawn is a retirement that the lost history has too, with the same reason, while it still has the content.
	// An earlier merge has or may have made it, for this history or for another.
	maybeWithdrawn
	withdrawn
)

// withdrawalKey names content at one path, or at every path if path is empty.
type withdrawalKey struct {
	path   string
	object content.Object
}

// lostContents indexes the versions of the changed paths of a lost history.
type lostContents struct {
	isSaved map[content.Object]bool
	// savedKeys has the path and the content of each version that is not retired.
	savedKeys []withdrawalKey
	// reasons has those of the retired versions, by their content.
	reasons map[content.Object][]string
}

func (c *lostContents) addSave(version manifest.Entry) {
	c.isSaved[version.Object], c.savedKeys = true, append(c.savedKeys, withdrawalKey{version.Path, version.Object})
}

func (p *historyPlanner) indexContents(paths []string) lostContents {
	contents := lostContents{isSaved: map[content.Object]bool{}, reasons: map[content.Object][]string{}}
	for _, path := range paths {
		for _, version := range p.readHistory(p.lost.Tree, path) {
			if !version.IsRetired() {
				contents.addSave(version)
			}
		}
	}
	for _, version := range p.lost.Skipped {
		contents.addSave(version)
	}
	p.scanHistories(p.lost.Tree, func(versions history) {
		for _, version := range versions {
			if reasons := contents.reasons[version.Object]; version.RetiredEpoch > p.lost.SharedEpoch && !slices.Contains(reasons, version.Reason) {
				contents.reasons[version.Object] = append(reasons, version.Reason)
			}
		}
	})
	return contents
}

// listWithdrawalMarks returns the marks, which archive lacks, of the versions that lost has retired or purged and for which needsMark is true:
// for every path if lost has no readable version of that content, and otherwise for a path without one.
func (r *treeReader) listWithdrawalMarks(lost History, archive manifest.Table, needsMark func(manifest.Entry) bool) (marks []signing.Hash) {
	isReadable := map[content.Object]bool{}
	var keys []withdrawalKey
	for _, path := range r.listChangedPaths(lost.Tree, lost.AfterEpoch) {
		versions := r.readHistory(lost.Tree, path)
		for _, version := range versions {
			if max(version.RetiredEpoch, version.PurgedEpoch) > lost.AfterEpoch && !versions.hasReadable(version.Object) && needsMark(version) {
				keys, isReadable[version.Object] = append(keys, withdrawalKey{path, version.Object}), false
			}
		}
	}
	if len(keys) == 0 {
		return nil
	}
	r.scanHistories(lost.Tree, func(versions history) {
		for _, version := range versions {
			if _, isListed := isReadable[version.Object]; isListed && !version.IsRetired() {
				isReadable[version.Object] = true
			}
		}
	})
	for _, key := range keys {
		if !isReadable[key.object] {
			key.path = ""
		}
		if mark := hashWithdrawal(key.path, key.object.ID); r.findMark(archive, mark) <= lost.SharedEpoch {
			marks = append(marks, mark)
		}
	}
	return marks
}

// findWithdrawals adds the saved contents that other has retired or purged since it parted from the lost history:
// at a path where it has not saved them again, and at every path if it has no readable version of them.
func (p *historyPlanner) findWithdrawals(other History, contents lostContents) {
	// lastSaveEpochs has the epoch that added the latest readable version.
	lastSaveEpochs, byObject := map[withdrawalKey]uint64{}, map[content.Object]withdrawal{}
	commitEpochs := p.listCommitEpochs(other.Table)
	p.scanHistories(other.Tree, func(versions history) {
		for index, version := range versions {
			if !contents.isSaved[version.Object] {
				continue
			}
			if !version.IsRetired() {
				anyPath := withdrawalKey{object: version.Object}
				lastSaveEpochs[anyPath] = max(lastSaveEpochs[anyPath], version.AddedEpoch)
				lastSaveEpochs[withdrawalKey{version.Path, version.Object}] = version.AddedEpoch
				continue
			}
			kind := p.classifyRetirement(version, contents, slices.Contains(commitEpochs, version.RetiredEpoch))
			byObject[version.Object] = max(byObject[version.Object], kind)
			if !versions[index:].hasReadable(version.Object) {
				p.addWithdrawal(withdrawalKey{version.Path, version.Object}, kind)
			}
		}
	})
	hasMarks := false
	p.recordError(other.Table.Scan(markPrefix, "", func(manifest.Row) bool { hasMarks = true; return false }))
	for _, saved := range contents.savedKeys {
		anyPath := withdrawalKey{object: saved.object}
		if lastSaveEpochs[anyPath] == 0 {
			p.addWithdrawal(anyPath, byObject[saved.object])
		}
		if hasMarks {
			p.addWithdrawal(anyPath, p.classifyMark(other, anyPath, lastSaveEpochs[anyPath], contents))
			p.addWithdrawal(saved, p.classifyMark(other, saved, lastSaveEpochs[saved], contents))
		}
	}
}

// classifyMark takes the mark of key in another history, which has last saved that content in lastSaveEpoch.
func (p *historyPlanner) classifyMark(other History, key withdrawalKey, lastSaveEpoch uint64, contents lostContents) withdrawal {
	epoch := p.findWithdrawalMark(other.Table, key)
	if epoch <= lastSaveEpoch {
		return notWithdrawn
	}
	switch ownEpoch := p.findWithdrawalMark(p.lost.Table, key); {
	case ownEpoch == epoch:
		return notWithdrawn
	case ownEpoch > p.lost.SharedEpoch || len(contents.reasons[key.object]) > 0:
		return maybeWithdrawn
	}
	return withdrawn
}

func (p *historyPlanner) addWithdrawal(key withdrawalKey, kind withdrawal) {
	if kind > p.withdrawals[key] {
		p.withdrawals[key] = kind
	}
}

// classifyRetirement takes a retired version of another history.
func (p *historyPlanner) classifyRetirement(version manifest.Entry, contents lostContents, isByMerge bool) withdrawal {
	shared := p.readHistory(p.lost.Tree, version.Path).findShared(version)
	switch {
	case version.PurgedEpoch > p.lost.SharedEpoch && version.PurgedEpoch != shared.PurgedEpoch:
		return withdrawn
	case version.RetiredEpoch == shared.RetiredEpoch:
		return notWithdrawn
	case (isByMerge || p.lost.MayBeHalfMerged) && slices.Contains(contents.reasons[version.Object], version.Reason):
		return maybeWithdrawn
	}
	return withdrawn
}

// maySave reports whether the content of version may become readable. It lists the path otherwise.
func (p *historyPlanner) maySave(version manifest.Entry) bool {
	kind := max(p.withdrawals[withdrawalKey{object: version.Object}], p.withdrawals[withdrawalKey{version.Path, version.Object}])
	isOverwritten, isKept := p.choices.findChoice(version.Path)
	switch {
	case kind == withdrawn, kind == maybeWithdrawn && isKept:
		p.plan.LeftRetired = append(p.plan.LeftRetired, version.Path)
		return false
	case kind == maybeWithdrawn && !isOverwritten:
		p.plan.Undecided = append(p.plan.Undecided, Undecided{Path: version.Path, Change: "republished"})
		return false
	}
	return true
}
