// Package redirect chooses mirrors for the archive's stable address.
//
// Invariant: a reader is sent only to a server that recent signed audits show as verified, and
// that has answered a recent health check. See journal/stable-address.md.
package redirect

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// viewLifetime ends the redirects of a host that cannot learn of exclusions.
	viewLifetime        = time.Minute
	archiveFileLifetime = 5 * time.Minute
	refreshTimeout      = 20 * time.Second
	retryDelay          = time.Second
)

var errNoView = publicerror.Errorf("the states of the mirrors are unknown for now")

// Config configures a Selector. The fields before Guard are required.
type Config struct {
	Archive *client.Client
	Regions *RegionMap
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Guard restricts the connections of health checks.
	Guard *dialguard.Guard
	// RequiresHTTPS is set if the listener uses TLS.
	RequiresHTTPS bool
}

// Selector is a gateway.MirrorSelector. It stores nothing, and is safe for concurrent use.
type Selector struct {
	config      Config
	checkClient *http.Client
	view        atomic.Pointer[view]
	archiveFile atomic.Pointer[[]byte]
	ownRegion   atomic.Pointer[ownRegion]
	demand      schedule.Demand
	redirects   *prometheus.CounterVec
}

// view is an immutable description of the verified servers.
type view struct {
	mirrors     []schedule.Mirror
	findHolders func(content.ID) []schedule.Mirror
	// caches is keyed by region, and monitors by URL.
	caches   map[string][]schedule.Mirror
	monitors map[string]*monitor
	// requiresHTTPS is set if the archive's certified address uses it.
	requiresHTTPS bool
	expiresAt     time.Time
}

// New returns a Selector, which refuses every reader until Run has found mirrors.
func New(config Config) *Selector {
	s := &Selector{config: config, checkClient: newCheckClient(config.Guard)}
	s.registerMetrics()
	return s
}

// Run follows the mirrors' states until ctx ends. It fails only if
// Config.Regions names a region that the archive lacks at the start.
func (s *Selector) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var archiveFileAt time.Time
	for delay := time.Duration(0); wakeup.Sleep(ctx, delay) == nil; {
		audited, err := fetchWithTimeout(ctx, s.config.Logger, s.config.Archive.FetchAuditedMap)
		if err != nil {
			delay = retryDelay
			continue
		}
		delay = min(audited.RefreshInterval, viewLifetime/4)
		if err := s.config.Regions.validate(audited.Members.Regions); err != nil && s.view.Load() == nil {
			return err
		}
		s.replaceView(ctx, &workers, audited)
		if time.Since(archiveFileAt) > archiveFileLifetime && s.refreshArchiveFile(ctx, audited) == nil {
			archiveFileAt = time.Now()
		}
	}
	return nil
}

func fetchWithTimeout[T any](ctx context.Context, logger *slog.Logger, fetch func(context.Context) (T, error)) (T, error) {
	bounded, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	result, err := fetch(bounded)
	if err != nil && ctx.Err() == nil {
		logger.Warn("refresh failed", "error", err)
	}
	return result, err
}

// replaceView starts a monitor for each new mirror, and stops those of the mirrors that are gone.
func (s *Selector) replaceView(ctx context.Context, workers *sync.WaitGroup, audited *client.AuditedMap) {
	mirrors := catalog.ConvertMirrors(audited.Mirrors)
	findHolders := func(id content.ID) []schedule.Mirror { return catalog.ConvertMirrors(audited.FindHolders(id)) }
	next := &view{
		mirrors: mirrors, findHolders: findHolders, caches: schedule.SelectCaches(mirrors), monitors: map[string]*monitor{},
		requiresHTTPS: httpwire.IsHTTPS(audited.Members.Address), expiresAt: time.Now().Add(viewLifetime),
	}
	var previousMonitors map[string]*monitor
	if previous := s.view.Load(); previous != nil {
		previousMonitors = previous.monitors
	}
	for _, mirror := range audited.Mirrors {
		if known := previousMonitors[mirror.URL]; known != nil {
			next.monitors[mirror.URL] = known
		} else if next.monitors[mirror.URL] == nil {
			next.monitors[mirror.URL] = startMonitor(ctx, workers, s.checkClient, mirror.URL)
		}
	}
	s.view.Store(next)
	for url, known := range previousMonitors {
		if next.monitors[url] == nil {
			known.stop()
		}
	}
}

func (s *Selector) refreshArchiveFile(ctx context.Context, audited *client.AuditedMap) error {
	if len(audited.Mirrors) == 0 {
		return errNoMirror
	}
	data, err := fetchWithTimeout(ctx, s.config.Logger, func(ctx context.Context) ([]byte, error) {
		return s.config.Archive.FetchAuditedArchiveFile(ctx, audited)
	})
	if err != nil {
		return fmt.Errorf("fetch the archive file: %w", err)
	}
	s.archiveFile.Store(&data)
	return nil
}

// ServeArchiveFile sends an archive file that names verified servers.
func (s *Selector) ServeArchiveFile(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	data := s.archiveFile.Load()
	if data == nil {
		http.Error(writer, errNoView.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(*data) // A failure means that the client has gone.
}

func (s *Selector) loadView(now time.Time) (*view, error) {
	current := s.view.Load()
	if current == nil || now.After(current.expiresAt) {
		return nil, errNoView
	}
	return current, nil
}
