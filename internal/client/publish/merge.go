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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// mergeStageName is the same for every merge of a key, so that a repeated one resumes.
const mergeStageName = "recover merge"

func addOperations(r *model.MergeResult, operations []changeset.Operation) {
	lists := map[changeset.Kind]*[]string{changeset.Add: &r.Saved, changeset.Replace: &r.Saved, changeset.Delete: &r.Deleted, changeset.Retire: &r.Retired}
	for _, operation := range operations {
		*lists[operation.Kind] = append(*lists[operation.Kind], operation.Path)
	}
}

// describePlan sets every field of r but those that list operations and missing files.
func describePlan(r *model.MergeResult, plan merge.Plan) {
	r.HistoryCount, r.LastEpochs, r.Unreadable, r.LeftRetired, r.OtherChanges = len(plan.LastEpochs), plan.LastEpochs, plan.Unreadable, plan.LeftRetired, plan.OtherChanges
	r.Conflicts = slicemap.Convert(plan.Conflicts, func(conflict merge.Conflict) model.MergeConflict { return model.MergeConflict(conflict) })
	r.Undecided = slicemap.Convert(plan.Undecided, func(change merge.Undecided) model.UndecidedChange { return model.UndecidedChange(change) })
}

// historyMerge is the state of one call of [Publisher.MergeAbandonedHistories].
type historyMerge struct {
	*publication
	options model.MergeOptions
	choices merge.Choices
	sources lostSources
	owner   changeset.StageOwner
	result  model.MergeResult
}

// MergeAbandonedHistories implements client.Publisher.MergeAbandonedHistories.
func (p *Publisher) MergeAbandonedHistories(ctx context.Context, options model.MergeOptions) (model.MergeResult, error) {
	m := &historyMerge{publication: &publication{Publisher: p}, options: options}
	m.sources = lostSources{publication: m.publication, findLocalCopy: options.FindLocalCopy, openers: map[content.Object]lostObjectOpener{}}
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
	if err == nil {
		m.owner = newStageOwner(p.client)
		err = retryOutdatedPlan(p.Timeout, func() error { return m.runPlan(ctx) })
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

// runPlan changes nothing before every change is decided and every file is found.
func (m *historyMerge) runPlan(ctx context.Context) error {
	plan, err := m.fetchPlan(ctx)
	if err != nil || len(plan.LastEpochs) == 0 {
		return err
	}
	describePlan(&m.result, plan)
	if err := m.checkLaterHistories(ctx, plan); err != nil {
		return err
	}
	if len(plan.Undecided) > 0 && !m.options.DryRun {
		return fmt.Errorf("%w: %d lost changes could undo what a later command has confirmed, such as %q; "+
			"repeat them with --overwrite PATH, or decline them with --keep PATH", model.ErrConflict, len(plan.Undecided), plan.Undecided[0].Path)
	}
	m.planEpoch, m.publication.options.AllowPurged = plan.Epoch, plan.SavesPurged
	missing, err := m.sources.locateObjects(ctx, plan.Operations)
	if len(missing) > 0 {
		var reports []*serverReport
		if reports, err = m.fetchServerReports(ctx); err == nil {
			err = checkOfflineDisks(reports, missing[0])
		}
	}
	if err != nil {
		return err
	}
	if m.result.Missing = missing; len(missing) > 0 && !m.options.SkipMissing {
		return fmt.Errorf("%w: no server of the archive has an intact copy of %d lost files, such as %q; admit or restore their holders, or give them up with --skip-missing",
			model.ErrUnavailable, len(missing), missing[0])
	}
	fetched := plan.FilePlan
	if plan.FilePlan = plan.OmitObjects(m.sources.isMissing); m.options.DryRun {
		addOperations(&m.result, plan.Operations)
		addOperations(&m.result, plan.LaterRetirements)
		return nil
	}
	return m.certifyPlan(ctx, plan, fetched)
}

// certifyPlan certifies each step of plan. fetched is that of [historyMerge.certifyStep].
func (m *historyMerge) certifyPlan(ctx context.Context, plan merge.Plan, fetched merge.FilePlan) error {
	for step, getRest, exists := plan.SplitFirstStep(); exists; {
		epoch, err := m.certifyStep(ctx, step, fetched)
		if err != nil {
			return err
		}
		addOperations(&m.result, step.Operations)
		fetched = merge.FilePlan{}
		step, getRest, exists = getRest(epoch).SplitFirstStep()
	}
	return nil
}

// certifyStep returns the epoch of step. Its operations pass through a stage, whose objects are stored like saved ones,
// so a failure changes no path. fetched is the plan that step begins, or zero.
func (m *historyMerge) certifyStep(ctx context.Context, step merge.Step, fetched merge.FilePlan) (epoch uint64, err error) {
	stage := openStageWriter(ctx, m.Publisher, mergeStageName, m.owner)
	defer stage.close()
	body := changeset.Publication{MergedHashes: step.Hashes}
	if err = m.stageOperations(ctx, stage, step.Operations); err == nil && len(fetched.Operations) > 0 {
		body.Precondition, err = m.confirmPlan(ctx, fetched)
	}
	if err != nil {
		return 0, err
	}
	final, err := stage.commit(ctx, body)
	if err != nil {
		return 0, err
	}
	return final.certifiedEpoch.Load(), nil
}

// stageOperations uploads and certifies those of operations that stage lacks.
func (m *historyMerge) stageOperations(ctx context.Context, stage *stageWriter, operations []changeset.Operation) error {
	var saves, removals []changeset.Operation
	for _, operation := range operations {
		switch isStaged, err := stage.mergeOperation(operation); {
		case err != nil:
			return err
		case isStaged:
		case operation.Kind.HasObject():
			saves = append(saves, operation)
		default:
			removals = append(removals, operation)
		}
	}
	measure := func(operation changeset.Operation) (int, int64) {
		return maxOperationBytes + len(operation.Path) + len(operation.Reason), operation.Object.Size
	}
	return runBatches(ctx, m.Timeout/4, func(ctx context.Context, window *batchWindow) error {
		return startBatches(ctx, window, append(saves, removals...), measure, func(batch []changeset.Operation, gate submissionGate) error {
			save := &batchSave{
				draft:             draft{body: changeset.Publication{Operations: batch, Stage: stage.newBatchChange()}},
				prepareSubmission: gate, substitution: &upload.Substitution{Delay: computeSubstitutionDelay(m.Timeout)},
			}
			for _, operation := range batch {
				if operation.Kind.HasObject() {
					save.items = append(save.items, m.sources.newItem(ctx, operation))
				}
			}
			return m.saveItems(ctx, save)
		})
	})
}

// confirmPlan follows the uploads, which may take hours. It returns errPlanOutdated if the archive has changed in a way that concerns fetched,
// and otherwise the precondition that its unchanged directories stay so until the commit.
func (m *historyMerge) confirmPlan(ctx context.Context, fetched merge.FilePlan) (*changeset.Precondition, error) {
	plan, err := m.fetchPlan(ctx)
	if err != nil {
		return nil, err
	}
	if len(plan.Undecided) > 0 || plan.CommitNumber != fetched.CommitNumber || !slices.Equal(plan.Operations, fetched.Operations) || !slices.Equal(plan.LaterRetirements, fetched.LaterRetirements) {
		return nil, errPlanOutdated
	}
	ranges := slicemap.Convert(plan.UnchangedDirectories, manifest.NewDirectoryRange)
	if len(ranges) == 0 {
		return nil, nil
	}
	slices.SortFunc(ranges, func(a, b manifest.PathRange) int { return cmp.Compare(a.Start, b.Start) })
	if len(ranges) > changeset.MaxPreconditionRangeCount || len(signing.Encode(ranges)) > manifest.MaxRowValueBytes/2 {
		ranges = []manifest.PathRange{{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}}
	}
	return &changeset.Precondition{Epoch: plan.Epoch, Ranges: ranges}, nil
}
