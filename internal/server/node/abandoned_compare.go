package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// compareLedgers plans the merge of abandoned into the archive. It leaves Directory empty.
func compareLedgers(abandoned *ledger.Ledger, archive *ledger.State, choices merge.Choices) (plan merge.Plan, _ error) {
	lost := abandoned.Current()
	afterEpoch, hashes, err := listUnmergedHeaders(lost, archive)
	plan.Epoch, plan.HeaderHashes = archive.Header.Epoch, hashes
	if err != nil || len(hashes) == 0 {
		return plan, err
	}
	if plan.FilePlan, err = merge.PlanFiles(lost.Tree, archive.Tree, archive.Table, afterEpoch, choices); err != nil {
		return plan, err
	}
	// Without that certificate the differences may include later changes of the archive.
	if shared, err := abandoned.Certificate(afterEpoch); err != nil || shared.Header.MembershipRoot != lost.Header.MembershipRoot {
		plan.OtherChanges = merge.ListMemberDifferences(lost.Members, archive.Members)
	}
	for _, path := range plan.PurgedPaths {
		plan.OtherChanges = append(plan.OtherChanges, fmt.Sprintf("a version of %q was purged", path))
	}
	tags, err := changeset.ListTags(lost.Table, afterEpoch)
	for _, tag := range tags {
		plan.OtherChanges = append(plan.OtherChanges, fmt.Sprintf("directory %q had the tag %q for epoch %d", tag.Directory, tag.Name, tag.Epoch))
	}
	return plan, err
}

// listUnmergedHeaders returns the last epoch of lost that archive has or has merged, and the header hashes after it, oldest first.
func listUnmergedHeaders(lost, archive *ledger.State) (afterEpoch uint64, hashes []signing.Hash, _ error) {
	epoch := lost.Header.Epoch
	for ; epoch > 0; epoch = findParentEpoch(epoch, lost.Members.BaseEpochs) {
		hash, err := lost.History.FindHeaderHash(epoch)
		if errors.Is(err, ledger.ErrNotStored) { // An import before format 4 has skipped it.
			continue
		} else if err != nil {
			return 0, nil, err
		}
		if isKnown, err := isHeaderKnown(archive, epoch, hash); err != nil {
			return 0, nil, err
		} else if isKnown {
			break
		}
		hashes = append(hashes, hash)
	}
	slices.Reverse(hashes)
	return epoch, hashes, nil
}

func findParentEpoch(epoch uint64, baseEpochs membership.BaseEpochs) uint64 {
	if !membership.StartsGeneration(epoch) {
		return epoch - 1
	}
	index, _ := slices.BinarySearch(baseEpochs, epoch)
	return baseEpochs[index-1]
}

// isHeaderKnown reports whether archive descends from the header of epoch with hash, or has merged it.
func isHeaderKnown(archive *ledger.State, epoch uint64, hash signing.Hash) (bool, error) {
	own, err := archive.History.FindHeaderHash(epoch)
	if err != nil && !errors.Is(err, ledger.ErrNotStored) {
		return false, err
	}
	if err == nil && own == hash {
		return true, nil
	}
	return changeset.IsHeaderMerged(archive.Table, hash)
}
