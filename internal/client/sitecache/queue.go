package sitecache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxRequestCount bounds the concurrent requests of a queue. Further spans wait, and share a request.
	maxRequestCount = 32
	// maxWindowCount pieces cover the time in which the gateway fetches one from a distant mirror.
	maxWindowCount = 128
)

var (
	errWrongBytes = errors.New("it sent wrong bytes")
	pieceBuffers  = sync.Pool{New: func() any { return new([maxSpanBytes]byte) }}
)

// Fetched is the verified bytes of a range. Its owner calls Release once.
type Fetched struct {
	data []byte
	// pooled, if set, contains data.
	pooled *[maxSpanBytes]byte
}

// WriteTo implements [io.WriterTo].
func (f *Fetched) WriteTo(output io.Writer) (int64, error) {
	count, err := output.Write(f.data)
	return int64(count), err
}

// Release frees the bytes.
func (f *Fetched) Release() {
	if f.pooled != nil {
		pieceBuffers.Put(f.pooled)
	}
}

// Queue fetches ranges from the gateway. It is safe for concurrent use. Its caller bounds the memory.
type Queue struct {
	client   *Client
	ctx      context.Context
	cancel   context.CancelFunc
	requests sync.WaitGroup

	mutex        sync.Mutex
	waiting      []waitingSpan
	requestCount int
}

type waitingSpan struct {
	Span
	// The caller needs length bytes from offset.
	offset, length int64
	onResult       func(fetched *Fetched, isRefused bool)
}

// StartQueue returns a queue whose requests end with ctx. The caller closes it.
func (c *Client) StartQueue(ctx context.Context) *Queue {
	q := &Queue{client: c}
	q.ctx, q.cancel = context.WithCancel(ctx)
	return q
}

// Close ends the requests, and waits for their callbacks.
func (q *Queue) Close() {
	q.cancel()
	q.requests.Wait()
}

// Fetch starts a read of the range in selected, which need not be whole groups, and returns at once. It has 1 to
// [download.PieceSize] bytes. onResult gets nil after a failure. isRefused means that the gateway works, and cannot supply this range.
func (q *Queue) Fetch(selected Span, onResult func(fetched *Fetched, isRefused bool)) {
	added := waitingSpan{selected, selected.Offset, selected.Length, onResult}
	aligned := content.AlignSpan(selected.Size, selected.Offset, selected.Length)
	added.Offset, added.Length = aligned.Offset, aligned.Length
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting = append(q.waiting, added); q.requestCount < maxRequestCount {
		q.requestCount++
		q.requests.Go(q.sendBatches)
	}
}

func (q *Queue) sendBatches() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		for err := error(nil); len(batch) > 0 && err == nil && q.client.IsUsable(); {
			batch, err = q.sendBatch(batch)
		}
		for _, failed := range batch {
			failed.onResult(nil, false)
		}
	}
}

// takeBatch ends the caller's turn if no span waits.
func (q *Queue) takeBatch() (batch []waitingSpan) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for byteCount, listBytes := int64(0), 0; len(q.waiting) > 0 && len(batch) < maxSpanCount; q.waiting[0], q.waiting = (waitingSpan{}), q.waiting[1:] {
		next := q.waiting[0]
		if byteCount, listBytes = byteCount+next.Length, listBytes+len(next.Path)+spanOverheadBytes; len(batch) > 0 && (byteCount > maxRequestBytes || listBytes > maxListBytes) {
			break
		}
		batch = append(batch, next)
	}
	if len(batch) == 0 {
		q.requestCount--
	}
	return batch
}

// sendBatch returns the spans without a result, which are fewer than before unless the gateway has failed.
// A body that is cut after a span is no failure: the next request shows whether the gateway refuses the span after it.
func (q *Queue) sendBatch(batch []waitingSpan) ([]waitingSpan, error) {
	getRoute := func() string {
		return SpansRoute + formatSpans(slicemap.Convert(batch, func(next waitingSpan) Span { return next.Span }))
	}
	err := q.client.sendRequest(q.ctx, exchange{http.MethodGet, getRoute, nil, func(response *http.Response, recordProgress func()) error {
		if response.StatusCode == RefusalStatus {
			batch[0].onResult(nil, true)
			batch = batch[1:]
			return nil
		}
		if response.StatusCode != http.StatusOK {
			_, err := download.ReadResponse(response, 0)
			return err
		}
		for spanCount := len(batch); len(batch) > 0; batch = batch[1:] {
			fetched, err := readSpan(response.Body, batch[0])
			if errors.Is(err, io.ErrUnexpectedEOF) && len(batch) < spanCount {
				return nil
			} else if err != nil {
				return err
			}
			recordProgress()
			batch[0].onResult(fetched, false)
		}
		return nil
	}})
	return batch, err
}

func readSpan(body io.Reader, requested waitingSpan) (*Fetched, error) {
	span, fetched := requested.ToObjectSpan(), new(Fetched)
	if requested.Length > download.PieceSize/2 {
		fetched.pooled = pieceBuffers.Get().(*[maxSpanBytes]byte)
		fetched.data = fetched.pooled[:requested.Length]
	} else {
		fetched.data = make([]byte, requested.Length)
	}
	proof := make([]byte, span.MeasureProof())
	for _, part := range [][]byte{proof, fetched.data} {
		if _, err := io.ReadFull(body, part); err != nil {
			return nil, fmt.Errorf("read path=%q: %w", requested.Path, err)
		}
	}
	if err := download.VerifySpan(span, proof, fetched.data); err != nil {
		return nil, fmt.Errorf("%w for path=%q: %w", errWrongBytes, requested.Path, err)
	}
	fetched.data = fetched.data[requested.offset-requested.Offset:][:requested.length]
	return fetched, nil
}

// Read writes the range in selected to output, in order, up to the gateway's first failure. It returns the length
// that it wrote, and only an error from output. isRefused is as in [Queue.Fetch]. c may be nil.
func (c *Client) Read(ctx context.Context, selected Span, output io.Writer) (byteCount int64, isRefused bool, err error) {
	if !c.IsUsable() {
		return 0, false, nil
	}
	type spanResult struct {
		fetched   *Fetched
		isRefused bool
	}
	queue := c.StartQueue(ctx)
	var window []chan spanResult
	defer func() {
		queue.Close()
		c.readAheadSlots.Release(int64(max(len(window)-1, 0)))
	}()
	for next, end := selected, selected.Offset+selected.Length; byteCount < selected.Length; {
		for ; next.Offset < end && (len(window) == 0 || c.readAheadSlots.TryAcquire(1)); next.Offset += next.Length {
			result := make(chan spanResult, 1)
			next.Length, window = min(end-next.Offset, download.PieceSize-next.Offset%download.PieceSize), append(window, result)
			queue.Fetch(next, func(fetched *Fetched, isRefused bool) { result <- spanResult{fetched, isRefused} })
		}
		result := <-window[0]
		if result.fetched == nil {
			return byteCount, result.isRefused, nil
		}
		count, err := result.fetched.WriteTo(output)
		if result.fetched.Release(); err != nil {
			return byteCount + count, false, err
		}
		if byteCount, window = byteCount+count, window[1:]; len(window) > 0 {
			c.readAheadSlots.Release(1)
		}
	}
	return byteCount, false, nil
}
