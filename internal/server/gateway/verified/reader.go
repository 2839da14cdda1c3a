// Package verified reads ranges of an archive's files from this server's copy, a cache, or the holders.
// It knows no protocol.
//
// Invariant: [Reader.CopyRange] writes no byte that has not been verified on this machine against the manifest's hash.
package verified

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Local is the objects on this server's disk. holdings.Service implements it.
type Local interface {
	Open(object content.Object) (*objectstore.Reader, error)
	OpenDamaged(object content.Object) (*objectstore.DamagedCopy, error)
	// ReportDamage must not block.
	ReportDamage(id content.ID)
}

// Downloader is the part of [download.Downloader] that a Reader uses.
type Downloader interface {
	Read(ctx context.Context, request download.Request, output io.Writer) (download.Result, error)
	ReadWithProof(ctx context.Context, request download.Request, output io.Writer) error
}

// Config configures a Reader. Catalog is required, and so is Downloader unless Catalog is a [lookup.HolderReader].
type Config struct {
	Catalog    lookup.Catalog
	Downloader Downloader
	// Locator, if set, names the servers that Downloader asks after those of Catalog.Mirrors.
	Locator download.Locator
	// Local is nil on a reader's machine.
	Local Local
	// ServerID is this server's key, which is never used as a source.
	ServerID signing.PublicKey
	// Cache configures the cache of pieces that Local lacks. New sets its HasProofs.
	Cache cache.Config
	// Inbound, if set, caps what is fetched from holders. The Reader has a lane of its own, so it delays no repair.
	Inbound *inbound.Limiter
	// Deliveries, if set, records every span of a file that is sent, for the auditors of its other holders.
	Deliveries *delivery.Log
	// Memory, if set, is shared with the Reader's caller.
	Memory  *bandwidth.Memory
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Reader is safe for concurrent use.
type Reader struct {
	config Config
	cache  *cache.Cache
	// replica is nil unless Catalog is one.
	replica lookup.Replica
	// holderReader is nil unless Catalog is one. It then does every read.
	holderReader lookup.HolderReader
	blocked      atomic.Pointer[blocklist.List]
	// objectBytes went to verifying clients, diskBytes and cacheBytes to others. holderBytes were fetched.
	objectBytes, diskBytes, holderBytes, cacheBytes, damagedReads prometheus.Counter
}

// New returns a Reader. Its owner calls [Reader.StartMaintenance].
func New(config Config) (*Reader, error) {
	holderReader, _ := config.Catalog.(lookup.HolderReader)
	if config.Catalog == nil || (config.Downloader == nil && holderReader == nil) {
		return nil, errors.New("new verified reader: Catalog and Downloader are required")
	}
	config.Memory = cmp.Or(config.Memory, new(bandwidth.Memory))
	config.Inbound = config.Inbound.NewLane()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	metrics := promauto.With(config.Metrics)
	describeSource := func(source string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "mirrormesh_gateway_read_bytes_total", Help: "File bytes read for clients, by source.", ConstLabels: prometheus.Labels{"source": source}}
	}
	r := &Reader{
		config: config, holderReader: holderReader,
		objectBytes: metrics.NewCounter(describeSource("object")), diskBytes: metrics.NewCounter(describeSource("disk")), cacheBytes: metrics.NewCounter(describeSource("cache")),
		damagedReads: metrics.NewCounter(prometheus.CounterOpts{Name: "mirrormesh_gateway_damaged_reads_total", Help: "Reads of a local copy that failed verification."}),
	}
	r.replica, _ = config.Catalog.(lookup.Replica)
	config.Cache.HasProofs = r.replica != nil
	config.Cache.MayFetch = r.mayFetch // A fetch outlives its readers.
	r.cache = cache.New(config.Cache)
	getUsedBytes := r.cache.DiskBytes
	if holderReader == nil {
		r.holderBytes = metrics.NewCounter(describeSource("holder"))
	} else {
		getUsedBytes = func() int64 { usedBytes, _ := holderReader.GetCacheStatistics(); return usedBytes }
		metrics.NewCounterFunc(describeSource("holder"), func() float64 { _, fetchedBytes := holderReader.GetCacheStatistics(); return float64(fetchedBytes) })
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_gateway_cache_bytes", Help: "Disk and memory in cached pieces."},
		func() float64 { return float64(getUsedBytes()) })
	return r, nil
}

// RecordUnverifiedSend records a response of byteCount, with a span of id, to a client that verifies it itself.
func (r *Reader) RecordUnverifiedSend(id content.ID, span content.Span, byteCount int64) {
	r.config.Deliveries.RecordSpan(id, span)
	r.objectBytes.Add(float64(byteCount))
}
