package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// MergeOptions configures [Publisher.MergeAbandonedHistories].
type MergeOptions struct {
	// FetchPlan decodes into plan the JSON with which the server's admin listener plans the next step.
	FetchPlan func(ctx context.Context, plan any) error
	// FindLocalCopy returns the file in which that server may store the content with id.
	FindLocalCopy func(id Hash) string
	// SkipMissing gives up the files that no reachable server stores.
	SkipMissing bool
	// DryRun describes the oldest history, and changes nothing.
	DryRun bool
}

// MergeResult lists paths by what a merge has done to them.
type MergeResult struct {
	// HistoryCount is 0 if the server had nothing to merge.
	HistoryCount int      `json:"history_count"`
	Saved        []string `json:"saved"`
	Deleted      []string `json:"deleted"`
	Retired      []string `json:"retired"`
	// Missing lists the files that no reachable server stores.
	Missing   []string        `json:"missing"`
	Conflicts []MergeConflict `json:"conflicts"`
	// OtherChanges describes what only its signers can repeat: changes of members and settings, purges and tags.
	OtherChanges []string `json:"other_changes"`
}

// MergeConflict is a path that both histories have changed. The archive keeps its own state.
type MergeConflict struct {
	Path string `json:"path"`
	// SavedAs is the path of the lost version, or empty if the abandoned history deleted or retired Path.
	SavedAs string `json:"saved_as,omitempty"`
}

func (r *MergeResult) addOperations(operations []changeset.Operation) {
	lists := map[changeset.Kind]*[]string{changeset.Add: &r.Saved, changeset.Replace: &r.Saved, changeset.Delete: &r.Deleted, changeset.Retire: &r.Retired}
	for _, operation := range operations {
		*lists[operation.Kind] = append(*lists[operation.Kind], operation.Path)
	}
}

func (r *MergeResult) addHistory(plan merge.Plan) {
	r.HistoryCount++
	r.Conflicts = append(r.Conflicts, convertSlice(plan.Conflicts, func(conflict merge.Conflict) MergeConflict { return MergeConflict(conflict) })...)
	r.OtherChanges = append(r.OtherChanges, plan.OtherChanges...)
}

// historyMerge is the state of one call of [Publisher.MergeAbandonedHistories].
type historyMerge struct {
	*publication
	options MergeOptions
	sources lostSources
	result  MergeResult
}

// MergeAbandonedHistories repeats the changes of files that one server has confirmed and a recovery has lost, and then
// records those histories as merged, which lets every server release them. The key must have no prefixes. If a file is
// missing, the error is [ErrUnavailable] and that history is unchanged. Calling it again is harmless, and resumes.
func (p *Publisher) MergeAbandonedHistories(ctx context.Context, options MergeOptions) (MergeResult, error) {
	m := &historyMerge{publication: &publication{Publisher: p}, options: options, sources: lostSources{publisher: p, findLocalCopy: options.FindLocalCopy}}
	_, err := p.findEpoch(ctx, 0)
	if err == nil {
		m.members, err = p.fetchAuthorizedMembership(ctx, "")
	}
	for isDone := false; err == nil && !isDone; {
		err = retryOutdatedPlan(p.Timeout, func() (err error) {
			isDone, err = m.runStep(ctx)
			return err
		})
	}
	if err == nil && m.result.HistoryCount > 0 && !options.DryRun {
		err = p.client.waitUntilVisible(ctx, p.client.Epoch().Number)
	}
	return m.result, err
}

// fetchPlan returns a plan that rests on every epoch that the client has verified.
func (m *historyMerge) fetchPlan(ctx context.Context) (merge.Plan, error) {
	minEpoch := m.client.Epoch().Number
	return retryUnavailable(ctx, m.Timeout, func(ctx context.Context) (plan merge.Plan, _ error) {
		if err := m.options.FetchPlan(ctx, &plan); err != nil || plan.Epoch >= minEpoch {
			return plan, err
		}
		return plan, fmt.Errorf("%w: the server has epoch=%d, expected at least %d", ErrUnavailable, plan.Epoch, minEpoch)
	})
}

func (m *historyMerge) runStep(ctx context.Context) (isDone bool, _ error) {
	plan, err := m.fetchPlan(ctx)
	if err != nil || plan.Directory == "" {
		return true, err
	}
	// Nothing changes before every file is found: a history that is merged in part must not count as merged,
	// and an older holder's merge would then undo that part.
	missing, err := m.sources.locateObjects(ctx, plan.Additions)
	m.result.Missing = append(m.result.Missing, missing...)
	if err != nil {
		return false, err
	}
	if len(missing) > 0 && !m.options.SkipMissing {
		return false, fmt.Errorf("%w: no reachable server stores %d lost files, such as %q; start their holders, or give them up with --skip-missing",
			ErrUnavailable, len(missing), missing[0])
	}
	plan.Additions = slices.DeleteFunc(plan.Additions, func(operation changeset.Operation) bool { return !m.sources.isFound(operation.Object) })
	switch {
	case m.options.DryRun:
		m.result.addOperations(slices.Concat(plan.Removals, plan.Additions))
		m.result.addHistory(plan)
		return true, nil
	case len(plan.Removals) > 0:
		return false, m.certifyOperations(ctx, plan.Removals)
	case len(plan.Additions) > 0:
		return false, m.certifyOperations(ctx, plan.Additions)
	}
	for hashes := range slices.Chunk(plan.HeaderHashes, changeset.MaxMergedHashCount) {
		if err := m.saveItems(ctx, &batchSave{draft: draft{body: changeset.Publication{MergedHashes: changeset.SortHashes(hashes)}}}); err != nil {
			return false, err
		}
	}
	m.result.addHistory(plan)
	return false, nil
}

// certifyOperations takes operations that all have an object, or all have none.
func (m *historyMerge) certifyOperations(ctx context.Context, operations []changeset.Operation) error {
	measure := func(operation changeset.Operation) (int, int64) {
		return maxOperationBytes + len(operation.Path) + len(operation.Reason), operation.Object.Size
	}
	for _, batch := range splitBatches(operations, streamingLimits, measure) {
		save := &batchSave{draft: draft{body: changeset.Publication{Operations: batch}}, substitution: &upload.Substitution{Delay: maxSubstitutionDelay}}
		if batch[0].Kind.HasObject() {
			save.items = convertSlice(batch, func(operation changeset.Operation) upload.Item { return m.sources.newItem(ctx, operation) })
			save.body.MergedHashes = changeset.SortHashes(changeset.ListMergeMarks(batch))
		}
		if err := m.saveItems(ctx, save); err != nil {
			return err
		}
		m.result.addOperations(batch)
	}
	return nil
}
