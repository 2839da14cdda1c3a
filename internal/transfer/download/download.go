// Package download reads objects from untrusted mirrors.
//
// Invariant: a byte reaches the caller only after its 16 KiB group has been
// verified against the object's ID. A mirror that is wrong, slow, paused or
// dead costs time, never correctness, and every error names the mirrors.
package download

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Mirror is a server that may hold an object.
type Mirror struct {
	ID       signing.PublicKey
	Operator int
	// URL is the public URL, which may end in a path prefix.
	URL string
	// Verified mirrors are tried before the others.
	Verified bool
}

// Options configures a Downloader. The zero value is usable.
type Options struct {
	// IsBlocked names the mirrors that must not be contacted.
	IsBlocked func(signing.PublicKey) bool
	// OnWrongBytes is called when a mirror's bytes at or after offset fail
	// verification. It must not block.
	OnWrongBytes func(mirror Mirror, object content.Object, offset int64)
	// AllMirrors returns every verified server. With it, reads of a popular object
	// spread beyond its holders. The result is not modified.
	AllMirrors func() []Mirror
	// AuditKey, a server's own key, signs the audit passes of Probe for ArchiveID.
	AuditKey  *signing.PrivateKey
	ArchiveID signing.Hash
	// TLS overrides the system's roots for https mirrors.
	TLS *tls.Config
	// DialContext, if set, opens every TCP connection, for example from a chosen local address.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Parallelism is the number of segments of one read that are in flight.
	// The default is 8.
	Parallelism int
	// StallTimeout ends a request that delivers less than one group in this
	// time and a further quarter of it. The default is 10 s.
	StallTimeout time.Duration
	// HedgeDelay fixes the wait before a second mirror is asked. By default the
	// delay follows the observed latency.
	HedgeDelay time.Duration
}

// Request names a byte range of an object and the mirrors to read it from.
type Request struct {
	Object content.Object
	Offset int64
	// Length is the number of bytes. Zero or less means up to the end.
	Length int64
	// Path, if set, asks the mirror to confirm that the path still names Object.
	// A mirror with an epoch above Epoch that disagrees causes a *StaleError.
	Path string
	// Epoch is the epoch at which Path was resolved.
	Epoch   uint64
	Mirrors []Mirror
	// Locator, if set, names further servers when Mirrors have all failed or are all late.
	Locator Locator
	// StopsAtRetirement ends the read, without a search or a wait for late mirrors, if one mirror
	// calls the object retired and no listed one delivers. The caller then checks the manifest.
	StopsAtRetirement bool
	// OnProgress, if set, is called from any goroutine when a request has verified further bytes,
	// which may reach the output much later. It must not block.
	OnProgress func()
}

// sources is the part of a Request that says whom to ask, and whom to tell of progress.
type sources struct {
	mirrors           []Mirror
	locator           Locator
	stopsAtRetirement bool
	onProgress        func()
}

func (r *Request) describeSources() sources {
	return sources{r.Mirrors, r.Locator, r.StopsAtRetirement, r.OnProgress}
}

// Result describes a read. After an error, ByteCount is the length of the
// verified prefix that was written, so that the caller can resume.
type Result struct {
	ByteCount int64
	// Mirror delivered the first segment.
	Mirror Mirror
	// Epoch is the epoch that Mirror reported. It is not authenticated.
	Epoch uint64
}

// Downloader reads objects and remembers how each mirror behaved. It is safe
// for concurrent use.
type Downloader struct {
	options  Options
	pool     *connectionPool
	health   healthTable
	timing   timing
	spreads  spreadTable
	searches *searchTable
	// readAheadSlots bounds the segments beyond the first of each read.
	readAheadSlots *semaphore.Weighted
	// admissions bounds the reads of one segment that are in flight.
	admissions *Queue
	// candidateSlots and searchSlots bound the running steps of fallbacks.
	candidateSlots, searchSlots *semaphore.Weighted
	hedges                      hedgeBudget
	starvation                  starvation
	counters                    counters
}

// New returns a Downloader. It starts no goroutine.
func New(options Options) *Downloader {
	if options.Parallelism <= 0 {
		options.Parallelism = 8
	}
	if options.StallTimeout <= 0 {
		options.StallTimeout = 10 * time.Second
	}
	d := &Downloader{
		options: options, pool: newConnectionPool(options), searches: newSearchTable(),
		readAheadSlots: semaphore.NewWeighted(maxReadAheadSegments),
		candidateSlots: semaphore.NewWeighted(maxFallbackStepCount), searchSlots: semaphore.NewWeighted(maxFallbackStepCount),
	}
	d.admissions = d.NewQueue(maxAdmittedBytes)
	return d
}

// Close closes the idle connections.
func (d *Downloader) Close() { d.pool.closeIdle(0) }

// Read writes the requested bytes to output, in order. It holds at most
// Options.Parallelism segments of 1 MiB, and one more for each hedged request.
// An error from output is returned unchanged.
func (d *Downloader) Read(ctx context.Context, request Request, output io.Writer) (Result, error) {
	size := request.Object.Size
	if request.Offset < 0 || request.Offset > size || request.Length > size-request.Offset {
		return Result{}, fmt.Errorf("read %s: offset=%d length=%d must lie within size=%d",
			request.Object.ID, request.Offset, request.Length, size)
	}
	if request.Length <= 0 {
		request.Length = size - request.Offset
	}
	request.Mirrors = d.removeBlocked(request.Mirrors)
	if request.Length == 0 {
		return d.confirmEmptyRead(ctx, &request)
	}
	writer := &rangeWriter{request: &request, output: output}
	err := d.readSegments(ctx, writer)
	if failed, ok := errors.AsType[*outputError](err); ok {
		err = failed.cause
	}
	return writer.result, err
}

// ReadWithProof writes the proof and then the bytes of one segment, verified, as
// a mirror sends them. A server fills its cache with it.
func (d *Downloader) ReadWithProof(ctx context.Context, request Request, output io.Writer) error {
	request.Mirrors = d.removeBlocked(request.Mirrors)
	query := ObjectQuery{Object: request.Object, Span: content.Span{Offset: request.Offset, Length: request.Length}}
	segment, err := d.fetchSegment(ctx, query, request.describeSources(), nil)
	if err != nil {
		return err
	}
	defer segment.release()
	_, err = output.Write(segment.proof.data)
	if err == nil {
		_, err = output.Write(segment.buffer.data)
	}
	return err
}

func (d *Downloader) isBlocked(mirror Mirror) bool {
	return d.options.IsBlocked != nil && d.options.IsBlocked(mirror.ID)
}

func (d *Downloader) removeBlocked(mirrors []Mirror) []Mirror {
	if slices.ContainsFunc(mirrors, d.isBlocked) {
		return slices.DeleteFunc(slices.Clone(mirrors), d.isBlocked)
	}
	return mirrors
}
