package merge

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// RecoveredDirectory receives the lost versions that cannot have their own path.
const RecoveredDirectory = "recovered"

// plannedEpoch stands for the epoch of the commit in the versions of a [planner].
const plannedEpoch = manifest.NewestEpoch - 1

// planner holds the archive as the planned changes leave it. The operations are derived from that state at the end.
type planner struct {
	treeReader
	archive       History
	choices       Choices
	isCommitEpoch map[uint64]bool
	// edited has the versions of each path that the plan changes.
	edited map[string]history
	// hasAddition is by each directory above an added version.
	hasAddition map[string]bool
	plan        FilePlan
}

// readPlanned returns the versions of path after the changes that are planned so far. The caller does not modify them.
func (p *planner) readPlanned(path string) history {
	if versions, isEdited := p.edited[path]; isEdited {
		return versions
	}
	return p.readHistory(p.archive.Tree, path)
}

// endVersion retires version with reason if kind is [changeset.Retire], and otherwise supersedes it.
func (p *planner) endVersion(version manifest.Entry, kind changeset.Kind, reason string) {
	versions := slices.Clone(p.readPlanned(version.Path))
	ended := &versions[slices.IndexFunc(versions, func(entry manifest.Entry) bool { return entry.Key() == version.Key() })]
	if kind == changeset.Retire {
		ended.RetiredEpoch, ended.Reason = plannedEpoch, reason
	} else {
		ended.SupersededEpoch = plannedEpoch
	}
	p.edited[version.Path] = versions
}

// addVersion gives path, which has no live version, the content of version.
func (p *planner) addVersion(path string, version manifest.Entry) {
	p.edited[path] = append(slices.Clone(p.readPlanned(path)), manifest.Entry{Path: path, AddedEpoch: plannedEpoch, Object: version.Object, ModifiedUnix: version.ModifiedUnix})
	for directory := getParent(path); directory != "" && !p.hasAddition[directory]; directory = getParent(directory) {
		p.hasAddition[directory] = true
	}
}

func getParent(path string) string { return path[:max(0, strings.LastIndexByte(path, '/'))] }

// hasPathConflict reports whether there is a file under path, or a file in place of a directory above it. read returns the versions of a path of tree.
func (p *planner) hasPathConflict(tree manifest.Tree, read func(string) history, path string) (hasConflict bool) {
	isFile := func(path string) bool { return exists(read(path).find(manifest.Entry.IsLive)) }
	p.recordError(tree.ScanLive(path+"/", manifest.Key{}, manifest.NewestEpoch, func(entry manifest.Entry) bool {
		hasConflict = isFile(entry.Path)
		return !hasConflict
	}))
	for directory := getParent(path); directory != "" && !hasConflict; directory = getParent(directory) {
		hasConflict = isFile(directory)
	}
	return hasConflict
}

// isPathBlocked is hasPathConflict for the planned state.
func (p *planner) isPathBlocked(path string) bool {
	return p.hasAddition[path] || p.hasPathConflict(p.archive.Tree, p.readPlanned, path)
}

// findCopyPath returns the path of the copy of version: under [RecoveredDirectory] or, if another file is or was in its way, under
// that name with a number. One that would be too long ends with the hash instead.
func (p *historyPlanner) findCopyPath(version manifest.Entry) string {
	readLost := func(path string) history { return p.readHistory(p.lost.Tree, path) }
	for root, number := RecoveredDirectory, 2; ; root, number = fmt.Sprintf("%s-%d", RecoveredDirectory, number), number+1 {
		directory := fmt.Sprintf("%s/epoch-%d/", root, version.AddedEpoch)
		path := directory + version.Path
		if len(path) > manifest.MaxPathBytes {
			path = directory + version.Object.ID.String()
		}
		if copies := p.readPlanned(path); p.err != nil || (len(copies) > 0 && copies[0].Object == version.Object) ||
			(len(copies) == 0 && !p.isPathBlocked(path) && !p.hasPathConflict(p.lost.Tree, readLost, path)) {
			return path
		}
	}
}

// deriveOperations fills the plan's operations from the edited paths.
func (p *planner) deriveOperations() {
	isAdded := func(path string) bool {
		versions := p.edited[path]
		return len(versions) > 0 && versions[len(versions)-1].AddedEpoch == plannedEpoch
	}
	// Voters count a file that an epoch retires as still being in the way of its additions.
	isInTheWay := func(path string) bool {
		isFound := p.hasAddition[path]
		for ; path != "" && !isFound; path = getParent(path) {
			isFound = isAdded(path)
		}
		return isFound
	}
	for _, path := range slices.Sorted(maps.Keys(p.edited)) {
		before, after := p.readHistory(p.archive.Tree, path), p.edited[path]
		addition := changeset.Operation{Kind: changeset.Add, Path: path, Object: after[len(after)-1].Object, ModifiedUnix: after[len(after)-1].ModifiedUnix}
		for index, version := range before {
			addition.Prior = changeset.VersionOf(version)
			retirement := changeset.Operation{Kind: changeset.Retire, Path: path, Prior: addition.Prior, Reason: after[index].Reason}
			isRetired, isEnded := after[index].RetiredEpoch == plannedEpoch, version.IsLive() && !after[index].IsLive()
			// An addition has the prior key of the path's last version, and no two operations of an epoch may share one.
			if isRetired && ((isEnded && isInTheWay(path)) || (isAdded(path) && index == len(before)-1)) {
				p.plan.LaterRetirements, isRetired = append(p.plan.LaterRetirements, retirement), false
			}
			switch {
			case isRetired:
				p.plan.Operations = append(p.plan.Operations, retirement)
			case isEnded && isAdded(path):
				addition.Kind = changeset.Replace
			case isEnded:
				p.plan.Operations = append(p.plan.Operations, changeset.Operation{Kind: changeset.Delete, Path: path, Prior: addition.Prior})
			}
		}
		if isAdded(path) {
			p.plan.Operations = append(p.plan.Operations, addition)
		}
	}
}
