package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	// maxSubstitutionDelay covers the start of a server, and the spread of its address.
	maxSubstitutionDelay = 5 * time.Second
	// minRefreshInterval lets the transfers of a batch share a refresh of the epoch.
	minRefreshInterval = 100 * time.Millisecond
)

// batchSave is one publication of a plan, with the objects of its first operations.
type batchSave struct {
	draft
	items        []upload.Item
	substitution *upload.Substitution
	// prepareSubmission, if not nil, runs between the receipts and each submission. Its error ends the save.
	prepareSubmission func(context.Context) error
	// stamp is that of the last receipts that were collected.
	stamp receiptStamp
}

// explainUploadFailure turns a lack of receipts into [model.ErrUnavailable], unless a source has changed.
func explainUploadFailure(ctx context.Context, items []upload.Item, err error) error {
	if errors.Is(err, upload.ErrRejected) {
		if err := checkSourcesUnchanged(ctx, items); err != nil {
			return err
		}
	}
	if errors.Is(err, upload.ErrTooFewReceipts) {
		return fmt.Errorf("%w: %w", model.ErrUnavailable, err)
	}
	return err
}

// saveBatch hashes, uploads and certifies files. body has the other fields of their publication.
func (p *publication) saveBatch(ctx context.Context, files []*plannedFile, body changeset.Publication, prepareSubmission func(context.Context) error) (*draft, error) {
	if err := describeFiles(ctx, files); err != nil {
		return nil, err
	}
	save := &batchSave{draft: draft{body: body, revise: p.revisePrecondition}, substitution: &upload.Substitution{Delay: computeSubstitutionDelay(p.Timeout)}}
	waitForContentCheck, stopContentCheck := p.startContentCheck(ctx, files)
	defer stopContentCheck()
	save.prepareSubmission = func(ctx context.Context) error {
		if err := waitForContentCheck(); err != nil {
			return err
		}
		return runCheck(ctx, prepareSubmission)
	}
	var deletions []changeset.Operation
	save.body.Operations, save.items = slices.Grow(save.body.Operations, len(files)), make([]upload.Item, 0, len(files))
	for _, file := range files {
		if file.Action == model.ActionDelete {
			deletions = append(deletions, file.newOperation())
		} else {
			save.body.Operations, save.items = append(save.body.Operations, file.newOperation()), append(save.items, file.newItem())
		}
	}
	save.body.Operations = append(save.body.Operations, deletions...)
	if err := p.saveItems(ctx, save); err != nil {
		return nil, err
	}
	if len(save.items) > 0 && save.stamp.needsRecheck(save.newReceiptStamp()) {
		if err := p.recheckItems(ctx, save.items, save.substitution); err != nil {
			return nil, err
		}
	}
	if substituted := save.substitution.ListItems(); len(substituted) > 0 {
		// The ranked holders may have been down only while the mesh had no quorum, and readers and
		// repairers ask them first. A failure leaves the items saved on the substitutes.
		_ = p.replicateItems(ctx, substituted, save.substitution.Delay, upload.Batch.Replicate)
	}
	p.progress.addFiles(files)
	return &save.draft, nil
}

func (f *plannedFile) newOperation() changeset.Operation {
	if f.Action == model.ActionDelete {
		return changeset.Operation{Kind: changeset.Delete, Path: f.Path, Prior: f.prior}
	}
	operation := changeset.Operation{Kind: changeset.Add, Path: f.Path, Prior: f.prior, Object: getPublishedObject(*f.PublishedFile)}
	if modified := f.source.ModifiedTime.UTC(); modified.After(time.Time{}) && modified.Year() <= listing.MaxModifiedYear {
		operation.ModifiedUnix = modified.Unix()
	}
	if f.Action == model.ActionReplace {
		operation.Kind = changeset.Replace
	}
	return operation
}

// replicateItems offers saved items to their ranked holders again, and retries for timeout.
func (p *publication) replicateItems(ctx context.Context, items []upload.Item, timeout time.Duration, replicate func(upload.Batch, context.Context) error) error {
	deadline := time.Now().Add(timeout)
	for retryCount := 0; ; retryCount++ {
		delay := backoff.ComputeDelay(session.FirstRetryDelay, session.MaxRetryDelay, retryCount)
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

// saveItems uploads the items of save and certifies it. It uploads again with a new directory, which
// costs little for objects that the holders kept, when receipts are too few or have expired.
func (p *publication) saveItems(ctx context.Context, save *batchSave) error {
	return p.retrySave(ctx, func() error {
		err := p.uploadAndCertify(ctx, save)
		if rejection, isRejected := errors.AsType[*changeset.Rejection](err); isRejected && rejection.Code == changeset.CodeReceipts {
			p.receiptRejectionEpoch.Store(p.client.Epoch().Number)
		}
		if errors.Is(err, upload.ErrRejected) {
			return cmp.Or(checkSourcesUnchanged(ctx, save.items), err)
		}
		return err
	})
}

func (p *publication) prepareUpload(ctx context.Context, items []upload.Item) (upload.Batch, error) {
	members, err := p.fetchAuthorizedMembership(ctx)
	if err != nil {
		return upload.Batch{}, err
	}
	directory, err := waitForDirectory(ctx, p.Publisher, members)
	return p.newBatch(members, p.addKnownAddresses(directory), items), err
}

// computeSubstitutionDelay returns the time that servers get to start, within a publisher's timeout.
func computeSubstitutionDelay(timeout time.Duration) time.Duration {
	return min(maxSubstitutionDelay, timeout/4)
}

// waitForDirectory returns a directory that lists a quorum of the voters, or any after the substitution delay. Servers that have
// just started know few others. An upload to those few would have to be repeated, and no earlier one could be certified.
func waitForDirectory(ctx context.Context, p *Publisher, members *membership.Membership) (map[identity.PublicKey]download.Mirror, error) {
	directory, err := session.RetryUnavailable(ctx, p.Timeout, p.getDirectory)
	deadline := time.Now().Add(computeSubstitutionDelay(p.Timeout))
	for err == nil && !listsQuorum(directory, members.VoterSet()) && time.Now().Before(deadline) {
		if err = wakeup.Sleep(ctx, session.FirstRetryDelay); err == nil {
			p.expireDirectory()
			directory, err = session.RetryUnavailable(ctx, p.Timeout, p.getDirectory)
		}
	}
	return directory, err
}

func listsQuorum(directory map[identity.PublicKey]download.Mirror, voters membership.VoterSet) bool {
	listedCount := 0
	for _, voter := range voters {
		if _, isListed := directory[voter]; isListed {
			listedCount++
		}
	}
	return listedCount >= voters.QuorumSize()
}

func (p *publication) newBatch(members *membership.Membership, directory map[identity.PublicKey]download.Mirror, items []upload.Item) upload.Batch {
	c := p.client
	var distances []protocol.Distance
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) { distances = scheduler.Distances() })
	return upload.Batch{
		ArchiveID: c.ArchiveID, Key: p.key, Policy: members.ResolvePolicy(c.Genesis.Policy), Members: members,
		LastValidEpoch: p.computeReceiptEpoch(), RefreshLastValidEpoch: p.refreshReceiptEpoch,
		AllowsPurged: p.options.AllowPurged, CheckPurged: p.checkPurged, IsStored: p.options.RevertsVersions,
		Mirrors: directory, Distances: distances, Items: items, HTTPClient: c.HTTPClient, ReadSpan: p.spotCheckSpan, PrepareRead: c.Downloader.Preconnect,
		Link: &p.uplink, FetchProgress: upload.FetchProgress,
	}
}

func (p *publication) uploadAndCertify(ctx context.Context, save *batchSave) error {
	items := save.items
	certify := func(receipts []changeset.AttachedReceipt) error {
		save.stamp = save.newReceiptStamp()
		if err := cmp.Or(checkSourceSizes(ctx, items), runCheck(ctx, save.prepareSubmission)); err != nil {
			return err
		}
		return p.certifyPublication(ctx, &save.draft, receipts)
	}
	if len(items) == 0 {
		return certify(nil)
	}
	if err := p.uploadSpeculatively(ctx, items, certify); !errors.Is(err, errSpeculationFailed) {
		return err
	}
	batch, err := p.prepareUpload(ctx, items)
	if err != nil {
		return err
	}
	batch.Substitution = save.substitution
	p.routing.prepareBatch(ctx, p.client.Downloader, &batch)
	return batch.Run(ctx, certify)
}

// spotCheckSpan reads a span back from a holder. Content that the manifest proves retired is not
// served until it is live again, and an operator may block content that the archive has. Only these refusals pass.
func (p *Publisher) spotCheckSpan(ctx context.Context, mirror download.Mirror, object content.Object, span content.Span) error {
	err := p.client.Downloader.SpotCheck(ctx, p.key, mirror, object, span)
	if isRefusedByBlockList := hasStatus(err, http.StatusUnavailableForLegalReasons); isRefusedByBlockList || errors.Is(err, download.ErrRetired) {
		_, resolveErr := read.Resolve(ctx, p.client, "blake3:"+object.ID.String(), 0)
		if errors.Is(resolveErr, model.ErrRetired) || (isRefusedByBlockList && resolveErr == nil) {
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
	policy := p.client.Genesis.Policy
	lastValidEpoch := p.client.Epoch().Number + policy.ValidEpochCount
	if p.options.AllowPurged {
		return max(lastValidEpoch, policy.MaxReceiptEpoch(max(p.planEpoch, p.receiptRejectionEpoch.Load())))
	}
	return lastValidEpoch
}

// refreshReceiptEpoch is computeReceiptEpoch for an epoch that is at most minRefreshInterval old.
func (p *publication) refreshReceiptEpoch(ctx context.Context) uint64 {
	p.refreshMutex.Lock()
	defer p.refreshMutex.Unlock()
	_, _ = p.poller.pollEpoch(ctx, p.client, minRefreshInterval) // After a failure the voters reject what has expired, and the save is retried.
	return p.computeReceiptEpoch()
}

// checkPurged returns an error only if the certified state proves that item is purged.
func (p *publication) checkPurged(ctx context.Context, item upload.Item) error {
	_, err := read.Resolve(ctx, p.client, "blake3:"+item.Object.ID.String(), 0)
	retired, isRetired := errors.AsType[*model.RetiredError](err)
	if !isRetired || p.members.FindPurgeEpoch(item.Object.ID, retired.File.RetiredEpoch, retired.File.PurgedEpoch) == 0 {
		return nil
	}
	return p.newRetiredContentError(item.Name, retired.File)
}
