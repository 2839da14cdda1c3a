// Package merge plans how the changes of an abandoned history return to the archive.
//
// Invariants: a plan ends a version only at a path that [Choices] overwrites, and replaces or deletes it only while the
// archive has the content that the abandoned history started from; every lost version that was not retired becomes readable;
// and a plan depends only on the two states and the choices, so repeating an interrupted merge is harmless. Nothing here signs or sends.
package merge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// RecoveredDirectory receives the lost versions that cannot have their own path.
const RecoveredDirectory = "recovered"

// Conflict is a path that both histories have changed, or that [Choices] keeps. The archive keeps its own state.
type Conflict struct {
	Path string `json:"path"`
	// SavedAs is the path of the lost version, or empty if the abandoned history deleted or retired Path.
	SavedAs string `json:"saved_as,omitempty"`
}

// FilePlan is the next step of a merge. Apply nothing while an operation is Undecided.
// Otherwise apply Removals if there are any, or else Additions; then plan again.
type FilePlan struct {
	// Undecided holds the operations that would end a version at a path without a choice.
	Undecided []changeset.Operation `json:"undecided"`
	Removals  []changeset.Operation `json:"removals"`
	Additions []changeset.Operation `json:"additions"`
	Conflicts []Conflict            `json:"conflicts"`
	// PurgedPaths have a version that only the abandoned history has purged.
	PurgedPaths []string `json:"-"`
}

// IsDone reports whether the archive has every change that it can take.
func (p FilePlan) IsDone() bool { return len(p.Undecided)+len(p.Removals)+len(p.Additions) == 0 }

// PlanFiles compares archive, which has table, with the changes of lost after afterEpoch, an epoch of lost that archive has or has merged.
func PlanFiles(lost, archive manifest.Tree, table manifest.Table, afterEpoch uint64, choices Choices) (FilePlan, error) {
	p := planner{lost: lost, archive: archive, table: table, afterEpoch: afterEpoch, choices: choices, retirements: map[manifest.Key]bool{}}
	lastPath := ""
	err := lost.ScanChanged("", manifest.Key{}, afterEpoch, func(entry manifest.Entry) bool {
		if entry.Path != lastPath {
			lastPath = entry.Path
			p.planPath(entry.Path)
		}
		return p.err == nil
	})
	p.plan.Conflicts = slices.Compact(p.plan.Conflicts)
	return p.plan, cmp.Or(err, p.err)
}

type planner struct {
	lost, archive manifest.Tree
	table         manifest.Table
	afterEpoch    uint64
	choices       Choices
	plan          FilePlan
	// retirements has the versions whose retirement is planned.
	retirements map[manifest.Key]bool
	// err is the first failure to read a tree. The plan is then invalid.
	err error
}

// history holds the versions of one path, oldest first.
type history []manifest.Entry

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

// countVersions counts the versions with object that are retired, or those that are not.
func (h history) countVersions(object content.Object, isRetired bool) (count int) {
	for _, entry := range h {
		if entry.Object == object && entry.IsRetired() == isRetired {
			count++
		}
	}
	return count
}

func exists(entry manifest.Entry) bool { return entry.AddedEpoch != 0 }

func (p *planner) readHistory(tree manifest.Tree, path string) (versions history) {
	err := tree.Scan(path, manifest.Key{}, func(entry manifest.Entry) bool {
		if entry.Path == path {
			versions = append(versions, entry)
		}
		return entry.Path == path
	})
	p.err = cmp.Or(p.err, err)
	return versions
}

// findFirstLostChange returns the first epoch in which lost added or ended a version and kept did not, or 0.
func (p *planner) findFirstLostChange(lost, kept history) uint64 {
	for _, version := range lost {
		shared := kept.findShared(version)
		if version.AddedEpoch > p.afterEpoch && !exists(shared) {
			return version.AddedEpoch
		}
		if ended := version.EndedEpoch(); ended > p.afterEpoch && ended != shared.EndedEpoch() {
			return ended
		}
	}
	return 0
}

func (p *planner) planPath(path string) {
	lost, kept := p.readHistory(p.lost, path), p.readHistory(p.archive, path)
	final := lost.find(manifest.Entry.IsLive)
	for _, version := range lost {
		if shared := kept.findShared(version); version.PurgedEpoch > p.afterEpoch && exists(shared) && shared.PurgedEpoch == 0 {
			p.plan.PurgedPaths = append(p.plan.PurgedPaths, path)
		}
		switch {
		case version.RetiredEpoch > p.afterEpoch:
			p.planRetirement(version, lost, kept)
		case version.AddedEpoch <= p.afterEpoch, version.Object == final.Object, isRetiredSince(version, lost, kept):
		case kept.countVersions(version.Object, false) == 0:
			p.planCopy(version)
		}
	}
	if firstEpoch := p.findFirstLostChange(lost, kept); firstEpoch != 0 && !isRetiredSince(final, lost, kept) {
		p.planFinalState(path, lost.find(func(entry manifest.Entry) bool { return entry.IsLiveAt(firstEpoch - 1) }), final, lost, kept)
	}
}

// isRetiredSince reports whether the archive has retired the content of version by a decision of its own. A merge does not undo that.
func isRetiredSince(version manifest.Entry, lost, kept history) bool {
	return kept.countVersions(version.Object, true) > lost.countVersions(version.Object, true)
}

// hasPublishedVersion reports whether kept has a version that neither lost nor a merge has added.
func hasPublishedVersion(p *planner, lost, kept history) bool {
	return slices.ContainsFunc(kept, func(version manifest.Entry) bool {
		isMerged, err := changeset.IsAddedByMerge(p.table, version)
		p.err = cmp.Or(p.err, err)
		return !isMerged && !exists(lost.findShared(version))
	})
}

// planFinalState repeats the change of path from prior to final. Either is the zero entry if the path had no file.
func (p *planner) planFinalState(path string, prior, final manifest.Entry, lost, kept history) {
	current := kept.find(manifest.Entry.IsLive)
	// An earlier step may have retired prior.
	isUnchanged := current.Object == prior.Object || (!exists(current) && prior.IsRetired())
	if exists(current) {
		_, isKept := p.choices.findChoice(path)
		isUnchanged = isUnchanged && !isKept
	} else if isUnchanged {
		isUnchanged = !forbidsAddition(p.choices, path) && !hasPublishedVersion(p, lost, kept)
	}
	switch {
	case final.Object == current.Object:
	case isUnchanged && !exists(final):
		if !prior.IsRetired() {
			p.addOperation(changeset.Operation{Kind: changeset.Delete, Path: path, Prior: changeset.VersionOf(current)})
		}
	case isUnchanged && !p.hasPathConflict(p.archive, path):
		p.addVersion(path, final, kept)
	case !exists(final):
		p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: path})
	default:
		p.planCopy(final)
		p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: path, SavedAs: p.findCopyPath(final)})
	}
}

// planRetirement retires version in the archive, or else what an earlier merge has made of it.
// A publisher's later save of the same content stays.
func (p *planner) planRetirement(version manifest.Entry, lost, kept history) {
	if shared := kept.findShared(version); exists(shared) {
		// The archive may have had this retirement, by a format 1 replacement, and have restored the version since.
		if shared.RestoredEpoch == 0 || shared.SupersededEpoch != version.RetiredEpoch {
			p.addRetirement(shared, version.Reason)
		}
		return
	}
	if lost.countVersions(version.Object, false) > 0 {
		return
	}
	for _, target := range slices.Concat(kept, p.readHistory(p.archive, p.findCopyPath(version))) {
		if target.Object != version.Object || target.IsRetired() || exists(lost.findShared(target)) {
			continue
		}
		isMerged, err := changeset.IsAddedByMerge(p.table, target)
		if p.err = cmp.Or(p.err, err); isMerged {
			p.addRetirement(target, version.Reason)
		} else {
			p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: target.Path})
		}
	}
}

func (p *planner) addRetirement(version manifest.Entry, reason string) {
	if !version.IsRetired() && !p.retirements[version.Key()] {
		p.retirements[version.Key()] = true
		p.addOperation(changeset.Operation{Kind: changeset.Retire, Path: version.Path, Prior: changeset.VersionOf(version), Reason: reason})
	}
}

// planCopy saves version under [RecoveredDirectory].
func (p *planner) planCopy(version manifest.Entry) {
	path := p.findCopyPath(version)
	if len(p.readHistory(p.archive, path)) == 0 {
		p.addVersion(path, version, nil)
	}
}

// addVersion gives path, whose versions in the archive are kept, the content of version.
func (p *planner) addVersion(path string, version manifest.Entry, kept history) {
	operation := changeset.Operation{Kind: changeset.Add, Path: path, Object: version.Object, ModifiedUnix: version.ModifiedUnix}
	if len(kept) > 0 {
		operation.Prior = changeset.VersionOf(kept[len(kept)-1])
	}
	if operation.Prior.IsLive() {
		operation.Kind = changeset.Replace
	}
	p.addOperation(operation)
}

// addOperation is the only writer of the plan's operations. Every kind but an addition ends a version, and needs a choice.
func (p *planner) addOperation(operation changeset.Operation) {
	isOverwritten, isKept := p.choices.findChoice(operation.Path)
	switch isAllowed := operation.Kind == changeset.Add || isOverwritten; {
	case isAllowed && operation.Kind.HasObject():
		p.plan.Additions = append(p.plan.Additions, operation)
	case isAllowed:
		p.plan.Removals = append(p.plan.Removals, operation)
	case isKept:
		p.plan.Conflicts = append(p.plan.Conflicts, Conflict{Path: operation.Path})
	default:
		p.plan.Undecided = append(p.plan.Undecided, operation)
	}
}

// hasPathConflict reports whether tree has a file under path, or a file in place of a directory above it.
func (p *planner) hasPathConflict(tree manifest.Tree, path string) (hasConflict bool) {
	err := tree.ScanLive(path+"/", manifest.Key{}, manifest.NewestEpoch, func(manifest.Entry) bool {
		hasConflict = true
		return false
	})
	for end := strings.LastIndexByte(path, '/'); end > 0 && err == nil && !hasConflict; end = strings.LastIndexByte(path[:end], '/') {
		var latest manifest.Entry
		latest, _, err = tree.Latest(path[:end])
		hasConflict = exists(latest) && latest.IsLive()
	}
	p.err = cmp.Or(p.err, err)
	return hasConflict
}

// findCopyPath returns the path of the copy of version: under [RecoveredDirectory] or, if another file is or was in its way, under
// that name with a number. One that would be too long ends with the hash instead.
func (p *planner) findCopyPath(version manifest.Entry) string {
	for root, number := RecoveredDirectory, 2; ; root, number = fmt.Sprintf("%s-%d", RecoveredDirectory, number), number+1 {
		directory := fmt.Sprintf("%s/epoch-%d/", root, version.AddedEpoch)
		path := directory + version.Path
		if len(path) > manifest.MaxPathBytes {
			path = directory + version.Object.ID.String()
		}
		copies := p.readHistory(p.archive, path)
		if (len(copies) == 0 || copies[0].Object == version.Object) && !p.hasPathConflict(p.archive, path) && !p.hasPathConflict(p.lost, path) {
			return path
		}
	}
}
