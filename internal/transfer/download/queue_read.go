package download

import (
	"context"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// The pieces of one ReadAt are at most maxWindowCount apart. Beyond minWindowCount each, those of a queue share
	// maxSharedWindowCount. A piece needs memory only from its response until it is written.
	minWindowCount       = 16
	maxWindowCount       = 1024
	maxSharedWindowCount = 2 * maxWindowCount
	// orderedWindowFactor times Options.Parallelism pieces of one Read may be in memory.
	orderedWindowFactor = readAheadFactor - 1
)

// Fetched is the result of [Queue.Fetch]. Its owner calls Release once.
type Fetched struct {
	// Err is the failure of the read.
	Err error

	queue     *Queue
	piece     *piece
	heldBytes int64
}

// WriteTo writes the verified bytes, once, or returns Err.
func (f *Fetched) WriteTo(output io.Writer) (int64, error) {
	if f.Err != nil {
		return 0, f.Err
	}
	r := f.piece.read
	r.output = output
	defer func() { r.output = nil }() // The backlog may retain the piece for a while.
	err := f.piece.writeVerified(r.writeGroups)
	return r.result.ByteCount, err
}

// Release frees the bytes.
func (f *Fetched) Release() {
	if f.piece != nil {
		f.piece.release()
		f.queue.holdBytes(-f.heldBytes)
	}
}

// Fetch starts a read of 1 to [PieceSize] bytes, and returns at once. Unless the queue is closed first, it calls onResult,
// which must not block. The queue pauses while too many results are not released. With isReserved this one does not
// count, and the caller bounds the memory: a consumer that waits for an earlier result would otherwise never get it.
func (q *Queue) Fetch(request Request, isReserved bool, onResult func(*Fetched)) {
	r, finish, err := q.downloader.startRead(q.ctx, request, nil)
	if err != nil {
		onResult(&Fetched{Err: err})
		return
	}
	q.addedBytes.Add(r.Length)
	span := content.AlignSpan(r.Object.Size, r.Offset, r.Length)
	r.shared.FirstPieceIndex = span.Offset / PieceSize
	fetched := &Fetched{queue: q, piece: &piece{read: r, span: span, writtenEnd: span.Offset}}
	if !isReserved {
		fetched.heldBytes = span.Length
	}
	q.addPiece(fetched.piece, func(err error) {
		finish()
		fetched.Err = err
		q.holdBytes(fetched.heldBytes)
		onResult(fetched)
	})
}

// windowPiece is a piece of a long read that has been added to a queue.
type windowPiece struct {
	*queuedPart
	done chan error
	// hasSlot means that the piece counts toward a limit that reads share.
	hasSlot bool
}

// pieceConsumer says how the pieces of a long read reach its output.
type pieceConsumer struct {
	// tryAcquire reports whether a window of pieceCount may grow by a shared slot. freeCount pieces need none.
	tryAcquire func(pieceCount int) bool
	release    func()
	freeCount  int
	// onArrival is called concurrently with each verified piece, and then onTurn in their order. Either may be nil.
	onArrival, onTurn func(*piece) error
}

// readInOrder is [Downloader.Read] in the queue.
func (q *Queue) readInOrder(r *read) error {
	d := q.downloader
	defer context.AfterFunc(q.ctx, r.cancel)()
	_, err := q.readWindow(r, pieceConsumer{
		tryAcquire: func(pieceCount int) bool {
			return pieceCount < orderedWindowFactor*d.options.Parallelism && d.readAheadSlots.TryAcquire(1)
		},
		release: func() { d.readAheadSlots.Release(1) }, freeCount: 1,
		onTurn: func(p *piece) error { return p.writeVerified(r.writeGroups) },
	})
	return err
}

// ReadAt writes each verified piece of request to its offset in the object, concurrently and in any order. It returns the
// length of the prefix of request that is complete. An error from output is returned unchanged.
func (q *Queue) ReadAt(request Request, output io.WriterAt) (prefixBytes int64, err error) {
	r, finish, err := q.downloader.startRead(q.ctx, request, nil)
	if err != nil {
		return 0, err
	}
	defer finish()
	return q.readWindow(r, pieceConsumer{
		tryAcquire: func(pieceCount int) bool {
			return pieceCount < maxWindowCount && tryIncrement(&q.windowCount, maxSharedWindowCount)
		},
		release: func() { q.windowCount.Add(-1) }, freeCount: minWindowCount,
		onArrival: func(p *piece) error {
			q.holdBytes(p.span.Length)
			defer q.holdBytes(-p.span.Length)
			defer p.release()
			return p.writeVerified(func(_ *spanResponse, offset int64, groups []byte) error {
				_, err := output.WriteAt(r.trimGroups(offset, groups), max(offset, r.Offset))
				return err
			})
		},
	})
}

// readWindow keeps a window of the pieces of r in the queue, and returns the length of the prefix that consumer has taken.
func (q *Queue) readWindow(r *read, consumer pieceConsumer) (prefixBytes int64, err error) {
	q.addedBytes.Add(r.Length)
	var window []windowPiece
	removeFirst := func() {
		if window[0].Owner.release(); window[0].hasSlot {
			consumer.release()
		}
		window[0], window = windowPiece{}, window[1:]
	}
	defer func() {
		r.cancel()
		for ; len(window) > 0; removeFirst() {
			if first := window[0]; first.done != nil && !q.withdrawPart(first.queuedPart) {
				_ = <-first.done //nolint:staticcheck // The read already has its result.
			}
		}
	}()
	for nextOffset, end := r.Offset, r.Offset+r.Length; prefixBytes < r.Length; removeFirst() {
		for nextOffset < end && (len(window) < consumer.freeCount || consumer.tryAcquire(len(window))) {
			added, done := r.newPiece(nextOffset), make(chan error, 1)
			part := q.addPiece(added, func(err error) { done <- consumePiece(added, err, consumer.onArrival) })
			window, nextOffset = append(window, windowPiece{part, done, len(window) >= consumer.freeCount}), added.span.End()
		}
		first := window[0].Owner.piece
		select {
		case err = <-window[0].done:
			window[0].done = nil
		case <-r.ctx.Done():
			err = describeInterruption(r.ctx, &Error{ID: r.Object.ID})
		}
		if err := consumePiece(first, err, consumer.onTurn); err != nil {
			return prefixBytes, err
		}
		prefixBytes = min(first.span.End(), end) - r.Offset
	}
	return prefixBytes, nil
}

// consumePiece returns err if that is set, and otherwise the result of consume, which may be nil.
func consumePiece(p *piece, err error, consume func(*piece) error) error {
	if err != nil || consume == nil {
		return err
	}
	return consume(p)
}
