// Package merge plans how the changes of abandoned histories return to the archive.
//
// Invariants: a plan ends a version only at a path that [Choices] overwrites, and replaces or deletes it only while the archive has
// the content that the abandoned history started from; content that one history has retired stays so, unless that history has saved it again;
// every other lost version becomes readable; and a plan depends only on the states and the choices, so repeating an interrupted merge is harmless.
// Nothing here signs or sends.
package merge

import (
	"cmp"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Conflict is a path that both histories have changed, or that [Choices] keeps. The archive keeps its own state.
type Conflict struct {
	Path string `json:"path"`
	// SavedAs is the path of the lost version, or empty if the abandoned history deleted or retired Path.
	SavedAs string `json:"saved_as,omitempty"`
}

// Undecided is a lost change that needs a choice.
type Undecided struct {
	Path string `json:"path"`
	// Change is "replaced", "deleted", "retired", "added" or "republished".
	Change string `json:"change"`
}

// FilePlan is every change of files that a merge makes. Apply nothing while one is Undecided.
type FilePlan struct {
	Undecided []Undecided `json:"undecided"`
	// Operations, in ascending order of their prior keys, are committed in one stage. CommitNumber counts the earlier commits of merges.
	Operations   []changeset.Operation `json:"operations"`
	CommitNumber int                   `json:"commit_number"`
	// LaterRetirements follow the commit, in the same order. The commit replaces or deletes those of their versions that are live,
	// since no epoch can both retire a version and give its path, or its directory, to another file.
	LaterRetirements []changeset.Operation `json:"later_retirements"`
	// UnchangedDirectories get additions only because the archive has not changed them.
	UnchangedDirectories []string `json:"unchanged_directories"`
	// Marks tell later merges which histories are committed, and which content those have retired.
	Marks     []signing.Hash `json:"marks"`
	Conflicts []Conflict     `json:"conflicts"`
	// LeftRetired lists the lost saves whose content another history has retired.
	LeftRetired []string `json:"left_retired"`
	// PurgedPaths have a version that only an abandoned history has purged, and RestoredPaths one that only it has restored.
	PurgedPaths, RestoredPaths []string `json:"-"`
}

// Plan is what a server tells the command that merges its abandoned ledgers.
type Plan struct {
	// LastEpochs has that of each history of the plan. It is empty if the server has none left to merge.
	LastEpochs []uint64 `json:"last_epochs"`
	// Announcements has the results of [ListAnnouncement] for all readable abandoned ledgers.
	Announcements []signing.Hash `json:"announcements"`
	// Unreadable describes each abandoned ledger that the plan lacks.
	Unreadable []string `json:"unreadable"`
	// Epoch is the archive's epoch that the plan rests on.
	Epoch uint64 `json:"epoch"`
	FilePlan
	// SavesPurged means that a lost history has saved content again after a purge that it shares with the archive.
	SavesPurged bool `json:"saves_purged"`
	// OtherChanges describes what only its signers can repeat: changes of members and settings, purges and tags.
	OtherChanges []string `json:"other_changes"`
	// HeaderHashes record the histories as merged, which lets servers release them. The last header of each follows its other hashes.
	HeaderHashes []signing.Hash `json:"header_hashes"`
}

// OmitObjects returns p without the operations that save an object for which isOmitted is true, and with the marks for [ListSkipped].
func (p FilePlan) OmitObjects(isOmitted func(content.Object) bool) FilePlan {
	isReleased := map[manifest.Key]bool{}
	p.Marks = slices.Clone(p.Marks)
	p.Operations = slices.DeleteFunc(slices.Clone(p.Operations), func(operation changeset.Operation) bool {
		if !operation.Kind.HasObject() || !isOmitted(operation.Object) {
			return false
		}
		isReleased[operation.PriorKey()] = true
		p.Marks = append(p.Marks, hashSkipped("", operation.Object.ID), hashSkipped(operation.Path, operation.Object.ID))
		return true
	})
	p.LaterRetirements = slices.DeleteFunc(slices.Clone(p.LaterRetirements), func(retirement changeset.Operation) bool {
		if isReleased[retirement.PriorKey()] {
			p.Operations = append(p.Operations, retirement)
		}
		return isReleased[retirement.PriorKey()]
	})
	slices.SortFunc(p.Operations, compareOperations)
	return p
}

func compareOperations(left, right changeset.Operation) int {
	return left.PriorKey().Compare(right.PriorKey())
}

// Step is one publication of a merge: its operations take effect together with its hashes.
type Step struct {
	Operations []changeset.Operation
	// Hashes are in the order of [changeset.Publication.MergedHashes].
	Hashes []signing.Hash
}

// SplitFirstStep returns the next publication of p, and false if there is none. Once that is certified in epoch, getRest returns what remains.
// No header is recorded before the last operation, since a server then releases its ledger.
func (p Plan) SplitFirstStep() (step Step, getRest func(epoch uint64) Plan, exists bool) {
	step.Operations = p.Operations
	if len(p.Operations) > 0 {
		step.Hashes, p.CommitNumber = append(step.Hashes, hashCommit(p.CommitNumber)), p.CommitNumber+1
	}
	takeHashes := func(hashes []signing.Hash) []signing.Hash {
		count := min(len(hashes), changeset.MaxMergedHashCount-len(step.Hashes))
		step.Hashes = append(step.Hashes, hashes[:count]...)
		return hashes[count:]
	}
	if p.Marks = takeHashes(p.Marks); len(p.LaterRetirements) == 0 {
		p.HeaderHashes = takeHashes(p.HeaderHashes)
	}
	step.Hashes = slices.Compact(changeset.SortHashes(step.Hashes))
	return step, func(epoch uint64) Plan {
		p.Operations, p.LaterRetirements, p.UnchangedDirectories = slices.Clone(p.LaterRetirements), nil, nil
		for index := range p.Operations {
			prior := &p.Operations[index].Prior
			prior.EndedEpoch = cmp.Or(prior.EndedEpoch, epoch)
		}
		return p
	}, len(step.Operations)+len(step.Hashes) > 0
}
