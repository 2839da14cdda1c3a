package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// partLimits bound the files that are planned together. Their content is hashed in parallel.
var partLimits = batchLimits{changeset.MaxOperationCount, maxChangeOperationBytes, 16 << 30}

// plannedFile is a source file or an extra path, with the state of its path. Its hashes are zero until it is described.
type plannedFile struct {
	*model.PublishedFile
	// source is nil for an extra path.
	source *model.SourceFile
	prior  changeset.Version
	// currentID is the content of the live version, if there is one.
	currentID identity.Hash
	// retiredPrior is the path's last version, if that is retired.
	retiredPrior *manifest.Entry
	// isPending is set if the plan has an operation for the path.
	isPending bool
	// isBlocked is set for an addition that needs the deletion of a file above or under it.
	isBlocked bool
}

func newPlannedFile(source *model.SourceFile) *plannedFile {
	file := &plannedFile{PublishedFile: &model.PublishedFile{Path: source.Path, Size: source.Size}, source: source}
	if source.BLAKE3 != (identity.Hash{}) && source.SHA256 != (identity.Hash{}) {
		file.BLAKE3, file.SHA256 = source.BLAKE3, source.SHA256
	}
	return file
}

func (f *plannedFile) newItem() upload.Item {
	return upload.Item{Name: f.Path, Object: getPublishedObject(*f.PublishedFile), Open: f.source.Open, Condition: changeset.Condition{Path: f.Path, Prior: f.prior}}
}

func selectFiles(files []*plannedFile, isSelected func(*plannedFile) bool) []*plannedFile {
	return slices.DeleteFunc(slices.Clone(files), func(file *plannedFile) bool { return !isSelected(file) })
}

// publication is one call that changes files.
type publication struct {
	*Publisher
	options model.PublishOptions
	sources sourceSet
	// members is the membership of planEpoch or of a later epoch.
	members *membership.Membership
	// planEpoch is the epoch with which the current plan compares the source.
	planEpoch uint64
	// startEpoch is the last epoch whose changes the call may undo. Any later one that it would is an [model.ErrConflict].
	startEpoch uint64
	// summary describes the current plan.
	summary *planSummary
	// hasSavedAdditions is set once an incremental call has begun to certify additions by themselves.
	hasSavedAdditions bool
	// speculation is nil unless the plan rests on the answer of one server.
	speculation *speculation
	restored    restoredSet
	room        roomEstimate
	progress    progressCounter
	// receiptRejectionEpoch is the newest epoch when receipts were last rejected, as a purge after planEpoch causes.
	receiptRejectionEpoch atomic.Uint64
}

// partVisitor receives the files of a plan in byte order of their paths, a part at a time, and then an empty part. It may start batches in window.
type partVisitor func(ctx context.Context, window *batchWindow, part []*plannedFile) error

// plan decides each file's action in the newest verified epoch, and waits for the batches of visit, which may be nil.
// Its memory does not depend on the number of files. It hashes only the files whose path exists.
func (p *publication) plan(ctx context.Context, visit partVisitor) (err error) {
	var directories []string
	if p.options.Directory != "" {
		directories = []string{getDirectory(p.options)}
	}
	if p.members, err = p.fetchAuthorizedMembership(ctx, directories...); err != nil {
		return err
	}
	p.planEpoch, p.summary = p.client.Epoch().Number, newPlanSummary(p.options, p.sources)
	p.progress.restartPlan()
	err = runBatches(ctx, p.Timeout/4, func(ctx context.Context, window *batchWindow) error {
		parts := newBatcher(partLimits, measureFile, func(part []*plannedFile) error {
			if err := planPart(ctx, p, part); err != nil {
				return err
			}
			if p.summary.addPart(part); visit == nil {
				return nil
			}
			return visit(ctx, window, part)
		})
		if err := mergeExtraFiles(ctx, p, parts.addItem); err != nil {
			return err
		}
		if err := parts.flush(); err != nil || visit == nil {
			return err
		}
		return visit(ctx, window, nil)
	})
	return cmp.Or(err, p.summary.checkExtraPaths())
}

// planFromStart plans as if the call began in the newest verified epoch.
func (p *publication) planFromStart(ctx context.Context, visit partVisitor) error {
	p.startEpoch = manifest.NewestEpoch
	err := p.plan(ctx, visit)
	p.startEpoch = p.planEpoch
	return err
}

// planPart decides the action of each file of part.
func planPart(ctx context.Context, p *publication, part []*plannedFile) error {
	publisher, _, _ := p.members.FindPublisher(p.key.Public())
	for _, file := range part {
		if err := publisher.CheckPath(file.Path); err != nil {
			return err
		}
	}
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(maxBatchWindow)
	for files := range slices.Chunk(selectFiles(part, func(file *plannedFile) bool { return file.source != nil }), protocol.MaxQueryPathCount) {
		lookups.Go(func() error { return lookupPriors(lookupContext, p, files) })
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	if err := describeFiles(ctx, selectFiles(part, func(file *plannedFile) bool { return file.prior.IsLive() || file.retiredPrior != nil })); err != nil {
		return err
	}
	for _, file := range part {
		if err := decideAction(p, file); err != nil {
			return err
		}
	}
	return nil
}

func decideAction(p *publication, file *plannedFile) error {
	file.isPending = file.source == nil || !file.prior.IsLive() || file.BLAKE3 != file.currentID
	switch changedEpoch := max(file.prior.AddedEpoch, file.prior.EndedEpoch); {
	case !file.isPending && p.hasSavedAdditions && changedEpoch > p.startEpoch:
		file.Action = model.ActionAdd
	case !file.isPending:
		file.Action = model.ActionUnchanged
	case changedEpoch > p.startEpoch:
		return newChangedPathError(file.Path, changedEpoch)
	case file.source == nil:
		file.Action = model.ActionDelete
	case !file.prior.IsLive():
		file.Action = model.ActionAdd
		return p.checkPriorNotRetired(file)
	case p.options.Replace:
		file.Action = model.ActionReplace
	default:
		return fmt.Errorf("%w: path %q exists with other content, blake3:%s; pass --replace to replace it", model.ErrConflict, file.Path, file.currentID)
	}
	return nil
}

func newChangedPathError(path string, epoch uint64) error {
	return fmt.Errorf("%w: another publisher changed path %q in epoch %d; if that was your own earlier command that timed out, repeat this one", model.ErrConflict, path, epoch)
}

// lookupPriors finds the state of the paths of files in the plan's epoch, and the files above and under them.
func lookupPriors(ctx context.Context, p *publication, files []*plannedFile) error {
	if p.planEpoch == 0 {
		return nil // The manifest is empty, and a lookup cannot name this epoch.
	}
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	proof, err := p.lookupPlannedPaths(ctx, append(paths, listDirectories(paths)...))
	if err != nil {
		return err
	}
	isLiveFile := map[string]bool{}
	for _, entry := range proof.Entries[len(files):] {
		if entry.AddedEpoch != 0 && entry.IsLiveAt(p.planEpoch) {
			if isLiveFile[entry.Path] = true; !mayBeExtra(p.options, entry.Path) {
				return newKindConflictError(entry.Path)
			}
		}
	}
	tree := manifest.Tree{Root: proof.Header.ManifestRoot, Source: proof.Pages}
	for index, file := range files {
		entry := proof.Entries[index].RevertToEpoch(p.planEpoch)
		if file.prior, file.currentID = changeset.VersionOf(entry), entry.Object.ID; file.prior.IsLive() {
			continue
		}
		if entry.IsRetired() {
			file.retiredPrior = new(entry)
		}
		pathUnder, err := findPathUnder(ctx, p, tree, file.Path)
		if err != nil {
			return err
		}
		if pathUnder != "" && !isInDirectory(p.options, pathUnder) { // mergeExtraFiles judges the others.
			return newKindConflictError(file.Path)
		}
		file.isBlocked = pathUnder != "" || (len(isLiveFile) > 0 && slices.ContainsFunc(listDirectories(paths[index:index+1]), func(directory string) bool { return isLiveFile[directory] }))
	}
	return nil
}

// findPathUnder returns a file under path in the plan's epoch, or "". If proven lacks a page for
// that, only an incremental call needs the answer: the voters check every other.
func findPathUnder(ctx context.Context, p *publication, proven manifest.Tree, path string) (found string, _ error) {
	visit := func(entry manifest.Entry) bool { found = entry.Path; return false }
	err := proven.ScanLive(path+"/", manifest.Key{}, p.planEpoch, visit)
	if !errors.Is(err, manifest.ErrMissingPage) {
		return found, err
	}
	if err = nil; p.options.Incremental && p.options.Delete {
		err = p.scanPlannedFiles(ctx, path+"/", visit)
	}
	return found, err
}
