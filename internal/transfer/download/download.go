// Package download reads objects and answers from untrusted mirrors. It runs the requests that
// package schedule decides on.
//
// Invariant: a byte reaches the caller only after its 16 KiB group has been
// verified against the object's ID. A mirror that is wrong, slow, paused or
// dead costs time, never correctness, and every error names the mirrors.
package download

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	defaultParallelism  = 32
	defaultStallTimeout = 10 * time.Second
	defaultBusyTimeout  = 3 * time.Second
	// readAheadFactor times Options.Parallelism pieces are shared by all reads of a Downloader,
	// so that many slow consumers hold about one piece each.
	readAheadFactor = 4
)

// Mirror is a server that may hold an object.
type Mirror = schedule.Mirror

// Options configures a Downloader. The zero value is usable.
type Options struct {
	// IsBlocked names the mirrors that must not be contacted.
	IsBlocked func(signing.PublicKey) bool
	// OnWrongBytes is called when a mirror's bytes at or after offset fail
	// verification. It must not block.
	OnWrongBytes func(mirror Mirror, object content.Object, offset int64)
	// OnAuditRead, if set, is called when mirror has counted a request of [Downloader.Probe] as a reader's. path is empty for one by hash.
	OnAuditRead func(mirror Mirror, id content.ID, path string, span content.Span)
	// AuditKey, a server's own key, signs the tokens of audits and repairs for ArchiveID.
	AuditKey  *signing.PrivateKey
	ArchiveID signing.Hash
	// TLS overrides the system's roots for https mirrors.
	TLS *tls.Config
	// DialContext, if set, opens every TCP connection, for example from a chosen local address.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Guard, if set, restricts the connections unless DialContext is set.
	Guard *dialguard.Guard
	// Parallelism bounds the pieces of one read that are in memory. The default is 32.
	Parallelism int
	// StallTimeout ends a request that delivers less than one group in this
	// time and a further quarter of it. The default is 10 s.
	StallTimeout time.Duration
	// BusyTimeout is how long a read that has received nothing waits for overloaded mirrors. The default is 3 s.
	BusyTimeout time.Duration
	// HedgeDelay fixes the wait before a second mirror is asked. By default the
	// delay follows the observed latency.
	HedgeDelay time.Duration
}

// Downloader reads objects and remembers how each mirror behaved. It is safe
// for concurrent use.
type Downloader struct {
	// OnProof, if set, is called with each span proof that has been verified, from any goroutine. It must not retain the proof.
	OnProof atomic.Pointer[func(ObjectSpan, []byte)]

	options Options
	pool    *connectionPool
	// readAheadSlots bounds the pieces in memory beyond the first of each read.
	readAheadSlots *semaphore.Weighted

	// mutex guards scheduler with all its jobs, and the start of probes.
	mutex     sync.Mutex
	scheduler *schedule.Scheduler

	// lifetime ends with Close, which then waits for probes.
	lifetime context.Context
	cancel   context.CancelFunc
	probes   sync.WaitGroup
}

// New returns a Downloader. It starts no goroutine.
func New(options Options) *Downloader {
	options.Parallelism = cmp.Or(max(options.Parallelism, 0), defaultParallelism)
	options.StallTimeout = cmp.Or(max(options.StallTimeout, 0), defaultStallTimeout)
	d := &Downloader{
		options: options, pool: newConnectionPool(options),
		readAheadSlots: semaphore.NewWeighted(int64(readAheadFactor * options.Parallelism)),
		scheduler: schedule.New(schedule.Config{
			StallTimeout: options.StallTimeout, BusyTimeout: cmp.Or(options.BusyTimeout, defaultBusyTimeout),
			HedgeDelay: options.HedgeDelay, IsBlocked: options.IsBlocked, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		}),
	}
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	return d
}

// Close ends the probes of servers that are down, and closes the idle connections.
func (d *Downloader) Close() {
	d.mutex.Lock()
	d.cancel()
	d.mutex.Unlock()
	d.probes.Wait()
	d.pool.closeIdle(0)
}

// UseScheduler calls use with exclusive access to the scheduler.
func (d *Downloader) UseScheduler(use func(*schedule.Scheduler)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	use(d.scheduler)
}

// MeasureDistances returns the known round trips to regions, and starts probes of some of caches,
// a result of [schedule.SelectCaches], for the others.
func (d *Downloader) MeasureDistances(caches map[string][]Mirror) []protocol.Distance {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.startProbes(d.scheduler.ListRegionProbes(time.Now(), caches))
	return d.scheduler.Distances()
}

// Statistics returns the totals since New.
func (d *Downloader) Statistics() schedule.Statistics {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.Statistics()
}

// IsDown reports whether the server at url has failed, and has not responded since.
func (d *Downloader) IsDown(url string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.IsDown(url)
}

func (d *Downloader) isBlocked(mirror Mirror) bool {
	return d.options.IsBlocked != nil && d.options.IsBlocked(mirror.ID)
}
