// Package gateway serves an archive's bytes over HTTP.
//
// Invariant: a plain HTTP client (/files, /blake3, /sha256) never receives a
// byte that this process has not verified against the manifest's hash. Every
// response has a Content-Length, so a failure shows as a short body. A
// verifying client (/v1/objects) receives a proof and checks the bytes itself.
package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// Local is the objects on this server's disk. holdings.Service implements it.
type Local interface {
	Open(object content.Object) (*objectstore.Reader, error)
	OpenDamaged(object content.Object) (*objectstore.DamagedCopy, error)
	// ReportDamage must not block.
	ReportDamage(id content.ID)
}

// Config configures a Gateway. Catalog is required, and so is Downloader unless
// Catalog is a HolderReader.
type Config struct {
	Catalog    Catalog
	Downloader *download.Downloader
	// Locator, if set, names the servers that Downloader asks after those of Catalog.Mirrors.
	Locator download.Locator
	// Local is nil on a reader's machine.
	Local Local
	// ServerID is this server's key, which is never used as a source.
	ServerID signing.PublicKey
	// PublicURL supplies the path prefix that is removed from a request if a
	// proxy has left it in.
	PublicURL string
	// Cache configures the cache of pieces that Local lacks. New sets its HasProofs.
	// Responses for which there is no memory use its Directory and its spare space too.
	Cache cache.Config
	// Inbound, if set, caps what is fetched from holders.
	Inbound *inbound.Limiter
	// Bandwidth paces the responses, and Serve runs it. The default has no rate.
	Bandwidth *bandwidth.Limiter
	// RedirectAtCap sends a plain client that Bandwidth refuses to another holder, instead of an error.
	// It is off by default, because that client cannot verify the holder's bytes. See journal/review.md.
	RedirectAtCap bool
	// IsClaimant, if set, reports whether server has attested to id. Auditors fail a redirect to any other server.
	IsClaimant func(server signing.PublicKey, id content.ID) bool
	// Selector, if set, makes the gateway redirect every plain read instead of relaying it.
	Selector MirrorSelector
	// Tokens, if set, gives audits, repairs and saves their reserved bandwidth.
	Tokens *Tokens
	// Deliveries, if set, records every span of a file that is sent, for the auditors of its other holders.
	Deliveries *delivery.Log
	// TrustedProxies may name the client in X-Forwarded-For, which Fallback sees as RemoteAddr.
	TrustedProxies []netip.Prefix
	// Fallback serves every other route.
	Fallback http.Handler
	// TLS, if set, makes Serve speak HTTPS.
	TLS     *tls.Config
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Gateway serves the byte routes. It is safe for concurrent use.
type Gateway struct {
	config     Config
	pathPrefix string
	metrics    *metrics
	pieces     *pieceHasher
	cache      *cache.Cache
	dates      *lru.Cache[string, versionDate]
	// replica is nil unless Catalog is one.
	replica Replica
	demand  schedule.Demand
	blocked atomic.Pointer[blocklist.List]

	memory       bandwidth.Memory
	connections  *connectionTable
	smallBatches smallBatchCatalog
}

// New returns a Gateway.
func New(config Config) (*Gateway, error) {
	if _, readsItself := config.Catalog.(HolderReader); config.Catalog == nil || (config.Downloader == nil && !readsItself) {
		return nil, errors.New("new gateway: Catalog and Downloader are required")
	}
	publicURL, err := url.Parse(config.PublicURL)
	if err != nil {
		return nil, fmt.Errorf("new gateway: PublicURL: %w", err)
	}
	if config.Fallback == nil {
		config.Fallback = http.NotFoundHandler()
	}
	if config.Bandwidth == nil {
		config.Bandwidth = bandwidth.New(bandwidth.Config{})
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	g := &Gateway{config: config, pieces: newPieceHasher(), connections: newConnectionTable()}
	g.smallBatches = smallBatchCatalog{config.Catalog, semaphore.NewWeighted(maxBatchReadCount)}
	g.replica, _ = config.Catalog.(Replica)
	config.Cache.HasProofs = g.replica != nil
	spills := newSpillStore(config.Cache.Directory, config.Cache.GetSpareBytes)
	if config.Cache.GetSpareBytes != nil {
		config.Cache.GetSpareBytes = spills.getCacheSpareBytes
	}
	g.cache = cache.New(config.Cache)
	spills.trimCache, g.connections.spills = g.cache.Trim, spills
	g.dates, _ = lru.New[string, versionDate](maxRememberedDates) // It fails only for a size below 1.
	// A prefix such as /files is also a route; the proxy has to remove that one.
	if prefix := strings.TrimRight(publicURL.Path, "/"); findRoute(prefix+"/") == nil {
		g.pathPrefix = prefix
	}
	g.metrics, err = newMetrics(config, g.cache.DiskBytes)
	if err != nil {
		return nil, fmt.Errorf("new gateway: %w", err)
	}
	return g, nil
}
