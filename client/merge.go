package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// MergeOptions configures [Publisher.MergeAbandonedHistories].
type MergeOptions struct {
	// FetchPlan sends choices as JSON to the server's admin listener, and decodes into plan its next step.
	FetchPlan func(ctx context.Context, choices, plan any) error
	// Overwrite lists the files and directories in which the lost replacements, deletions and retirements are repeated,
	// and Keep those in which the archive's versions stay. "/" is the root, and the longest match applies.
	Overwrite, Keep []string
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
	// Undecided lists the lost changes that would end a version at a path that neither Overwrite nor Keep matches.
	Undecided []UndecidedChange `json:"undecided"`
	// Missing lists the files that no reachable server stores.
	Missing   []string        `json:"missing"`
	Conflicts []MergeConflict `json:"conflicts"`
	// OtherChanges describes what only its signers can repeat: changes of members and settings, purges and tags.
	OtherChanges []string `json:"other_changes"`
}

// UndecidedChange is a lost change of a version that a later publication may have confirmed as unchanged.
type UndecidedChange struct {
	Path string `json:"path"`
	// Change is "replaced", "deleted" or "retired".
	Change string `json:"change"`
}

func newUndecidedChange(operation changeset.Operation) UndecidedChange {
	return UndecidedChange{operation.Path, map[changeset.Kind]string{changeset.Replace: "replaced", changeset.Delete: "deleted", changeset.Retire: "retired"}[operation.Kind]}
}

// MergeConflict is a path that both histories have changed, or that [MergeOptions.Keep] matches. The archive keeps its own state.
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
	choices merge.Choices
	sources lostSources
	result  MergeResult
}

// MergeAbandonedHistories repeats the changes of files that one server has confirmed and a recovery has lost, and then
// records those histories as merged, which lets every server release them. The key must have no prefixes. If a change is undecided,
// the error is [ErrConflict]. If a file is missing, it is [ErrUnavailable]. Nothing of that history is then merged. Calling it again is harmless, and resumes.
func (p *Publisher) MergeAbandonedHistories(ctx context.Context, options MergeOptions) (MergeResult, error) {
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
		err = p.client.waitUntilVisible(ctx, p.client.Epoch().Number)
	}
	return m.result, err
}

func parseDirectories(arguments []string) (paths []string, _ error) {
	for _, argument := range arguments {
		path, err := parseDirectory(argument)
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
	return retryUnavailable(ctx, m.Timeout, func(ctx context.Context) (plan merge.Plan, _ error) {
		if err := m.options.FetchPlan(ctx, m.choices, &plan); err != nil || plan.Epoch >= minEpoch {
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
	// Nothing changes before every change is decided and every file is found: a history that is merged in part
	// must not count as merged, and an older holder's merge would then undo that part.
	m.result.Undecided = convertSlice(plan.Undecided, newUndecidedChange)
	if len(plan.Undecided) > 0 && !m.options.DryRun {
		return false, fmt.Errorf("%w: %d lost changes would end a version that a later publish may have confirmed, such as %q; "+
			"repeat them with --overwrite PATH, or decline them with --keep PATH", ErrConflict, len(plan.Undecided), plan.Undecided[0].Path)
	}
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
