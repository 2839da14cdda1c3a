package download

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// PieceSize is the unit of scheduling and caching. No request crosses a multiple of it.
const PieceSize = schedule.PieceSize

// locationLifetime is how long the pieces of one read share an answer of its Locator.
const locationLifetime = 5 * time.Second

// Locator names the servers that a read asks after those of Request.Mirrors have failed or are
// late. Its methods must return when ctx ends, and the caller owns their results.
type Locator interface {
	// FindCandidates returns a short, current list of the servers that probably hold object.
	FindCandidates(ctx context.Context, object content.Object) []Mirror
	// ListServers returns every server that may hold object, the most probable first.
	ListServers(ctx context.Context, object content.Object) []Mirror
}

// HintLocator is a Locator whose FindCandidates returns the unsigned list of one server.
type HintLocator interface {
	// FindIndependentCandidates is FindCandidates with a result from which no single server can omit a holder.
	FindIndependentCandidates(ctx context.Context, object content.Object) []Mirror
}

// RemoteLocator is a Locator whose ListServers may wait for the network.
type RemoteLocator interface {
	// ListKnownServers is ListServers without a request or a wait. Its result may be incomplete.
	ListKnownServers(id content.ID) []Mirror
}

// Request names a byte range of an object and the mirrors to read it from.
type Request struct {
	Object content.Object
	Offset int64
	// Length is the number of bytes. Zero or less means up to the end.
	Length  int64
	Mirrors []Mirror
	// ListMirrors, if set, replaces Mirrors for each piece, so that a long read uses current holders.
	ListMirrors func() []Mirror
	// Queue, if set, runs the read beside its others.
	Queue *Queue
	// Relay, if set, carries Object. Its mirror is asked first.
	Relay *Relay
	// Locator, if set, names further servers when Mirrors have all failed or are all late.
	Locator Locator
	// StopsAtRetirement ends the read, without a search or a wait for late mirrors, if one mirror
	// calls the object retired and no listed one delivers. The caller then checks the manifest.
	StopsAtRetirement bool
	// IsRepair signs each request with Options.AuditKey, for the share of a link that mirrors reserve for repair.
	IsRepair bool
	// PublisherKey, if set, signs each request, which a mirror requires for an object that its manifest lacks.
	PublisherKey *signing.PrivateKey
	// OnProgress, if set, is called from any goroutine when a request has verified further bytes,
	// which may reach the output much later. It must not block.
	OnProgress func()
}

// Result describes a read. After an error, ByteCount is the length of the
// verified prefix that was written, so that the caller can resume.
type Result struct {
	ByteCount int64
	// Mirror delivered the first bytes.
	Mirror Mirror
}

// read is the state of one call of Read.
type read struct {
	Request
	downloader *Downloader
	shared     schedule.Read
	// Only the calling goroutine uses output and result.
	output io.Writer
	result Result

	isUncounted bool
	// ctx ends with the read, which then waits for tasks.
	ctx           context.Context
	cancel        context.CancelFunc
	tasks         sync.WaitGroup
	locationMutex sync.Mutex
	locations     map[locationKey]*location
}

// location is one call of the Locator. mirrors is set before done is closed.
type location struct {
	startedAt time.Time
	done      chan struct{}
	mirrors   []Mirror
}

type continuationKey struct{}

// WithContinuation returns a context whose reads continue one that has delivered bytes. They wait for
// overloaded mirrors instead of failing at once.
func WithContinuation(ctx context.Context) context.Context {
	return context.WithValue(ctx, continuationKey{}, true)
}

// startRead returns a read, and a function that ends its goroutines.
func (d *Downloader) startRead(ctx context.Context, request Request, output io.Writer) (r *read, finish func(), err error) {
	size := request.Object.Size
	if request.Offset < 0 || request.Offset > size || request.Length > size-request.Offset {
		return nil, nil, fmt.Errorf("read %s: offset=%d length=%d must lie within size=%d", request.Object.ID, request.Offset, request.Length, size)
	}
	if request.Length <= 0 {
		request.Length = size - request.Offset
	}
	ctx, cancel := context.WithCancel(ctx)
	r = &read{Request: request, downloader: d, shared: schedule.Read{ByteCount: request.Length, FirstPieceIndex: request.Offset / PieceSize}, output: output, ctx: ctx, cancel: cancel}
	r.isUncounted = d.options.AuditKey != nil || ctx.Value(uncountedKey{}) != nil
	if ctx.Value(continuationKey{}) != nil {
		r.shared.MarkBegun()
	}
	return r, func() {
		cancel()
		r.tasks.Wait()
	}, nil
}

// Read writes the requested bytes to output, in order. It holds at most Options.Parallelism pieces, and one more for each
// hedged request, or three times as many in a queue. Above [schedule.BulkReadBytes] it always uses one. An error from output is returned unchanged.
func (d *Downloader) Read(ctx context.Context, request Request, output io.Writer) (Result, error) {
	r, finish, err := d.startRead(ctx, request, output)
	if err != nil {
		return Result{}, err
	}
	defer finish()
	if r.Queue == nil && r.Length > schedule.BulkReadBytes {
		r.Queue = d.StartQueue(ctx, QueueOptions{})
		defer r.Queue.Close()
	}
	if r.Queue != nil {
		err = r.Queue.readInOrder(r)
	} else if r.Length > 0 {
		err = r.readPieces()
	}
	return r.result, err
}

// ReadWithProof writes the proof and then the verified bytes of a request within one piece, as
// they arrive. A server fills its cache with it.
func (d *Downloader) ReadWithProof(ctx context.Context, request Request, output io.Writer) error {
	r, finish, err := d.startRead(ctx, request, output)
	if err != nil {
		return err
	}
	defer finish()
	only := r.newPiece(r.Offset)
	defer only.release()
	only.outputBytes, only.needsWholeProof = 4*content.GroupSize, true
	only.output = func(source *spanResponse, offset int64, groups []byte) (err error) {
		if offset == only.span.Offset {
			_, err = output.Write(source.proof.data)
		}
		if err == nil {
			_, err = output.Write(groups)
		}
		return err
	}
	if err := only.fetch(r.ctx); err != nil {
		return err
	}
	return only.writeVerified(only.output)
}

func (r *Request) listMirrors() []Mirror {
	if r.ListMirrors != nil {
		return r.ListMirrors()
	}
	return r.Mirrors
}

// trimGroups returns the requested part of groups, which start at offset.
func (r *read) trimGroups(offset int64, groups []byte) []byte {
	return groups[max(r.Offset-offset, 0):min(int64(len(groups)), r.Offset+r.Length-offset)]
}

// writeGroups writes the requested part of groups, which start at offset.
func (r *read) writeGroups(source *spanResponse, offset int64, groups []byte) error {
	groups = r.trimGroups(offset, groups)
	if r.result.ByteCount == 0 {
		r.result.Mirror = *source.call.Mirror
	}
	count, err := r.output.Write(groups)
	r.result.ByteCount += int64(count)
	if err == nil && count < len(groups) {
		return io.ErrShortWrite
	}
	return err
}

// readAhead is a piece that another goroutine fetches.
type readAhead struct {
	*piece
	done chan error
}

// readPieces fetches a window of pieces concurrently and writes them in order. A piece that no
// other precedes in the window is fetched by the calling goroutine, and written as it arrives.
func (r *read) readPieces() error {
	d, nextOffset, end := r.downloader, r.Offset, r.Offset+r.Length
	var window []readAhead
	defer func() {
		r.cancel()
		for _, abandoned := range window {
			_ = <-abandoned.done //nolint:staticcheck // The read already has its result.
			abandoned.release()
			d.readAheadSlots.Release(1)
		}
	}()
	for nextOffset < end || len(window) > 0 {
		var current readAhead
		if len(window) > 0 {
			current, window = window[0], window[1:]
			d.readAheadSlots.Release(1)
		} else {
			current.piece = r.newPiece(nextOffset)
			nextOffset = current.span.End()
		}
		for nextOffset < end && len(window)+1 < d.options.Parallelism && d.readAheadSlots.TryAcquire(1) {
			ahead := readAhead{r.newPiece(nextOffset), make(chan error, 1)}
			go func() { ahead.done <- ahead.fetch(r.ctx) }()
			window, nextOffset = append(window, ahead), ahead.span.End()
		}
		if err := r.writePiece(r.ctx, current); err != nil {
			return err
		}
	}
	return nil
}

func (r *read) writePiece(ctx context.Context, current readAhead) (err error) {
	defer current.release()
	if current.done != nil {
		err = <-current.done
	} else {
		current.output, current.outputBytes = r.writeGroups, maxReadSize
		err = current.fetch(ctx)
	}
	if err != nil {
		return err
	}
	return current.writeVerified(r.writeGroups)
}

// locate returns the Locator's answer for key, which the read's pieces share.
func (r *read) locate(ctx context.Context, key locationKey) []Mirror {
	r.locationMutex.Lock()
	shared := r.locations[key]
	if shared == nil || time.Since(shared.startedAt) > locationLifetime {
		shared = &location{startedAt: time.Now(), done: make(chan struct{})}
		if r.locations == nil {
			r.locations = map[locationKey]*location{}
		}
		r.locations[key] = shared
		list := r.Locator.FindCandidates
		if hints, ok := r.Locator.(HintLocator); ok && key.isOverloadCheck {
			list = hints.FindIndependentCandidates
		} else if key.stage == schedule.Searched {
			list = r.Locator.ListServers
		}
		r.tasks.Go(func() {
			defer close(shared.done)
			shared.mirrors = list(r.ctx, r.Object)
		})
	}
	r.locationMutex.Unlock()
	select {
	case <-shared.done:
		return shared.mirrors
	case <-ctx.Done():
		return nil
	}
}
