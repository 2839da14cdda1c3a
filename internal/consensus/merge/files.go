package merge

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// PlanFiles plans the merge of all of lost, the latest history first. To an earlier one, the changes of a later one count as the archive's.
func PlanFiles(archive History, lost []History, choices Choices) (FilePlan, error) {
	p := &planner{archive: archive, choices: choices, isCommitEpoch: map[uint64]bool{}, edited: map[string]history{}, hasAddition: map[string]bool{}}
	commitEpochs := p.listCommitEpochs(archive.Table)
	for _, epoch := range commitEpochs {
		p.isCommitEpoch[epoch] = true
	}
	p.plan.CommitNumber = len(commitEpochs)
	for index, history := range lost {
		(&historyPlanner{planner: p, lost: history, commitEpoch: p.findMark(archive.Table, hashCommittedHistory(history))}).planHistory(slices.Concat([]History{archive}, lost[:index], lost[index+1:]))
	}
	if p.err != nil {
		return FilePlan{}, p.err
	}
	p.deriveOperations()
	for _, paths := range []*[]string{&p.plan.UnchangedDirectories, &p.plan.LeftRetired, &p.plan.PurgedPaths, &p.plan.RestoredPaths} {
		slices.Sort(*paths)
		*paths = slices.Compact(*paths)
	}
	slices.SortFunc(p.plan.Conflicts, func(a, b Conflict) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.SavedAs, b.SavedAs)) })
	slices.SortFunc(p.plan.Undecided, func(a, b Undecided) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Change, b.Change)) })
	p.plan.Conflicts, p.plan.Undecided = slices.Compact(p.plan.Conflicts), slices.Compact(p.plan.Undecided)
	return p.plan, p.err
}

// historyPlanner adds the changes of one lost history to a plan.
type historyPlanner struct {
	*planner
	lost History
	// commitEpoch is that of an interrupted merge that has committed this history, or 0.
	commitEpoch uint64
	withdrawals map[withdrawalKey]withdrawal
	// isChanged is by each top-level directory that the archive has changed. A data set can have any depth, so no deeper one counts as separate.
	isChanged map[string]bool
}

// planHistory plans every removal before any addition, which may need the name of a removed file.
func (p *historyPlanner) planHistory(others []History) {
	paths := p.listChangedPaths(p.lost.Tree, p.lost.AfterEpoch)
	if len(paths)+len(p.lost.Skipped) == 0 {
		return
	}
	contents := p.indexContents(paths)
	// The archive's entry of any other version shows its retirement, unless the publisher declines that.
	p.plan.Marks = append(p.plan.Marks, p.listWithdrawalMarks(p.lost, p.archive.Table, func(version manifest.Entry) bool {
		return version.PurgedEpoch > p.lost.AfterEpoch || !exists(p.readHistory(p.archive.Tree, version.Path).findShared(version))
	})...)
	if p.withdrawals = map[withdrawalKey]withdrawal{}; len(contents.isSaved) > 0 {
		for _, other := range others {
			p.findWithdrawals(other, contents)
		}
	}
	p.findChangedDirectories()
	if p.commitEpoch != 0 {
		for _, path := range paths {
			p.planRetirements(path, p.readHistory(p.lost.Tree, path))
		}
	} else if len(paths) > 0 {
		p.plan.Marks = slices.Insert(p.plan.Marks, 0, hashCommittedHistory(p.lost)) // The commit has room for the first marks.
		changes := slicemap.Convert(paths, p.planRemovals)
		for index, path := range paths {
			p.planSaves(path, changes[index])
		}
	}
	for _, version := range p.lost.Skipped {
		p.planSkipped(version)
	}
}

// getTopDirectory returns "" for a file of the root.
func getTopDirectory(path string) string { return path[:max(0, strings.IndexByte(path, '/'))] }

func (p *historyPlanner) findChangedDirectories() {
	p.isChanged = map[string]bool{}
	for _, path := range slices.AppendSeq(p.listChangedPaths(p.archive.Tree, p.lost.SharedEpoch), maps.Keys(p.edited)) {
		if directory := getTopDirectory(path); directory != "" && !p.isChanged[directory] {
			lost, kept := p.readHistory(p.lost.Tree, path), p.readPlanned(path)
			final := lost.find(manifest.Entry.IsLive)
			hasEndedFinal := exists(final) && !exists(kept.find(manifest.Entry.IsLive)) &&
				slices.ContainsFunc(kept, func(version manifest.Entry) bool {
					return version.Object == final.Object && !isEndedInBoth(version, lost)
				})
			p.isChanged[directory] = hasEndedFinal || p.hasPublishedVersion(lost, kept)
		}
	}
}

// isEndedInBoth reports whether lost has ended version too, which the archive has ended.
func isEndedInBoth(version manifest.Entry, lost history) bool {
	shared := lost.findShared(version)
	return exists(shared) && !shared.IsLive()
}

// hasPublishedVersion reports whether kept has a version that neither lost nor an earlier merge has added.
func (p *historyPlanner) hasPublishedVersion(lost, kept history) bool {
	return slices.ContainsFunc(kept, func(version manifest.Entry) bool {
		return !exists(lost.findShared(version)) && !p.isAddedByMerge(version)
	})
}

// findFirstLostChange returns the first epoch in which lost added or ended a version and kept did not, or 0.
func (p *historyPlanner) findFirstLostChange(lost, kept history) uint64 {
	for _, version := range lost {
		shared := kept.findShared(version)
		if version.AddedEpoch > p.lost.AfterEpoch && !exists(shared) {
			return version.AddedEpoch
		}
		if ended := version.EndedEpoch(); ended > p.lost.AfterEpoch && ended != shared.EndedEpoch() {
			return ended
		}
	}
	return 0
}

// pathChange is what the two histories have done to the live version of a path.
type pathChange uint8

const (
	notChanged pathChange = iota
	changedByLost
	// retiredByBoth is a retirement with the same reason in both, which a half merge or a publisher has repeated.
	retiredByBoth
	changedByBoth
)

func (p *historyPlanner) classifyChange(lost, kept history) pathChange {
	firstEpoch := p.findFirstLostChange(lost, kept)
	if firstEpoch == 0 {
		return notChanged
	}
	prior, current := lost.find(func(entry manifest.Entry) bool { return entry.IsLiveAt(firstEpoch - 1) }), kept.find(manifest.Entry.IsLive)
	switch shared := kept.findShared(prior); {
	case p.hasPublishedVersion(lost, kept):
	case current.Object == prior.Object:
		return changedByLost
	case p.lost.MayBeHalfMerged && !exists(current) && prior.IsRetired() && shared.SupersededEpoch == 0 && shared.Reason == prior.Reason:
		return retiredByBoth
	}
	return changedByBoth
}

// planRemovals repeats the retirements and the deletion of path.
func (p *historyPlanner) planRemovals(path string) pathChange {
	lost, kept := p.readHistory(p.lost.Tree, path), p.readPlanned(path)
	change := p.classifyChange(lost, kept)
	p.planRetirements(path, lost)
	current := p.readPlanned(path).find(manifest.Entry.IsLive)
	if before := kept.find(manifest.Entry.IsLive); change == notChanged && before != current && before.Object == lost.find(manifest.Entry.IsLive).Object {
		return changedByLost // An earlier merge let the retired version stand for a later one with its content.
	}
	if change == notChanged || !exists(current) || exists(lost.find(manifest.Entry.IsLive)) {
		return change
	}
	if change == changedByLost && p.mayEnd(path, "deleted") {
		p.endVersion(current, changeset.Delete, "")
	} else {
		p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: path})
	}
	return change
}

// planRetirements repeats the retirements of one path, and lists its purges and restorations.
func (p *historyPlanner) planRetirements(path string, lost history) {
	kept := p.readPlanned(path)
	for _, version := range lost {
		if version.RetiredEpoch > p.lost.AfterEpoch {
			p.planRetirement(version, lost)
		}
		if shared := kept.findShared(version); version.RestoredEpoch > p.lost.AfterEpoch && !version.IsRetired() && exists(shared) && shared.RestoredEpoch == 0 {
			p.plan.RestoredPaths = append(p.plan.RestoredPaths, path)
		}
		isUnpurged := func(entry manifest.Entry) bool { return entry.Object == version.Object && entry.PurgedEpoch == 0 }
		if version.PurgedEpoch > p.lost.AfterEpoch && slices.ContainsFunc(slices.Concat(kept, p.readPlanned(p.findCopyPath(version))), isUnpurged) {
			p.plan.PurgedPaths = append(p.plan.PurgedPaths, path)
		}
	}
}

// mayEnd reports whether the plan may end a version of path. It is true for an undecided change too, which it lists.
func (p *historyPlanner) mayEnd(path, change string) bool {
	isOverwritten, isKept := p.choices.findChoice(path)
	if !isOverwritten && !isKept {
		p.plan.Undecided = append(p.plan.Undecided, Undecided{Path: path, Change: change})
	}
	return !isKept
}

// planRetirement retires version in the archive and, unless lost still has its content at that path, whatever stands for it after an earlier merge.
// A publisher's later save of the same content stays.
func (p *historyPlanner) planRetirement(version manifest.Entry, lost history) {
	kept := p.readPlanned(version.Path)
	targets := history{kept.findShared(version)}
	// The archive may have had this retirement, by a format 1 replacement, and have restored the version since.
	if shared := targets[0]; shared.RestoredEpoch != 0 && shared.SupersededEpoch == version.RetiredEpoch {
		return
	}
	if !lost.hasReadable(version.Object) {
		targets = slices.Clone(kept)
		for _, other := range lost {
			if other.Object == version.Object {
				targets = append(targets, p.readPlanned(p.findCopyPath(other))...)
			}
		}
	}
	for _, target := range targets {
		shared := lost.findShared(target)
		switch isOwn := exists(shared) && shared.Path == target.Path; {
		case target.Object != version.Object || target.IsRetired() || (isOwn && target.Key() != version.Key()):
		case p.commitEpoch != 0 && (target.IsLive() || target.AddedEpoch >= p.commitEpoch):
		case (isOwn || p.isAddedByMerge(target)) && p.mayRetire(target, version.Path):
			p.endVersion(target, changeset.Retire, version.Reason)
		default:
			p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: target.Path})
		}
	}
}

// mayRetire applies to a copy the choice of its own path, or else that of lostPath.
func (p *historyPlanner) mayRetire(target manifest.Entry, lostPath string) bool {
	if isOverwritten, isKept := p.choices.findChoice(target.Path); isOverwritten || isKept {
		return isOverwritten
	}
	return p.mayEnd(lostPath, "retired")
}

// planSaves saves the live version of path, and a copy of each other readable version whose content the path lacks.
func (p *historyPlanner) planSaves(path string, change pathChange) {
	lost := p.readHistory(p.lost.Tree, path)
	final := lost.find(manifest.Entry.IsLive)
	if exists(final) && change != notChanged {
		p.planFinalVersion(final, change)
	}
	before, kept := p.readHistory(p.archive.Tree, path), p.readPlanned(path)
	// The retirement of a live version ends the restorability of the earlier ones.
	retiresLive := slices.ContainsFunc(kept, func(entry manifest.Entry) bool { return entry.EndedEpoch() == plannedEpoch && entry.IsRetired() })
	for _, version := range lost {
		isNew := version.AddedEpoch > p.lost.AfterEpoch && !exists(before.findShared(version))
		isCopied := (isNew || before.hasReadable(version.Object)) && !kept.hasReadable(version.Object) && (change == notChanged || version.Object != final.Object)
		if !version.IsRetired() && (isCopied || (retiresLive && version.RestoredEpoch > p.lost.AfterEpoch)) {
			p.planCopy(version)
		}
	}
}

func (p *historyPlanner) planFinalVersion(final manifest.Entry, change pathChange) {
	path := final.Path
	current := p.readPlanned(path).find(manifest.Entry.IsLive)
	if current.Object == final.Object {
		return
	}
	if change != changedByBoth && !p.isPathBlocked(path) {
		if !p.maySave(final) {
			return
		}
		if exists(current) && p.mayEnd(path, "replaced") {
			p.endVersion(current, changeset.Replace, "")
			p.addVersion(path, final)
			return
		}
		if !exists(current) && p.mayAdd(path, change) {
			p.addVersion(path, final)
			return
		}
	}
	if copyPath := p.planCopy(final); copyPath != "" {
		p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: path, SavedAs: copyPath})
	}
}

// mayAdd is mayEnd for an addition, which would mix two versions of a directory that the archive has changed.
func (p *historyPlanner) mayAdd(path string, change pathChange) bool {
	directory := getTopDirectory(path)
	if forbidsAddition(p.choices, path) {
		return false
	}
	if p.isChanged[directory] || change == retiredByBoth {
		return p.mayEnd(path, "added")
	}
	if isOverwritten, _ := p.choices.findChoice(path); !isOverwritten && directory != "" {
		p.plan.UnchangedDirectories = append(p.plan.UnchangedDirectories, directory)
	}
	return true
}

// planCopy saves version under [RecoveredDirectory], unless an earlier merge has. It returns the path of the copy, or "" if its content stays retired.
func (p *historyPlanner) planCopy(version manifest.Entry) string {
	path := p.findCopyPath(version)
	copies := p.readPlanned(path)
	if copies.hasReadable(version.Object) {
		return path
	}
	if len(copies) > 0 {
		p.plan.LeftRetired = append(p.plan.LeftRetired, version.Path)
		return ""
	}
	if !p.maySave(version) {
		return ""
	}
	p.addVersion(path, version)
	return path
}
