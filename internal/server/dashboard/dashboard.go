// Package dashboard renders a server's view of the archive as HTML pages.
//
// Invariants: the pages are embedded in the binary, need no JavaScript and load nothing from
// another origin; paths, names and reasons are always rendered as text.
package dashboard

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"log/slog"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

// maxRenderCount bounds concurrent renders, so that page views cannot starve reads and audits.
const maxRenderCount = 4

// The pages of these patterns show the history.
const eventsPattern, mirrorPattern = "GET /dashboard/events", "GET /dashboard/mirror"

//go:embed templates
var assets embed.FS

// Config holds the sources of the pages. Every field is required.
type Config struct {
	// PublicURL supplies the path prefix of links, and the host in commands to paste.
	PublicURL string
	Ledger    *ledger.Ledger
	Status    func() (protocol.StatusReport, error)
	Snapshot  func() *audit.Snapshot
	Evidence  func(signing.PublicKey) (evidence.Evidence, bool)
	// ConfirmLedger returns nil once Ledger has an epoch that the voters have confirmed as the newest.
	ConfirmLedger func(context.Context) error
	// CheckFreshness completes Status.
	CheckFreshness func(context.Context) protocol.Freshness
	// RepairStatus lists more shards at risk than Status does.
	RepairStatus func() protocol.RepairReport
	// FetchHistory may wait for other servers.
	FetchHistory func() *history.View
	Logger       *slog.Logger
}

// pageError is a failure with its HTTP status.
type pageError struct {
	error
	status int
}

// page is the input of every template.
type page struct {
	Template, Title string
	// Base is the path prefix of every link.
	Base, PublicURL string
	// DownloadURL is the base URL that readers are offered. It is empty if no mirror may be trusted.
	DownloadURL string
	Status      protocol.StatusReport
	Now         time.Time
	// IsPaused stops a page of changing state from reloading itself. ToggleLink inverts it.
	IsPaused   bool
	ToggleLink string
	Data       any

	rawQuery string
	snapshot *audit.Snapshot
	resolver *audit.Resolver
	history  *history.View
}

type dashboard struct {
	config         Config
	base           string
	renders, scans *workqueue.Queue
}

// Register adds the dashboard's routes to routes: "/", "/archive.json" and those under "/dashboard/".
func Register(routes *http.ServeMux, config Config) error {
	publicURL, err := url.Parse(config.PublicURL)
	if err != nil {
		return err
	}
	d := &dashboard{
		config: config, base: publicURL.EscapedPath(),
		renders: workqueue.New(workqueue.Config{Name: "dashboard pages", SlotCount: maxRenderCount}), scans: newScanQueue(),
	}
	routes.Handle("GET /{$}", d.handlePage(d.buildOverview))
	for _, pattern := range []string{"GET /dashboard", "GET /dashboard/{$}"} {
		routes.Handle(pattern, http.RedirectHandler(d.base+"/", http.StatusFound))
	}
	routes.Handle("GET /dashboard/risk", d.handlePage(d.buildRisk))
	routes.Handle("GET /dashboard/changes", d.handlePage(d.buildChanges))
	routes.Handle(eventsPattern, d.handlePage(buildEvents))
	routes.Handle(mirrorPattern, d.handlePage(d.buildMirror))
	routes.Handle("GET /dashboard/mirrors", d.handlePage(d.buildMirrors))
	routes.Handle("GET /dashboard/exclusions", d.handlePage(d.buildExclusions))
	routes.Handle("GET /dashboard/files", d.handlePage(d.buildFiles))
	webpage.RegisterAssets(routes)
	routes.HandleFunc("GET /archive.json", func(writer http.ResponseWriter, request *http.Request) {
		d.respond(writer, request, "application/json", d.renderArchiveFile)
	})
	return nil
}

func (d *dashboard) resolvePolicy() membership.Policy {
	return d.config.Ledger.Current().Members.ResolvePolicy(d.config.Ledger.Genesis().Policy)
}

func (d *dashboard) newPage(target *url.URL, status protocol.StatusReport) *page {
	snapshot, query := d.config.Snapshot(), target.Query()
	isPaused := query.Get("paused") == "true"
	query.Set("paused", strconv.FormatBool(!isPaused))
	return &page{
		Base: d.base, PublicURL: d.config.PublicURL, Status: status, Now: snapshot.Time, rawQuery: target.RawQuery, snapshot: snapshot,
		DownloadURL: SelectDownloadURL(d.config.PublicURL, audit.State(status.Server.State), snapshot),
		IsPaused:    isPaused, ToggleLink: d.base + target.Path + "?" + query.Encode(),
	}
}

func (d *dashboard) handlePage(build func(*page, url.Values) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		freshness := d.config.CheckFreshness(request.Context())
		if freshness != (protocol.Freshness{}) {
			writer.Header().Set(protocol.UnconfirmedHeader, "1")
		}
		var view *history.View
		if request.Pattern == eventsPattern || request.Pattern == mirrorPattern {
			view = d.config.FetchHistory() // It waits without a render slot.
		}
		d.respond(writer, request, webpage.HTMLType, func() (int, []byte, error) {
			status, err := d.config.Status()
			status.Freshness = freshness
			current, statusCode := d.newPage(request.URL, status), http.StatusOK
			current.history = view
			ctx, cancel := context.WithTimeout(request.Context(), 2*audit.QueryWaitLimit)
			defer cancel()
			current.resolver = audit.NewResolver(ctx, current.snapshot, audit.QueryWaitLimit)
			if err == nil {
				err = build(current, request.URL.Query())
			}
			if failure, ok := errors.AsType[pageError](err); ok && (failure.status == http.StatusNotFound || failure.status == http.StatusGone) {
				if err = d.config.ConfirmLedger(request.Context()); err == nil {
					err = build(current, request.URL.Query())
				} else {
					err = pageError{fmt.Errorf("this mirror cannot tell whether the page exists: %w", err), http.StatusServiceUnavailable}
				}
			}
			if failure, ok := errors.AsType[pageError](err); ok {
				current.Template, current.Title, current.Data, statusCode = "error", http.StatusText(failure.status), failure.Error(), failure.status
			} else if err != nil {
				return 0, nil, err
			}
			var body bytes.Buffer
			err = getTemplates().ExecuteTemplate(&body, current.Template, current)
			return statusCode, body.Bytes(), err
		})
	})
}

// respond holds a slot only while it renders, so a slow reader does not keep one.
func (d *dashboard) respond(writer http.ResponseWriter, request *http.Request, contentType string, render func() (int, []byte, error)) {
	var statusCode int
	var body []byte
	err := d.renders.Run(request.Context(), func() (err error) {
		statusCode, body, err = render()
		return err
	})
	if err != nil {
		http.Error(writer, publicerror.Describe(err, d.config.Logger), http.StatusServiceUnavailable)
		return
	}
	webpage.Write(writer, statusCode, contentType, body)
}

// getTemplates parses on first use: most servers never show a page.
var getTemplates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(webpage.Functions).Funcs(templateFunctions).ParseFS(assets, "templates/*.html"))
})
