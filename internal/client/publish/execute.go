package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// execute certifies the plan, and returns the publication that completed it. That one has the
// precondition, and so fences every path of the call. No earlier one changes the manifest, unless the call is incremental.
func (p *publication) execute(ctx context.Context) (final *draft, _ error) {
	isPlanned, owner := false, newStageOwner(p.client)
	err := retryOutdatedPlan(p.Timeout, func() (err error) {
		if isPlanned && !p.summary.isLarge { // Otherwise the calls below plan again.
			err = p.planAgain(ctx)
		}
		if isPlanned = true; err == nil && p.summary.isLarge && p.options.Incremental {
			err = saveAdditions(ctx, p)
		}
		switch {
		case err != nil:
		case p.summary.isLarge:
			final, err = stagePlan(ctx, p, owner)
		default:
			final, err = p.saveBatch(ctx, p.summary.pending, p.buildFinalBody(p.summary.used.encodedBytes), p.options.CheckSource)
		}
		return err
	})
	return final, err
}

// planAgain follows errPlanOutdated.
func (p *publication) planAgain(ctx context.Context) error {
	if attempt := p.speculation; attempt != nil {
		startEpoch, err := attempt.findStartEpoch()
		if err != nil {
			return err
		}
		p.speculation, p.startEpoch = nil, max(p.startEpoch, startEpoch)
	}
	// A plan without operations has only the task of ordering the call after the changes that were pending.
	if len(p.summary.pending) == 0 && !p.hasSavedAdditions {
		return p.planFromStart(ctx, p.reportUnchanged)
	}
	return p.plan(ctx, p.reportUnchanged)
}

// reportUnchanged is a [partVisitor].
func (p *publication) reportUnchanged(_ context.Context, _ *batchWindow, part []*plannedFile) error {
	p.progress.addFiles(selectFiles(part, func(file *plannedFile) bool { return !file.isPending }))
	return nil
}

// buildFinalBody returns the publication that completes the plan, without its operations, which have operationBytes.
func (p *publication) buildFinalBody(operationBytes int) changeset.Publication {
	publisher, _, _ := p.members.FindPublisher(p.key.Public())
	precondition := p.summary.scope.buildPrecondition(publisher, p.planEpoch, max(minFilterBytes, maxChangeOperationBytes-operationBytes))
	if precondition != nil {
		precondition.CountsRetirements = p.options.RevertsVersions
	}
	return changeset.Publication{Precondition: precondition}
}

// saveAdditions certifies each batch of new paths by itself, and plans the remainder.
func saveAdditions(ctx context.Context, p *publication) error {
	p.hasSavedAdditions = true
	err := p.plan(ctx, func(ctx context.Context, window *batchWindow, part []*plannedFile) error {
		_ = p.reportUnchanged(ctx, window, part) // It returns no error.
		additions := selectFiles(part, func(file *plannedFile) bool {
			return file.isPending && file.Action == model.ActionAdd && !file.isBlocked
		})
		return startBatches(ctx, window, additions, measureFile, func(batch []*plannedFile, gate submissionGate) error {
			_, err := p.saveBatch(ctx, batch, changeset.Publication{}, gate)
			return err
		})
	})
	if err != nil {
		return err
	}
	return p.plan(ctx, p.reportUnchanged)
}

// selectStageName returns the name of the key's stage that has most of the first paths that the plan saves, or else one that
// a repetition of the call has too. So a changed source resumes, and calls that change different paths run in parallel.
func selectStageName(ctx context.Context, p *publication) (string, error) {
	first := p.summary.firstSavedPaths
	for stage, err := range listing.ScanRows(ctx, p.client, changeset.FormatStagePrefix(p.key.Public()), p.Timeout, changeset.ParseStage) {
		if err != nil {
			return "", err
		}
		sharedCount, readCount := 0, 0
		for operation, err := range listing.ScanRows(ctx, p.client, stage.ID.FormatOperationPrefix(), p.Timeout, changeset.ParseStagedOperation) {
			if err != nil {
				return "", err
			}
			if readCount++; len(first) == 0 || operation.Path > first[len(first)-1] || readCount == protocol.MaxListCount {
				break
			}
			if operation.Kind.HasObject() && slices.Contains(first, operation.Path) {
				sharedCount++
			}
		}
		if 2*sharedCount > len(first) {
			return stage.ID.Name, nil
		}
	}
	switch name := "publish " + getDirectory(p.options) + "/"; {
	case p.options.Directory == "": // Unlike the paths to save, those of the source do not depend on other commands.
		return appendDigest("publish from "+p.sources.first[0].Path, p.sources.pathDigest), nil
	case len(p.options.ExcludedPatterns) > 0: // Two updates of one directory may exclude each other's paths.
		return appendDigest(name, p.options.ExcludedPatterns), nil
	default:
		return name, nil
	}
}

func appendDigest(name string, value any) string {
	return fmt.Sprintf("%s #%.8s", name, signing.HashValue("stage-name/1", value))
}

// stagePlan plans again, makes the call's stage hold exactly the operations of that plan, and commits it.
func stagePlan(ctx context.Context, p *publication, owner changeset.StageOwner) (*draft, error) {
	name, err := selectStageName(ctx, p)
	if err != nil {
		return nil, err
	}
	stage := openStageWriter(ctx, p.Publisher, name, owner)
	defer stage.close()
	stage.revise = p.revisePrecondition
	body := changeset.Publication{Stage: stage.newBatchChange()}
	// A plan with few changes among many files has few in each part, so a batch spans parts.
	var startBatch func([]*plannedFile) error
	batches := newBatcher(streamingLimits, measureFile, func(batch []*plannedFile) error { return startBatch(batch) })
	err = p.plan(ctx, func(ctx context.Context, window *batchWindow, part []*plannedFile) error {
		startBatch = func(batch []*plannedFile) error {
			return window.startBatch(ctx, func(gate submissionGate) error {
				_, err := p.saveBatch(ctx, batch, body, gate)
				return err
			})
		}
		_ = p.reportUnchanged(ctx, window, part) // It returns no error.
		pending := selectFiles(part, func(file *plannedFile) bool { return file.isPending })
		if err := describeFiles(ctx, pending); err != nil {
			return err
		}
		var resumed []*plannedFile
		for _, file := range pending {
			isStaged, err := stage.mergeOperation(file.newOperation())
			if err == nil && !isStaged {
				err = batches.addItem(file)
			} else if file.source != nil {
				resumed = append(resumed, file)
			}
			if err != nil {
				return err
			}
		}
		if len(part) == 0 {
			return batches.flush()
		}
		if err := p.checkContentsNotRetired(ctx, resumed); err != nil { // No batch of this call checks them.
			return err
		}
		return restoreFiles(ctx, p, window, resumed)
	})
	if err == nil {
		err = cmp.Or(p.checkSources(ctx), runCheck(ctx, p.options.CheckSource))
	}
	if errors.Is(err, model.ErrConflict) || errors.Is(err, errPlanOutdated) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w; no reader sees the staged files, and repeating the command resumes", err)
	}
	return stage.commit(ctx, p.buildFinalBody(0))
}
