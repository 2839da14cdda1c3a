package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	// maxBatchTextBytes bounds a batch's paths and reasons, so that it fits a change set with its receipts.
	maxBatchTextBytes = 1 << 20
	// maxBatchContentBytes bounds the work that an interruption loses. The file that reaches it ends its batch.
	maxBatchContentBytes = 512 << 20
	replacementReason    = "replaced by a newer version"
	// maxModifiedYear is the last year that RFC 3339, and so JSON output, can represent.
	maxModifiedYear = 9999
	// maxSubstitutionDelay covers the start of a server, and the spread of its address.
	maxSubstitutionDelay = 5 * time.Second
)

// splitBatches divides items into runs that each fit one publication. measure returns the
// length of an item's text and of its content.
func splitBatches[T any](items []T, measure func(T) (int, int64)) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for len(items) > 0 {
			count, textBytes, contentBytes := 0, 0, int64(0)
			for count < min(len(items), changeset.MaxOperationCount) && textBytes < maxBatchTextBytes && contentBytes < maxBatchContentBytes {
				itemTextBytes, itemContentBytes := measure(items[count])
				count, textBytes, contentBytes = count+1, textBytes+itemTextBytes, contentBytes+itemContentBytes
			}
			if !yield(items[:count]) {
				return
			}
			items = items[count:]
		}
	}
}

// saveBatch hashes, uploads and certifies files.
func (p *Publisher) saveBatch(ctx context.Context, files []*plannedFile) error {
	if err := describeFiles(ctx, files); err != nil {
		return err
	}
	operations, items := make([]changeset.Operation, len(files)), make([]upload.Item, len(files))
	for index, file := range files {
		operations[index] = changeset.Operation{Kind: changeset.Add, Path: file.Path, Prior: file.prior, Object: file.object()}
		if modified := file.source.ModifiedTime.UTC(); modified.After(time.Time{}) && modified.Year() <= maxModifiedYear {
			operations[index].ModifiedUnix = modified.Unix()
		}
		if file.Action == ActionReplace {
			operations[index].Kind, operations[index].Reason = changeset.Replace, replacementReason
		}
		items[index] = file.newItem()
	}
	substitution := &upload.Substitution{Delay: min(maxSubstitutionDelay, p.Timeout/4)}
	if err := p.saveItems(ctx, operations, items, substitution); err != nil {
		return err
	}
	if substituted := substitution.ListItems(); len(substituted) > 0 {
		// The ranked holders may have been down only while the mesh had no quorum, and readers and
		// repairers ask them first. A failure leaves the items saved on the substitutes.
		_ = p.replicateItems(ctx, substituted, substitution.Delay)
	}
	return nil
}

// replicateItems offers saved items to their ranked holders again, and retries for timeout.
func (p *Publisher) replicateItems(ctx context.Context, items []upload.Item, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		p.expireDirectory()
		batch, err := p.prepareUpload(ctx, items)
		if err == nil {
			err = batch.Replicate(ctx)
		}
		if !errors.Is(err, upload.ErrTooFewReceipts) || time.Until(deadline) < delay || wakeup.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// saveItems uploads again with a new directory, which costs little for objects that the holders
// kept, when receipts are too few or have expired.
func (p *Publisher) saveItems(ctx context.Context, operations []changeset.Operation, items []upload.Item, substitution *upload.Substitution) error {
	var deadline time.Time
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := p.uploadAndCertify(ctx, operations, items, substitution)
		rejection, isRejected := errors.AsType[*changeset.Rejection](err)
		if !errors.Is(err, upload.ErrTooFewReceipts) && !errors.Is(err, errPartlyApplied) &&
			(!isRejected || rejection.Code != changeset.CodeExpired && rejection.Code != changeset.CodeReceipts) {
			return err
		}
		if errors.Is(err, upload.ErrRejected) {
			if err := checkSourcesUnchanged(ctx, items); err != nil {
				return err
			}
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(p.Timeout)
		}
		if time.Until(deadline) < delay {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		if err := wakeup.Sleep(ctx, delay); err != nil {
			return err
		}
		p.expireDirectory()
		if _, err := retryUnavailable(ctx, p.Timeout, p.client.Refresh); err != nil {
			return err
		}
		states, err := p.findOperationStates(ctx, operations)
		if err != nil {
			return err
		}
		operations, items = selectPending(operations, states), selectPending(items, states)
		if len(items) == 0 {
			return nil
		}
	}
}

func (p *Publisher) prepareUpload(ctx context.Context, items []upload.Item) (upload.Batch, error) {
	c := p.client
	members, err := retryUnavailable(ctx, p.Timeout, c.fetchMembership)
	if err != nil {
		return upload.Batch{}, err
	}
	directory, err := retryUnavailable(ctx, p.Timeout, p.getDirectory)
	return upload.Batch{
		ArchiveID: c.archiveID, Key: p.key, Policy: c.genesis.Policy, Members: members, LastValidEpoch: p.computeLastValidEpoch(),
		Mirrors: directory, Items: items, HTTPClient: c.httpClient, ReadSpan: c.spotCheckSpan,
	}, err
}

func (p *Publisher) uploadAndCertify(ctx context.Context, operations []changeset.Operation, items []upload.Item, substitution *upload.Substitution) error {
	batch, err := p.prepareUpload(ctx, items)
	if err != nil {
		return err
	}
	batch.Substitution = substitution
	return batch.Run(ctx, func(receipts []changeset.AttachedReceipt) error {
		return p.certifyOperations(ctx, operations, receipts)
	})
}

// spotCheckSpan reads a span back from a holder. Content that the manifest proves retired is not
// served until it is live again, so only then does a refusal pass.
func (c *Client) spotCheckSpan(ctx context.Context, mirror Mirror, object content.Object, span content.Span) error {
	err := c.downloader.ReadSpan(ctx, mirror, object, span)
	if errors.Is(err, download.ErrRetired) {
		if _, resolveErr := c.Resolve(ctx, "blake3:"+object.ID.String(), 0); errors.Is(resolveErr, ErrRetired) {
			return nil
		}
	}
	return err
}

func (p *Publisher) computeLastValidEpoch() uint64 {
	return p.client.checkpoint().Header.Epoch + p.client.genesis.Policy.ValidEpochCount
}

// errPartlyApplied means that another publication had the effect of some operations, but not all.
var errPartlyApplied = errors.New("another publisher made some of the same changes")

// certifyOperations returns nil once a verified manifest shows the effect of every operation.
func (p *Publisher) certifyOperations(ctx context.Context, operations []changeset.Operation, receipts []changeset.AttachedReceipt) error {
	publication := changeset.Publication{LastValidEpoch: p.computeLastValidEpoch(), Operations: operations}
	change := changeset.Change{Files: &changeset.FileChange{Publication: signing.Sign(p.key, p.client.archiveID, publication), Receipts: receipts}}
	return p.client.certifyChange(ctx, change, p.Timeout, func(ctx context.Context) (bool, error) {
		states, err := p.findOperationStates(ctx, operations)
		pendingCount := len(selectPending(operations, states))
		if err == nil && pendingCount > 0 && pendingCount < len(operations) {
			err = errPartlyApplied
		}
		return pendingCount == 0, err
	})
}

// findOperationStates reports, for each operation, whether the newest verified manifest shows its
// effect. A path in any third state is an [ErrConflict].
func (p *Publisher) findOperationStates(ctx context.Context, operations []changeset.Operation) ([]bool, error) {
	paths := make([]string, len(operations))
	for index, operation := range operations {
		paths[index] = operation.Path
	}
	proof, err := p.lookupNewestPaths(ctx, paths)
	if err != nil {
		return nil, err
	}
	isApplied := make([]bool, len(operations))
	for index, entry := range proof.entries {
		isApplied[index] = showsEffect(entry, operations[index])
		if !isApplied[index] && changeset.VersionOf(entry) != operations[index].Prior {
			return nil, fmt.Errorf("%w: another publisher changed path %q in epoch %d", ErrConflict, entry.Path, max(entry.AddedEpoch, entry.RetiredEpoch))
		}
	}
	return isApplied, nil
}

func showsEffect(entry manifest.Entry, operation changeset.Operation) bool {
	if operation.Kind == changeset.Retire {
		return entry.RetiredEpoch != 0
	}
	return changeset.VersionOf(entry).IsLive() && entry.Object == operation.Object
}

func selectPending[T any](values []T, isApplied []bool) (pending []T) {
	for index, applied := range isApplied {
		if !applied {
			pending = append(pending, values[index])
		}
	}
	return pending
}
