package publish

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

func newUndecidedChange(operation changeset.Operation) model.UndecidedChange {
	return model.UndecidedChange{Path: operation.Path, Change: map[changeset.Kind]string{changeset.Replace: "replaced", changeset.Delete: "deleted", changeset.Retire: "retired"}[operation.Kind]}
}

func addOperations(r *model.MergeResult, operations []changeset.Operation) {
	lists := map[changeset.Kind]*[]string{changeset.Add: &r.Saved, changeset.Replace: &r.Saved, changeset.Delete: &r.Deleted, changeset.Retire: &r.Retired}
	for _, operation := range operations {
		*lists[operation.Kind] = append(*lists[operation.Kind], operation.Path)
	}
}

func addHistory(r *model.MergeResult, plan merge.Plan) {
	r.HistoryCount++
	r.Conflicts = append(r.Conflicts, slicemap.Convert(plan.Conflicts, func(conflict merge.Conflict) model.MergeConflict { return model.MergeConflict(conflict) })...)
	r.OtherChanges = append(r.OtherChanges, plan.OtherChanges...)
}

// historyMerge is the state of one call of [Publisher.MergeAbandonedHistories].
type historyMerge struct {
	*publication
	options model.MergeOptions
	choices merge.Choices
	sources lostSources
	result  model.MergeResult
}

// MergeAbandonedHistories implements client.Publisher.MergeAbandonedHistories.
func (p *Publisher) MergeAbandonedHistories(ctx context.Context, options model.MergeOptions) (model.MergeResult, error) {
	m := &historyMerge{publication: &publication{Publisher: p}, options: options, sources: lostSources{publisher: p, findLocalCopy: options.FindLocalCopy}}
	var overwriteErr, keepErr error
	m.choices.Overwrite, overwriteErr = parseDirectories(options.Overwrite)
	m.choices.Keep, keepErr = parseDirectories(options.Keep)
	err := cmp.Or(overwriteErr, keepErr)
	if err == nil {
		_, err = p.findEpoch(ctx, 0)
	}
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
		err = WaitUntilVisible(ctx, p.client, p.client.Epoch().Number)
	}
	return m.result, err
}

func parseDirectories(arguments []string) (paths []string, _ error) {
	for _, argument := range arguments {
		path, err := listing.ParseDirectory(argument)
		if err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// fetchPlan returns a plan that rests on every epoch that the client has verified.
func (m *historyMerge) fetchPlan(ctx context.Context) (merge.Plan, error) {
	minEpoch := m.client.Epoch().Number
	return session.RetryUnavailable(ctx, m.Timeout, func(ctx context.Context) (plan merge.Plan, _ error) {
		if err := m.options.FetchPlan(ctx, m.choices, &plan); err != nil || plan.Epoch >= minEpoch {
			return plan, err
		}
		return plan, fmt.Errorf("%w: the server has epoch=%d, expected at least %d", model.ErrUnavailable, plan.Epoch, minEpoch)
	})
}

func (m *historyMerge) runStep(ctx context.Context) (isDone bool, _ error) {
	plan, err := m.fetchPlan(ctx)
	if err != nil || plan.Directory == "" {
		return true, err
	}
	// Nothing changes before every change is decided and every file is found: a history that is merged in part
	// must not count as merged, and an older holder's merge would then undo that part.
	m.result.Undecided = slicemap.Convert(plan.Undecided, newUndecidedChange)
	if len(plan.Undecided) > 0 && !m.options.DryRun {
		return false, fmt.Errorf("%w: %d lost changes would end a version that a later publish may have confirmed, such as %q; "+
			"repeat them with --overwrite PATH, or decline them with --keep PATH", model.ErrConflict, len(plan.Undecided), plan.Undecided[0].Path)
	}
	missing, err := m.sources.locateObjects(ctx, plan.Additions)
	m.result.Missing = append(m.result.Missing, missing...)
	if err != nil {
		return false, err
	}
	if len(missing) > 0 && !m.options.SkipMissing {
		return false, fmt.Errorf("%w: no reachable server stores %d lost files, such as %q; start their holders, or give them up with --skip-missing",
			model.ErrUnavailable, len(missing), missing[0])
	}
	plan.Additions = slices.DeleteFunc(plan.Additions, func(operation changeset.Operation) bool { return !m.sources.isFound(operation.Object) })
	switch {
	case m.options.DryRun:
		addOperations(&m.result, slices.Concat(plan.Removals, plan.Additions))
		addHistory(&m.result, plan)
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
	addHistory(&m.result, plan)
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
			save.items = slicemap.Convert(batch, func(operation changeset.Operation) upload.Item { return m.sources.newItem(ctx, operation) })
			save.body.MergedHashes = changeset.SortHashes(changeset.ListMergeMarks(batch))
		}
		if err := m.saveItems(ctx, save); err != nil {
			return err
		}
		addOperations(&m.result, batch)
	}
	return nil
}
