package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// mergeTarget is the archive as this server has it.
type mergeTarget struct {
	*ledger.Ledger
	// isStored reports whether this server has an intact copy of an object.
	isStored          func(content.Object) (bool, error)
	countOfflineDisks func() int
}

// mayBeStored is isStored, but true for every object while a disk is offline.
func (t mergeTarget) mayBeStored(object content.Object) (bool, error) {
	wasOffline := t.countOfflineDisks() > 0
	isStored, err := t.isStored(object)
	return isStored || wasOffline || t.countOfflineDisks() > 0, err
}

func (s *Services) getMergeTarget() mergeTarget {
	return mergeTarget{s.Ledger, s.Holdings.CheckOwnCopy, s.Holdings.Disks().CountOffline}
}

// compareLedgers plans the merge of all of abandoned into archive.
func compareLedgers(abandoned []lostLedger, archive mergeTarget, choices merge.Choices) (plan merge.Plan, err error) {
	state := archive.Current()
	kept := merge.History{Tree: state.Tree, Table: state.Table}
	plan.Epoch = state.Header.Epoch
	abandoned = slices.SortedFunc(slices.Values(abandoned), func(a, b lostLedger) int { return cmp.Compare(b.Current().Header.Epoch, a.Current().Header.Epoch) })
	var histories []merge.History
	trees, isCovered := []manifest.Tree{state.Tree}, map[signing.Hash]bool{}
	for _, lost := range abandoned {
		history, hashes, err := listUnmergedHashes(lost.Current(), state, isCovered)
		if history.MayBeHalfMerged = lost.mayBeHalfMerged; err == nil {
			history.Skipped, err = merge.ListSkipped(history, kept, archive.mayBeStored)
		}
		if err == nil {
			err = addAnnouncement(&plan, lost.Current(), state)
		}
		if trees = append(trees, history.Tree); err != nil {
			return plan, err
		} else if len(hashes)+len(history.Skipped) == 0 {
			continue
		}
		changes, err := listOtherChanges(lost.Ledger, history.AfterEpoch, state)
		if err != nil {
			return plan, err
		}
		for _, hash := range hashes {
			isCovered[hash] = true
		}
		histories, plan.LastEpochs = append(histories, history), append(plan.LastEpochs, lost.Current().Header.Epoch)
		plan.HeaderHashes, plan.OtherChanges = append(plan.HeaderHashes, hashes...), append(plan.OtherChanges, changes...)
	}
	if len(histories) == 0 {
		return plan, nil
	}
	if err := choices.Validate(trees...); err != nil {
		return plan, refusalError{err}
	}
	if plan.FilePlan, err = merge.PlanFiles(kept, histories, choices); err != nil {
		return plan, err
	}
	for _, path := range plan.PurgedPaths {
		plan.OtherChanges = append(plan.OtherChanges, fmt.Sprintf("a version of %q was purged", path))
	}
	for _, path := range plan.RestoredPaths {
		plan.OtherChanges = append(plan.OtherChanges, fmt.Sprintf("restore-versions had made a version of %q readable", path))
	}
	for _, operation := range plan.Operations {
		record, _, err := archive.LookupID(operation.Object.ID)
		if err != nil {
			return plan, err
		}
		purgeEpoch := state.FindPurgeEpoch(record)
		plan.SavesPurged = plan.SavesPurged || (purgeEpoch != 0 && membership.GetGeneration(purgeEpoch) < membership.GetGeneration(plan.Epoch))
	}
	return plan, nil
}

// addAnnouncement adds to plan the announcement of lost, if other merges wait for that.
func addAnnouncement(plan *merge.Plan, lost, archive *ledger.State) error {
	history, _, err := listUnmergedHashes(lost, archive, nil)
	if err != nil {
		return err
	}
	marks, err := merge.ListAnnouncement(history, archive.Table)
	plan.Announcements = append(plan.Announcements, marks...)
	return err
}

// isLedgerRedundant guards the deletion of abandoned. Either target has merged it, and has skipped no file that this server can supply,
// or no unmerged epoch of it has changed anything.
func isLedgerRedundant(abandoned lostLedger, target mergeTarget) (bool, error) {
	archive := target.Current()
	history, hashes, err := listUnmergedHashes(abandoned.Current(), archive, nil)
	if err != nil {
		return false, err
	}
	if history.AfterEpoch > history.SharedEpoch {
		if plan, err := compareLedgers([]lostLedger{abandoned}, target, merge.Choices{}); err != nil || len(plan.Operations)+len(plan.Undecided) > 0 {
			return false, err
		}
	}
	if len(hashes) == 0 {
		return true, nil
	}
	marks, marksErr := merge.ListLostMarks(history, archive.Table)
	changes, changesErr := listOtherChanges(abandoned.Ledger, history.AfterEpoch, archive)
	hasChange, err := merge.HasLostChange(history, archive.Tree)
	return !hasChange && len(marks)+len(changes) == 0, errors.Join(err, marksErr, changesErr)
}

// listOtherChanges describes the changes of members and tags after afterEpoch.
func listOtherChanges(abandoned *ledger.Ledger, afterEpoch uint64, archive *ledger.State) (changes []string, _ error) {
	lost := abandoned.Current()
	// Without that certificate the differences may include later changes of the archive.
	if shared, err := abandoned.Certificate(afterEpoch); err != nil || shared.Header.MembershipRoot != lost.Header.MembershipRoot {
		changes = merge.ListMemberDifferences(lost.Members, archive.Members)
	}
	tags, err := changeset.ListTags(lost.Table, afterEpoch)
	for _, tag := range tags {
		changes = append(changes, fmt.Sprintf("directory %q had the tag %q for epoch %d", tag.Directory, tag.Name, tag.Epoch))
	}
	return changes, err
}

// listUnmergedHashes describes lost, and returns the hashes that record it as merged, with its last header at the end.
// It has none if archive has, or has merged, that header, or if isCovered has it.
func listUnmergedHashes(lost, archive *ledger.State, isCovered map[signing.Hash]bool) (history merge.History, hashes []signing.Hash, _ error) {
	history = merge.History{Tree: lost.Tree, Table: lost.Table, HeaderHash: lost.HeaderHash}
	for epoch := lost.Header.Epoch; epoch > 0 && history.SharedEpoch == 0; epoch = findParentEpoch(epoch, lost.Members.BaseEpochs) {
		hash, err := lost.History.FindHeaderHash(epoch)
		if errors.Is(err, ledger.ErrNotStored) { // An import before format 4 has skipped it.
			continue
		} else if err != nil {
			return history, nil, err
		}
		isShared, sharedErr := isAncestor(archive, epoch, hash)
		isMerged, err := changeset.IsHeaderMerged(archive.Table, hash)
		if err = cmp.Or(sharedErr, err); err != nil {
			return history, nil, err
		}
		if isShared {
			history.SharedEpoch = epoch
		}
		if isShared || isMerged || isCovered[hash] {
			history.AfterEpoch = max(history.AfterEpoch, epoch)
		} else if history.AfterEpoch == 0 {
			hashes = append(hashes, hash)
		}
	}
	if len(hashes) == 0 {
		return history, nil, nil
	}
	slices.Reverse(hashes)
	marks, err := merge.ListLostMarks(history, archive.Table)
	return history, append(marks, hashes...), err
}

func findParentEpoch(epoch uint64, baseEpochs membership.BaseEpochs) uint64 {
	if !membership.StartsGeneration(epoch) {
		return epoch - 1
	}
	index, _ := slices.BinarySearch(baseEpochs, epoch)
	return baseEpochs[index-1]
}

// isAncestor reports whether archive has the header of epoch with hash.
func isAncestor(archive *ledger.State, epoch uint64, hash signing.Hash) (bool, error) {
	own, err := archive.History.FindHeaderHash(epoch)
	if errors.Is(err, ledger.ErrNotStored) {
		return false, nil
	}
	return err == nil && own == hash, err
}
