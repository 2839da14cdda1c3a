// Package datasets serves the page of each data set, the search and the sitemap, on a mirror or a gateway.
//
// Invariants: what a publisher has written stays text. A page that lacks some of its sources says so, and a
// search says that nothing matches only if it has examined everything in a confirmed epoch.
package datasets

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"html/template"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/search"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

const (
	// requestTimeout includes the wait for other requests.
	requestTimeout = time.Minute
	// sourceTimeout bounds the wait for the index, and for the files that a page shows.
	sourceTimeout = 10 * time.Second
	// maxPageCount bounds the data set pages in progress, which mostly wait for other servers.
	maxPageCount = 32
)

//go:embed templates
var templateFiles embed.FS

var getTemplates = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("").Funcs(webpage.Functions).ParseFS(templateFiles, "templates/*.html"))
})

// Config configures a Site. The fields before PublicURL are required.
type Config struct {
	ArchiveName string
	Catalog     lookup.Catalog
	History     lookup.History
	FindTag     lookup.TagFinder
	Reader      search.Reader
	Logger      *slog.Logger
	// PublicURL is set on a mirror, which also has a dashboard.
	PublicURL string
	// FindDownloadURL, if set, returns the mirror to offer for downloads, or "" if none may be trusted.
	FindDownloadURL func() string
	// ListWarnings, if set, returns the reasons to doubt this server, other than its epoch.
	ListWarnings func() []string
	// UsesTLS is set if the listener of a gateway does.
	UsesTLS bool
	// IndexDirectory and GetStoredEpoch are set on a mirror, which keeps its index on disk. See journal/data-set-pages.md.
	IndexDirectory string
	GetStoredEpoch func() uint64
	// IsStableAddress builds the index in memory at the start.
	IsStableAddress bool
}

// Site is safe for concurrent use.
type Site struct {
	config Config
	index  *search.Index
	// renders has one slot, since a description can take 100 times its size until its page is complete.
	pages, renders, searches *workqueue.Queue
}

// Register adds the routes of a Site, which needs [Site.Run] and [webpage.RegisterAssets].
func Register(routes *http.ServeMux, config Config) *Site {
	searchShare := searchCoreShare
	if config.IsStableAddress {
		searchShare = stableCoreShare
	}
	s := &Site{
		config: config, index: search.New(config.History, config.Reader, config.IndexDirectory),
		pages:    workqueue.New(workqueue.Config{Name: "data set pages", SlotCount: maxPageCount}),
		renders:  workqueue.New(workqueue.Config{Name: "data set pages", SlotCount: 1}),
		searches: workqueue.New(workqueue.Config{Name: "searches", SlotCount: 1, CoreShare: searchShare}),
	}
	for _, route := range []string{"/datasets", "/search", "/dashboard/search"} {
		routes.Handle("GET "+route, s.handlePage(s.buildSearch))
	}
	routes.Handle("GET /datasets/{directory...}", s.handlePage(s.buildDataSet))
	routes.Handle("GET /sitemap.xml", s.handlePage(s.buildSitemap))
	return s
}

// Run maintains the index until ctx ends.
func (s *Site) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	if s.config.IsStableAddress {
		running.Go(func() { // After a failure, the first search does this.
			if epoch, _, err := s.config.Catalog.ConfirmEpoch(ctx, lookup.LatestEpoch); err == nil {
				if snapshot, err := s.index.WaitForEpoch(ctx, epoch); err == nil {
					s.index.WaitForDocuments(ctx, snapshot)
				}
			}
		})
	}
	if s.config.IndexDirectory != "" {
		running.Go(func() { search.NewSaver(s.index).Run(ctx, s.config.GetStoredEpoch, s.config.Logger) })
	}
	s.index.Run(ctx)
	return nil
}

// page is the input of every template.
type page struct {
	Template, Title, Archive string
	// Base is the relative link to the root, so links work behind any proxy. It ends in a slash.
	Base     string
	IsMirror bool
	// DownloadBase is like Base, or the URL of a more trusted mirror. It is "" if no mirror may be trusted.
	DownloadBase string
	// View is of the newest epoch.
	lookup.View
	Notices []string
	Data    any

	request *http.Request
	query   url.Values
	status  int
	// downloadURL is the result of Config.FindDownloadURL, if that is set.
	downloadURL string
	// xml, if set, is sent in place of a template.
	xml []byte
	// slots are held until the page has been rendered, since they bound the memory of Data.
	slots []*workqueue.Slot
}

// holdSlot adds the result of an Acquire to p.slots, and returns its error.
func (p *page) holdSlot(slot *workqueue.Slot, err error) error {
	if err == nil {
		p.slots = append(p.slots, slot)
	}
	return err
}

// Reloads reports whether the browser should request the page again.
func (p *page) Reloads() bool { return p.status == http.StatusServiceUnavailable }

func (s *Site) handlePage(build func(context.Context, *page) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, contentType, body := s.renderPage(writer.Header(), request, build)
		webpage.Write(writer, status, contentType, body)
	})
}

// renderPage holds no slot once it returns, so a slow reader keeps only the body.
func (s *Site) renderPage(header http.Header, request *http.Request, build func(context.Context, *page) error) (status int, contentType string, _ []byte) {
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	current := &page{
		Archive: s.config.ArchiveName, IsMirror: s.config.PublicURL != "", request: request, query: request.URL.Query(), status: http.StatusOK,
		Base: cmp.Or(strings.Repeat("../", strings.Count(request.URL.EscapedPath(), "/")-1), "./"),
	}
	defer func() {
		for _, slot := range current.slots {
			slot.Release()
		}
	}()
	if current.DownloadBase = current.Base; s.config.FindDownloadURL != nil {
		switch current.downloadURL = s.config.FindDownloadURL(); current.downloadURL {
		case s.config.PublicURL:
		case "":
			current.DownloadBase = ""
		default:
			current.DownloadBase = current.downloadURL + "/"
		}
	}
	if s.config.ListWarnings != nil {
		current.Notices = s.config.ListWarnings()
	}
	var err error
	if current.View, err = lookup.OpenView(ctx, s.config.Catalog, lookup.LatestEpoch); err == nil {
		if !current.IsConfirmed {
			header.Set(protocol.UnconfirmedHeader, "1")
			current.Notices = append(current.Notices, fmt.Sprintf("This server cannot confirm that epoch %d is the newest, so this page may be out of date.", current.Epoch))
		}
		err = build(ctx, current)
	}
	if err != nil {
		current.status, current.Data = describeError(err, s.config.Logger)
		current.Template, current.Title = "error", http.StatusText(current.status)
	} else if current.xml != nil {
		return current.status, "application/xml; charset=utf-8", current.xml
	}
	var body bytes.Buffer
	if err := getTemplates().ExecuteTemplate(&body, current.Template, current); err != nil {
		return http.StatusInternalServerError, "text/plain; charset=utf-8", []byte(publicerror.Describe(err, s.config.Logger) + "\n")
	}
	if current.Reloads() {
		header.Set("Retry-After", "10")
	}
	return current.status, webpage.HTMLType, body.Bytes()
}

func describeError(err error, logger *slog.Logger) (status int, message string) {
	switch refusal, isRefusal := errors.AsType[*httpserver.StatusError](err); {
	case isRefusal:
		return refusal.Status, refusal.Message
	case lookup.FindStatus(err) != 0:
		return lookup.FindStatus(err), err.Error()
	case errors.Is(err, model.ErrUnavailable):
		return http.StatusServiceUnavailable, "no mirror of the archive answers this server"
	case errors.Is(err, context.DeadlineExceeded):
		return http.StatusServiceUnavailable, fmt.Sprintf("this server is busy, and could not build the page within %v", requestTimeout)
	}
	return http.StatusServiceUnavailable, publicerror.Describe(err, logger)
}

// resolve answers in the page's epoch or a later one. On an idle mirror, each Resolve would ask the voters for a certificate again.
func (s *Site) resolve(ctx context.Context, current *page, reference lookup.Reference) (lookup.File, error) {
	if replica, ok := s.config.Catalog.(lookup.Replica); ok {
		if file, epoch, err := replica.ResolveLocally(reference); epoch >= current.Epoch && (err == nil || lookup.IsMiss(err)) {
			return file, err
		}
	}
	return s.config.Catalog.Resolve(ctx, reference)
}

// findOwnURL returns the absolute URL of this site, given the archive's certified address.
func (s *Site) findOwnURL(request *http.Request, address string) string {
	scheme := "http://"
	if s.config.UsesTLS || request.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https://"
	}
	return cmp.Or(s.config.PublicURL, address, scheme+request.Host)
}
