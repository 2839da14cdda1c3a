// Package gateway assembles the public HTTP server of a mirror, a reader's gateway or the stable address.
//
//	httpserver   connections, routing, admission and pacing
//	limits       connections, memory and temporary files for each client
//	lookup       the Catalog interface
//	verified     verified ranges from the disk, the cache or the holders
//	objects      /v1/objects and /v1/query, for verifying clients
//	plain        one file for curl, a browser or an S3 client
//	listing      HTML listings
//	zipstream    a directory as one ZIP
//	s3           the S3 API
//	metalink     /metalink
//	statusrelay  the other /v1/ routes on a reader's machine
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/metalink"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/objects"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/s3"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/zipstream"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Config configures a Gateway.
type Config struct {
	// Responses for which there is no memory use the Directory of its Cache, and its spare space too.
	verified.Config
	plain.Redirects
	// PublicURL supplies the path prefix that is removed from a request if a proxy has left it in.
	PublicURL string
	// FindTag is required by a request with ?tag=NAME.
	FindTag lookup.TagFinder
	// FindReplacement is that of [listing.Handler].
	FindReplacement func() (baseURL string, isDistrusted bool)
	// Bandwidth paces the responses, and Serve runs it. The default has no rate.
	Bandwidth *bandwidth.Limiter
	// Usage, if set, counts what is sent to readers.
	Usage usage.RecordFunc
	// Tokens, if set, gives audits, repairs and saves their reserved bandwidth.
	Tokens *objects.Tokens
	// FormatSuspects, if set, returns the value of [download.SuspectsHeader].
	FormatSuspects func() string
	// TrustedProxies may name the client in X-Forwarded-For, which Fallback sees as RemoteAddr.
	TrustedProxies []netip.Prefix
	// Fallback serves every other route.
	Fallback http.Handler
	// Streamed serves the GETs under each prefix, with responses of any size.
	Streamed map[string]http.Handler
	// TLS, if set, makes Serve speak HTTPS.
	TLS *tls.Config
}

// Gateway is the assembled server. It is safe for concurrent use.
type Gateway struct {
	*httpserver.Server
	Connections *limits.Table
	Reader      *verified.Reader
	Objects     *objects.Handler
}

// New returns a Gateway.
func New(config Config) (*Gateway, error) {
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
	config.Logger, config.Memory = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), new(bandwidth.Memory)
	spills := limits.NewSpillStore(config.Cache.Directory, config.Cache.GetSpareBytes)
	if config.Cache.GetSpareBytes != nil {
		config.Cache.GetSpareBytes = spills.GetCacheSpareBytes
	}
	reader, err := verified.New(config.Config)
	if err != nil {
		return nil, fmt.Errorf("new gateway: %w", err)
	}
	spills.TrimCache = reader.Cache().Trim
	replica, _ := config.Catalog.(lookup.Replica)
	g := &Gateway{Connections: limits.NewTable(spills), Reader: reader, Objects: &objects.Handler{
		Replica: replica, Reader: reader, Local: config.Local, Tokens: config.Tokens, ServerID: config.ServerID, Memory: config.Memory, Fallback: config.Fallback, Usage: config.Usage,
		FormatSuspects: config.FormatSuspects,
	}}
	files := plain.NewFiles(plain.Config{
		Catalog: config.Catalog, Reader: reader, ServerID: config.ServerID, HasHTTPSURL: httpwire.IsHTTPS(config.PublicURL), Redirects: config.Redirects, Usage: config.Usage,
	})
	pathPrefix := strings.TrimRight(publicURL.Path, "/")
	serviceRoute := newPlainRoute("", func(r *plain.Request, path string) error {
		return s3.ServeService(r, strings.TrimPrefix(path, pathPrefix))
	})
	routes := listRoutes(g.Objects, files, config)
	for prefix, handler := range config.Streamed {
		routes = append(routes, newStreamedRoute(prefix, handler))
	}
	g.Server = httpserver.New(httpserver.Config{
		Routes: routes, Fallback: config.Fallback, PathPrefix: pathPrefix,
		FindOtherRoute: func(r *httpserver.Request) *httpserver.Route {
			if plain.NewRequest(r).IsS3Client {
				return &serviceRoute
			}
			return nil
		},
		DescribeError: func(err error) httpserver.StatusError { return describeError(err, config.Logger) }, WriteError: writeError,
		TrustedProxies: config.TrustedProxies, Connections: g.Connections, Bandwidth: config.Bandwidth, Memory: config.Memory,
		TLS: config.TLS, Logger: config.Logger, Metrics: config.Metrics,
	})
	return g, nil
}

func listRoutes(verifying *objects.Handler, files *plain.Files, config Config) []httpserver.Route {
	listings, findTag := listing.New(files.Catalog), config.FindTag
	listings.FindReplacement = config.FindReplacement
	paths := &pathRouter{files: files, listings: listings, s3: &s3.Handler{Files: files, Listings: listings}, zips: zipstream.New(files.Catalog, files.Reader, files.Selector, files.Usage)}
	root := newPlainRoute("/files", addTagRedirect(findTag, paths.serveLatestRoot))
	root.IsExact = true
	return []httpserver.Route{
		{Prefix: download.ObjectsRoute, Handle: verifying.ServeObject, AdmitsItself: true}, // Its token has to be verified first.
		{Prefix: download.BatchRoute, Handle: verifying.ServeBatch, AdmitsItself: true, IsExact: true},
		{Prefix: protocol.SmallQueryRoute, Handle: verifying.ServeQuery},
		{Prefix: protocol.EpochRoute, Handle: verifying.ServeQuery, IsExact: true},
		newPlainRoute("/files/", addTagRedirect(findTag, paths.serveLatestPath)),
		newPlainRoute("/blake3/", func(r *plain.Request, rest string) error { return files.ServeHash(r, lookup.ByBLAKE3, rest) }),
		newPlainRoute("/sha256/", func(r *plain.Request, rest string) error { return files.ServeHash(r, lookup.BySHA256, rest) }),
		newPlainRoute("/metalink/", addTagRedirect(findTag, metalink.New(files.Catalog, files.Reader).Serve)),
		newPlainRoute("/epochs/", paths.servePinnedPath),
		newPlainRoute(plain.VersionRoute, paths.serveVersionRoute),
		root,
	}
}

func newPlainRoute(prefix string, handle func(r *plain.Request, rest string) error) httpserver.Route {
	return httpserver.Route{Prefix: prefix, Handle: func(r *httpserver.Request, rest string) (err error) {
		request := plain.NewRequest(r)
		if request.Selected, err = lookup.ParseVersion(r.RawQuery); err != nil {
			return err
		}
		return handle(request, rest)
	}}
}

// Serve is [httpserver.Server.Serve] with the maintenance of the cache, which it closes.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	stopMaintenance := g.Reader.StartMaintenance()
	defer stopMaintenance()
	return g.Server.Serve(ctx, listener)
}
