package voter

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// priority orders the pool. Of two changes that conflict or do not both fit, the lower value wins.
type priority int8

// An operator can sign any number of its own changes, of any size, so they follow those that it cannot create.
const (
	priorityEvidence priority = iota - 3
	// priorityAdmins is that of a membership change that the admins have signed.
	priorityAdmins
	// prioritySmallEdit is that of any other membership change up to [epoch.MaxInlineBytes].
	prioritySmallEdit
	priorityPublication
	priorityLargeEdit
)

// classify sets the priority and the subject of an entry whose change has passed its check.
func (e *poolEntry) classify(members *membership.Membership) {
	switch change := e.change; {
	case change.Evidence != nil:
		e.priority, e.subject = priorityEvidence, "server "+change.Evidence.Server().String()
	case change.Conflict != nil:
		e.priority, e.subject = priorityEvidence, "server "+change.Conflict.Server().String()
	case change.Membership == nil:
		e.priority = priorityPublication
	case members.HasAdminEndorsements(*change.Membership):
		e.priority, e.subject = priorityAdmins, change.Membership.Change.Subject()
	case e.byteCount <= epoch.MaxInlineBytes:
		e.priority, e.subject = prioritySmallEdit, change.Membership.Change.Subject()
	default:
		e.priority, e.subject = priorityLargeEdit, change.Membership.Change.Subject()
	}
}

// promoteStageEnd moves the end of a stage before the large publications, unless a small one is older.
// Its command has already waited behind those of others with each of its batches.
func promoteStageEnd(entries []*poolEntry) []*poolEntry {
	isPublication := func(entry *poolEntry) bool { return entry.priority == priorityPublication }
	index := slices.IndexFunc(entries, func(entry *poolEntry) bool {
		return isPublication(entry) && (entry.endsStage || entry.byteCount <= epoch.MaxInlineBytes)
	})
	if index < 0 || !entries[index].endsStage {
		return entries
	}
	first := slices.IndexFunc(entries, isPublication)
	return slices.Concat(entries[:first], entries[index:index+1], entries[first:index], entries[index+1:])
}

// listOldestChanges returns the first change, and each later one that still fits targetBytes and has
// a new subject. The oldest publication precedes the operators' edits, since it may need a whole set.
func listOldestChanges(entries []*poolEntry, targetBytes int) (changes []changeset.Change) {
	if oldest := slices.IndexFunc(entries, func(entry *poolEntry) bool { return entry.priority == priorityPublication }); oldest > 0 {
		firstEdit := slices.IndexFunc(entries, func(entry *poolEntry) bool { return entry.priority >= prioritySmallEdit })
		entries = slices.Concat(entries[:firstEdit], entries[oldest:oldest+1], entries[firstEdit:oldest], entries[oldest+1:])
	}
	isListed, endsVote := map[string]bool{}, false
	for _, entry := range entries {
		if len(changes) == 0 || (entry.byteCount <= targetBytes && !isListed[entry.subject] && (!endsVote || !entry.endsVote)) {
			endsVote = endsVote || entry.endsVote
			changes, targetBytes = append(changes, entry.change), targetBytes-entry.byteCount
			isListed[entry.subject] = entry.subject != ""
		}
	}
	return changes
}
