package client

import (
	"context"
	"math"
	"slices"
	"sync"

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

// execute uploads and certifies the plan. A replaced file may refer to an added one, so no
// replacement or deletion takes effect before the additions. An addition that turns a file into a
// directory, or the reverse, shares the epoch of the deletions. If it cannot, it follows them, and is uploaded before them.
func (p *publication) execute(ctx context.Context) error {
	var restored, additions, replacements, blocked []*plannedFile
	for index := range p.files {
		switch file := &p.files[index]; {
		case file.Restored:
			restored = append(restored, file)
		case file.Action == ActionUnchanged:
			p.reportProgress(file)
		case file.Action == ActionReplace:
			replacements = append(replacements, file)
		case p.isBlockedByDeletion(file.Path):
			blocked = append(blocked, file)
		default:
			additions = append(additions, file)
		}
	}
	for index := range p.deletions {
		replacements = append(replacements, &p.deletions[index])
	}
	atomicLimits := batchLimits{changeset.GetMaxOperationCount(p.members), maxChangeOperationBytes, math.MaxInt64}
	if combined := slices.Concat(blocked, replacements); p.members.HasFormat(3) && len(splitBatches(combined, atomicLimits, measureFile)) == 1 {
		blocked, replacements = nil, combined
	}
	if err := p.processFiles(ctx, restored, streamingLimits, p.restoreBatch); err != nil {
		return err
	}
	if combined := slices.Concat(additions, replacements); len(splitBatches(combined, streamingLimits, measureFile)) == 1 {
		additions, replacements = nil, combined
	}
	if err := p.processFiles(ctx, additions, streamingLimits, p.saveBatch); err != nil {
		return err
	}
	blockedBatches := splitBatches(blocked, streamingLimits, measureFile)
	uploads := make([]batchUpload, len(blockedBatches))
	if err := runBatches(ctx, len(uploads), p.Timeout/4, func(ctx context.Context, index int) (err error) {
		uploads[index], err = p.uploadBatch(ctx, blockedBatches[index])
		return err
	}); err != nil {
		return err
	}
	p.checkBeforeUpdate = p.guardUpdate
	if len(blocked) > 0 || len(splitBatches(replacements, atomicLimits, measureFile)) > 1 {
		// The batches would falsify each other's preconditions.
		isTouched := map[string]bool{}
		for _, file := range slices.Concat(blocked, replacements) {
			isTouched[file.Path] = true
		}
		checkOnce := sync.OnceValues(func() (uint64, error) { return p.checkUntouchedPaths(ctx, isTouched) })
		p.checkBeforeUpdate = func(context.Context, []changeset.Operation) (*changeset.Precondition, error) {
			_, err := checkOnce()
			return nil, err
		}
	}
	if err := p.processFiles(ctx, replacements, atomicLimits, p.saveBatch); err != nil {
		return err
	}
	return runBatches(ctx, len(uploads), p.Timeout/4, func(ctx context.Context, index int) error {
		err := p.completeBatch(ctx, blockedBatches[index], uploads[index])
		if err == nil {
			p.reportProgress(blockedBatches[index]...)
		}
		return err
	})
}

func (p *publication) processFiles(ctx context.Context, files []*plannedFile, limits batchLimits, processBatch func(context.Context, []*plannedFile) error) error {
	batches := splitBatches(files, limits, measureFile)
	return runBatches(ctx, len(batches), p.Timeout/4, func(ctx context.Context, index int) error {
		err := processBatch(ctx, batches[index])
		if err == nil {
			p.reportProgress(batches[index]...)
		}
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
		if file.Action != ActionDelete {
			fileCount++
			byteCount += file.Size
		}
	}
	p.options.OnProgress(fileCount, byteCount)
}
