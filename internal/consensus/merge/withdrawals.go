package merge

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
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
	// reasons has those of the retired versions, by their content.
	reasons map[content.Object][]string
}

// indexContents also marks the content that only the lost history has had, and has retired at every path.
func (p *historyPlanner) indexContents(paths []string) lostContents {
	contents := lostContents{isSaved: map[content.Object]bool{}, reasons: map[content.Object][]string{}}
	for _, path := range paths {
		for _, version := range p.readHistory(p.lost.Tree, path) {
			if !version.IsRetired() {
				contents.isSaved[version.Object] = true
			}
		}
	}
	for _, version := range p.lost.Skipped {
		contents.isSaved[version.Object] = true
	}
	isReadable := map[content.Object]bool{}
	var retired []content.Object
	p.scanHistories(p.lost.Tree, func(versions history) {
		for _, version := range versions {
			if version.RetiredEpoch <= p.lost.SharedEpoch {
				continue
			}
			if reasons := contents.reasons[version.Object]; !slices.Contains(reasons, version.Reason) {
				contents.reasons[version.Object] = append(reasons, version.Reason)
			}
			if version.RetiredEpoch > p.lost.AfterEpoch && !exists(p.readHistory(p.archive.Tree, version.Path).findShared(version)) {
				retired, isReadable[version.Object] = append(retired, version.Object), false
			}
		}
	})
	if len(retired) == 0 {
		return contents
	}
	p.scanHistories(p.lost.Tree, func(versions history) {
		for _, version := range versions {
			if _, isListed := isReadable[version.Object]; isListed && !version.IsRetired() {
				isReadable[version.Object] = true
			}
		}
	})
	for _, object := range retired {
		if mark := hashWithdrawal(object.ID); !isReadable[object] && p.findMark(p.archive.Table, mark) == 0 {
			p.plan.Marks = append(p.plan.Marks, mark)
		}
	}
	return contents
}

// findWithdrawals adds the saved contents that other has retired or purged since it parted from the lost history:
// at a path where it has not saved them again, and at every path if it has no readable version of them.
func (p *historyPlanner) findWithdrawals(other History, contents lostContents) {
	isReadable, byObject := map[content.Object]bool{}, map[content.Object]withdrawal{}
	commitEpochs := p.listCommitEpochs(other.Table)
	p.scanHistories(other.Tree, func(versions history) {
		for index, version := range versions {
			if !contents.isSaved[version.Object] {
				continue
			}
			if !version.IsRetired() {
				isReadable[version.Object] = true
				continue
			}
			kind := p.classifyRetirement(version, contents, slices.Contains(commitEpochs, version.RetiredEpoch))
			byObject[version.Object] = max(byObject[version.Object], kind)
			if !versions[index:].hasReadable(version.Object) {
				p.addWithdrawal(withdrawalKey{version.Path, version.Object}, kind)
			}
		}
	})
	for object := range contents.isSaved {
		if isReadable[object] {
			continue
		}
		p.addWithdrawal(withdrawalKey{object: object}, byObject[object])
		if mark := hashWithdrawal(object.ID); p.findMark(other.Table, mark) == 0 || p.findMark(p.lost.Table, mark) != 0 {
			continue
		}
		if len(contents.reasons[object]) > 0 {
			p.addWithdrawal(withdrawalKey{object: object}, maybeWithdrawn)
		} else {
			p.addWithdrawal(withdrawalKey{object: object}, withdrawn)
		}
	}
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
