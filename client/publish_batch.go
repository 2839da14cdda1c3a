package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	// replacementReason is the reason of a version that a replacement retires in format 1.
	replacementReason = "replaced by a newer version"
	// maxModifiedYear is the last year that RFC 3339, and so JSON output, can represent.
	maxModifiedYear = 9999
	// maxSubstitutionDelay covers the start of a server, and the spread of its address.
	maxSubstitutionDelay = 5 * time.Second
	// minRefreshInterval lets the transfers of a batch share a refresh of the epoch.
	minRefreshInterval = 100 * time.Millisecond
)

// batchUpload is the state of one batch's upload. receipts is nil unless it preceded the certification.
type batchUpload struct {
	substitution *upload.Substitution
	receipts     []changeset.AttachedReceipt
	// stamp is that of the last receipts that were collected.
	stamp *receiptStamp
}

func (p *publication) newBatchUpload() batchUpload {
	return batchUpload{substitution: &upload.Substitution{Delay: min(maxSubstitutionDelay, p.Timeout/4)}, stamp: &receiptStamp{}}
}

// uploadBatch hashes and uploads files, which are no deletions, for a later [publication.completeBatch].
func (p *publication) uploadBatch(ctx context.Context, files []*plannedFile) (batchUpload, error) {
	state := p.newBatchUpload()
	if err := describeFiles(ctx, files); err != nil {
		return state, err
	}
	items := listItems(files)
	err := p.replicateItems(ctx, items, p.Timeout, func(batch upload.Batch, ctx context.Context) error {
		batch.Substitution = state.substitution
		return batch.Run(ctx, func(receipts []changeset.AttachedReceipt) error {
			state.receipts, *state.stamp = receipts, p.newReceiptStamp()
			return checkSourceSizes(ctx, items)
		})
	})
	return state, explainUploadFailure(ctx, items, err)
}

// explainUploadFailure turns a lack of receipts into [ErrUnavailable], unless a source has changed.
func explainUploadFailure(ctx context.Context, items []upload.Item, err error) error {
	if errors.Is(err, upload.ErrRejected) {
		if err := checkSourcesUnchanged(ctx, items); err != nil {
			return err
		}
	}
	if errors.Is(err, upload.ErrTooFewReceipts) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}

// saveBatch hashes, uploads and certifies files. Their deletions come last, and have no item.
func (p *publication) saveBatch(ctx context.Context, files []*plannedFile) error {
	if err := describeFiles(ctx, files); err != nil {
		return err
	}
	return p.completeBatch(ctx, files, p.newBatchUpload())
}

// completeBatch certifies hashed files, and uploads them unless state has valid receipts.
func (p *publication) completeBatch(ctx context.Context, files []*plannedFile, state batchUpload) error {
	operations, items := make([]changeset.Operation, len(files)), make([]upload.Item, 0, len(files))
	for index, file := range files {
		operations[index] = p.newOperation(file)
		if file.Action != ActionDelete {
			items = append(items, file.newItem())
		}
	}
	substitution := state.substitution
	if err := p.saveItems(ctx, operations, items, state); err != nil {
		return err
	}
	if len(items) > 0 && state.stamp.needsRecheck(p.newReceiptStamp()) {
		if err := p.recheckItems(ctx, items, substitution); err != nil {
			return err
		}
	}
	if substituted := substitution.ListItems(); len(substituted) > 0 {
		// The ranked holders may have been down only while the mesh had no quorum, and readers and
		// repairers ask them first. A failure leaves the items saved on the substitutes.
		_ = p.replicateItems(ctx, substituted, substitution.Delay, upload.Batch.Replicate)
	}
	return nil
}

func (p *publication) newOperation(file *plannedFile) changeset.Operation {
	if file.Action == ActionDelete {
		return changeset.Operation{Kind: changeset.Delete, Path: file.Path, Prior: file.prior}
	}
	operation := changeset.Operation{Kind: changeset.Add, Path: file.Path, Prior: file.prior, Object: file.object()}
	if modified := file.source.ModifiedTime.UTC(); modified.After(time.Time{}) && modified.Year() <= maxModifiedYear {
		operation.ModifiedUnix = modified.Unix()
	}
	if file.Action == ActionReplace {
		operation.Kind = changeset.Replace
		if !p.members.HasFormat(2) {
			operation.Reason = replacementReason
		}
	}
	return operation
}

// replicateItems offers saved items to their ranked holders again, and retries for timeout.
func (p *publication) replicateItems(ctx context.Context, items []upload.Item, timeout time.Duration, replicate func(upload.Batch, context.Context) error) error {
	deadline := time.Now().Add(timeout)
	for retryCount := 0; ; retryCount++ {
		delay := backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)
		p.expireDirectory()
		batch, err := p.prepareUpload(ctx, items)
		if err == nil {
			err = replicate(batch, ctx)
		}
		if !errors.Is(err, upload.ErrTooFewReceipts) || time.Until(deadline) < delay || wakeup.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// saveItems certifies operations, of which the first have the objects of items.
// It uploads again with a new directory, which costs little for objects that the holders
// kept, when receipts are too few or have expired, or the precondition has failed.
func (p *publication) saveItems(ctx context.Context, operations []changeset.Operation, items []upload.Item, state batchUpload) error {
	var deadline, contentionDeadline time.Time
	var reserved reservation
	defer reserved.releasePaths()
	for retryCount := 0; ; retryCount++ {
		delay := backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, retryCount)
		err := p.uploadAndCertify(ctx, operations, items, state)
		state.receipts = nil
		rejection, isRejected := errors.AsType[*changeset.Rejection](err)
		if !errors.Is(err, upload.ErrTooFewReceipts) && !errors.Is(err, errPartlyApplied) && !isRetryableRejection(err) {
			return err
		}
		if isRejected && rejection.Code == changeset.CodeReceipts {
			p.receiptRejectionEpoch.Store(p.client.Epoch().Number)
		}
		if isPreconditionRejection(err) {
			delay = firstRetryDelay // The mesh is saving, and a longer wait ends no contention.
			if err := reserved.reservePaths(ctx, p, operations[0]); err != nil {
				return err
			}
		}
		if errors.Is(err, upload.ErrRejected) {
			if err := checkSourcesUnchanged(ctx, items); err != nil {
				return err
			}
		}
		if deadline.IsZero() {
			deadline, contentionDeadline = time.Now().Add(p.Timeout), time.Now().Add(p.computeContentionTimeout())
		}
		// Among updates with reservations each round saves one, so such a refusal is progress.
		if isPreconditionRejection(err) && p.isContended.Load() && time.Now().Before(contentionDeadline) {
			deadline = time.Now().Add(p.Timeout)
		}
		if time.Until(deadline) < delay {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if err := wakeup.Sleep(ctx, delay); err != nil {
			return err
		}
		p.expireDirectory()
		// An upload needs no confirmed epoch, so it goes on while most voters are down.
		if _, err := retryUnavailable(ctx, p.Timeout, p.client.FindNewestEpoch); err != nil {
			return err
		}
		if p.speculation != nil && !p.speculation.isPlanConfirmed.Load() {
			continue
		}
		states, err := p.findOperationStates(ctx, operations)
		if err != nil {
			return err
		}
		p.recordPartialEffect(operations, states)
		operations, items = selectPending(operations, states), selectPending(items, states)
		if len(operations) == 0 {
			return nil
		}
	}
}

func (p *publication) prepareUpload(ctx context.Context, items []upload.Item) (upload.Batch, error) {
	members, err := p.fetchAuthorizedMembership(ctx)
	if err != nil {
		return upload.Batch{}, err
	}
	directory, err := retryUnavailable(ctx, p.Timeout, p.getDirectory)
	return p.newBatch(members, directory, items), err
}

func (p *publication) newBatch(members *membership.Membership, directory map[ServerID]download.Mirror, items []upload.Item) upload.Batch {
	c := p.client
	return upload.Batch{
		ArchiveID: c.archiveID, Key: p.key, Policy: members.ResolvePolicy(c.genesis.Policy), Members: members,
		LastValidEpoch: p.computeReceiptEpoch(), RefreshLastValidEpoch: p.refreshReceiptEpoch,
		AllowsPurged: p.options.AllowPurged, CheckPurged: p.checkPurged,
		Mirrors: directory, Items: items, HTTPClient: c.httpClient, ReadSpan: p.spotCheckSpan, PrepareRead: c.downloader.Preconnect,
		Link: &p.uplink, FetchProgress: upload.FetchProgress,
	}
}

func (p *publication) uploadAndCertify(ctx context.Context, operations []changeset.Operation, items []upload.Item, state batchUpload) error {
	if len(items) == 0 || state.receipts != nil {
		return p.certifyOperations(ctx, operations, state.receipts)
	}
	certify := func(receipts []changeset.AttachedReceipt) error {
		*state.stamp = p.newReceiptStamp()
		if err := checkSourceSizes(ctx, items); err != nil {
			return err
		}
		return p.certifyOperations(ctx, operations, receipts)
	}
	if err := p.uploadSpeculatively(ctx, items, certify); !errors.Is(err, errSpeculationFailed) {
		return err
	}
	batch, err := p.prepareUpload(ctx, items)
	if err != nil {
		return err
	}
	batch.Substitution = state.substitution
	return batch.Run(ctx, certify)
}

// spotCheckSpan reads a span back from a holder. Content that the manifest proves retired is not
// served until it is live again, and an operator may block content that the archive has. Only these refusals pass.
func (p *Publisher) spotCheckSpan(ctx context.Context, mirror download.Mirror, object content.Object, span content.Span) error {
	err := p.client.downloader.SpotCheck(ctx, p.key, mirror, object, span)
	if isRefusedByBlockList := hasStatus(err, http.StatusUnavailableForLegalReasons); isRefusedByBlockList || errors.Is(err, download.ErrRetired) {
		_, resolveErr := p.client.Resolve(ctx, "blake3:"+object.ID.String(), 0)
		if errors.Is(resolveErr, ErrRetired) || (isRefusedByBlockList && resolveErr == nil) {
			return nil
		}
	}
	return err
}

// hasStatus reports whether a mirror answered the read that failed with err with status.
func hasStatus(err error, status int) bool {
	failed, isFailed := errors.AsType[*download.Error](err)
	return isFailed && slices.ContainsFunc(failed.Failures, func(failure download.Failure) bool {
		refusal, isRefusal := errors.AsType[*download.StatusError](failure.Err)
		return isRefusal && refusal.Status == status
	})
}

// computeReceiptEpoch returns the last valid epoch of a receipt that is requested now. That of a
// purged object must prove that it follows the purge.
func (p *publication) computeReceiptEpoch() uint64 {
	if p.options.AllowPurged {
		return max(p.computeLastValidEpoch(), p.client.genesis.Policy.MaxReceiptEpoch(max(p.startEpoch, p.receiptRejectionEpoch.Load())))
	}
	return p.computeLastValidEpoch()
}

// refreshReceiptEpoch is computeReceiptEpoch for an epoch that is at most minRefreshInterval old.
func (p *publication) refreshReceiptEpoch(ctx context.Context) uint64 {
	p.refreshMutex.Lock()
	defer p.refreshMutex.Unlock()
	if time.Since(p.refreshTime) > minRefreshInterval {
		_, _ = p.client.Refresh(ctx) // After a failure the voters reject what has expired, and the save is retried.
		p.refreshTime = time.Now()
	}
	return p.computeReceiptEpoch()
}

// checkPurged returns an error only if the certified state proves that item is purged.
func (p *publication) checkPurged(ctx context.Context, item upload.Item) error {
	_, err := p.client.Resolve(ctx, "blake3:"+item.Object.ID.String(), 0)
	retired, isRetired := errors.AsType[*RetiredError](err)
	if !isRetired {
		return nil
	}
	purgeEpoch := p.members.FindPurgeEpoch(item.Object.ID, retired.File.RetiredEpoch, retired.File.PurgedEpoch)
	if purgeEpoch == 0 {
		return nil
	}
	return fmt.Errorf("%w: %q has the bytes of %q, which the admins purged in epoch %d with reason=%q; leave it out, or pass --allow-purged",
		ErrPurged, item.Name, retired.File.Path, purgeEpoch, retired.File.Reason)
}
