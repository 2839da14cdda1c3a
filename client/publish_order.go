package client

import (
	"context"
	"math"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

const (
	// maxOperationBytes bounds the encoding of an operation without its text, with its receipts' indexes.
	maxOperationBytes = 130
	// maxDeletionBytes is maxOperationBytes for an operation without an object.
	maxDeletionBytes = 30
	// maxChangeOperationBytes leaves room in a change set for the most receipts.
	maxChangeOperationBytes = 3 << 20
)

// batchLimits bounds one publication. The item that reaches a byte limit ends its batch.
type batchLimits struct {
	operationCount, encodedBytes int
	contentBytes                 int64
}

// streamingLimits let several batches share an epoch, and bound the files that wait for one certificate.
var streamingLimits = batchLimits{changeset.MaxOperationCount, maxChangeOperationBytes / 2, 512 << 20}

// splitBatches divides items into runs within limits. measure returns the length of an item's
// operation and of its content.
func splitBatches[T any](items []T, limits batchLimits, measure func(T) (int, int64)) (batches [][]T) {
	for len(items) > 0 {
		var used batchLimits
		for used.operationCount < min(len(items), limits.operationCount) && used.encodedBytes < limits.encodedBytes && used.contentBytes < limits.contentBytes {
			encodedBytes, contentBytes := measure(items[used.operationCount])
			used.operationCount++
			used.encodedBytes += encodedBytes
			used.contentBytes += contentBytes
		}
		batches = append(batches, items[:used.operationCount])
		items = items[used.operationCount:]
	}
	return batches
}

func measureFile(file *plannedFile) (encodedBytes int, contentBytes int64) {
	if file.Action == ActionDelete {
		return maxDeletionBytes + len(file.Path), 0
	}
	return maxOperationBytes + len(file.Path), file.Size
}

// execute certifies the plan, and returns the publication that completed it. That one has the precondition,
// and so fences every path of the call. A plan that no publication can hold is saved in part, and made again.
func (p *publication) execute(ctx context.Context) (final *draft, _ error) {
	if err := p.restoreFiles(ctx); err != nil {
		return nil, err
	}
	for {
		var isPlanned bool
		err := retryOutdatedPlan(p.Timeout, func() (err error) {
			if isPlanned {
				if err := p.planAgain(ctx); err != nil {
					return err
				}
			}
			isPlanned = true
			final, err = p.executeStep(ctx)
			return err
		})
		if err != nil || final != nil {
			return final, err
		}
		if err := p.plan(ctx); err != nil {
			return nil, err
		}
	}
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
	if len(p.deletions) == 0 && len(p.deleted) == 0 && !slices.ContainsFunc(p.files, func(file plannedFile) bool { return file.isPending || file.isSaved }) {
		return p.planFromStart(ctx)
	}
	return p.plan(ctx)
}

// executeStep returns the publication that completed the plan, or nil if it has saved only a part. A replaced
// file may refer to an added one, so no replacement or deletion takes effect before the additions.
// An addition that turns a file into a directory, or the reverse, shares the epoch of the deletions, or else follows them.
func (p *publication) executeStep(ctx context.Context) (*draft, error) {
	var additions, blocked, updates []*plannedFile
	for index := range p.files {
		switch file := &p.files[index]; {
		case !file.isPending:
			p.reportProgress(file)
		case file.Action == ActionReplace:
			updates = append(updates, file)
		case p.isBlockedByDeletion(file.Path):
			blocked = append(blocked, file)
		default:
			additions = append(additions, file)
		}
	}
	for index := range p.deletions {
		updates = append(updates, &p.deletions[index])
	}
	limits, part := streamingLimits, additions
	if len(additions) == 0 {
		limits, part = batchLimits{changeset.GetMaxOperationCount(p.members), maxChangeOperationBytes, math.MaxInt64}, updates
	}
	if files := slices.Concat(additions, blocked, updates); len(splitBatches(files, limits, measureFile)) <= 1 {
		operationBytes := 0
		for _, file := range files {
			encodedBytes, _ := measureFile(file)
			operationBytes += encodedBytes
		}
		return p.saveBatch(ctx, files, changeset.Publication{Precondition: p.buildPrecondition(operationBytes)})
	}
	batches := splitBatches(part, limits, measureFile)
	return nil, runBatches(ctx, len(batches), p.Timeout/4, func(ctx context.Context, index int) error {
		_, err := p.saveBatch(ctx, batches[index], changeset.Publication{})
		return err
	})
}

func (p *publication) reportProgress(saved ...*plannedFile) {
	if p.options.OnProgress == nil {
		return
	}
	var fileCount int
	var byteCount int64
	for _, file := range saved {
		if file.Action != ActionDelete && !file.isReported {
			file.isReported = true
			fileCount++
			byteCount += file.Size
		}
	}
	p.options.OnProgress(fileCount, byteCount)
}
