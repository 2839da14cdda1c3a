package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/datasets"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/statusrelay"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/publictls"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/redirect"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
)

const gatewayAdminHeaderTimeout = 10 * time.Second

// gatewayProcess holds the parts of a running gateway.
type gatewayProcess struct {
	server *gateway.Gateway
	pages  *datasets.Site
	// selector is nil without --redirect.
	selector *redirect.Selector
	metrics  *prometheus.Registry
}

func newGatewayProcess(command *cobra.Command, options *gatewayOptions, archive *client.Client, cache *client.Cache, site http.Handler, serverURLs []string, guard *dialguard.Guard) (*gatewayProcess, error) {
	p := &gatewayProcess{metrics: prometheus.NewRegistry()}
	p.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	trustedProxies, err := options.public.ParseTrustedProxies()
	if err != nil {
		return nil, newUsageError("--trusted-proxy: %v", err)
	}
	certificates, err := publictls.New(command.Context(), options.public, "", logger)
	if err != nil {
		return nil, err
	}
	routes := p.newHealthRoutes()
	routes.Handle("/", statusrelay.New(serverURLs))
	settings := gateway.Config{
		Config:   verified.Config{Catalog: catalog.NewClient(archive, cache), Cache: configureResponseFiles(), Logger: logger, Metrics: p.metrics},
		Fallback: routes, TLS: certificates.TLS, TrustedProxies: trustedProxies, FindTag: catalog.NewClientTagFinder(archive),
	}
	if options.redirects {
		regions, err := redirect.LoadRegionMap(options.regionMapFile, options.geoIPFile, options.region)
		if err != nil {
			return nil, err
		}
		p.selector = redirect.New(redirect.Config{
			Archive: archive, Regions: regions, Logger: logger, Metrics: p.metrics, Guard: guard, RequiresHTTPS: certificates.TLS != nil,
		})
		settings.Selector = p.selector
		routes.HandleFunc("GET /archive.json", p.selector.ServeArchiveFile)
	} else {
		routes.Handle("POST "+sitecache.QueryRoute, site)
		settings.Streamed = map[string]http.Handler{sitecache.SpansRoute: site}
	}
	if p.server, err = gateway.New(settings); err != nil {
		return nil, err
	}
	webpage.RegisterAssets(routes)
	p.pages = datasets.Register(routes, datasets.Config{
		ArchiveName: archive.ArchiveName(), Catalog: settings.Catalog, History: catalog.NewClientHistory(archive), FindTag: settings.FindTag, Reader: p.server.Reader, Logger: logger,
		UsesTLS: certificates.TLS != nil, IsStableAddress: options.redirects,
	})
	return p, nil
}

func (p *gatewayProcess) newHealthRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if p.selector == nil {
			return
		}
		if err := p.selector.CheckReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
	return routes
}

func (p *gatewayProcess) serveAdmin(ctx context.Context, listener net.Listener) error {
	routes := p.newHealthRoutes()
	routes.Handle("GET /metrics", promhttp.HandlerFor(p.metrics, promhttp.HandlerOpts{}))
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: gatewayAdminHeaderTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func runGateway(command *cobra.Command, global *globalOptions, options *gatewayOptions, archive *client.Client) error {
	serverURLs, guard, err := listServerURLs(global, archive)
	if err != nil {
		return err
	}
	cache, err := openCache(archive, options.cacheSize, command.ErrOrStderr())
	if err != nil {
		return err
	}
	site, closeSite, err := openSiteHandler(*global, cache, options.cacheSize, command.ErrOrStderr())
	if err != nil {
		return err
	}
	defer func() { _ = closeSite() }() // The other client reports a checkpoint that cannot be saved.
	process, err := newGatewayProcess(command, options, archive, cache, site, serverURLs, guard)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", options.public.Listen)
	if err != nil {
		return fmt.Errorf("--listen=%q: %w", options.public.Listen, err)
	}
	defer func() { _ = listener.Close() }()
	urls := map[string]string{"url": "http://" + listener.Addr().String()}
	if options.public.CertificateFile != "" {
		urls["url"] = "https://" + listener.Addr().String()
	}
	var adminListener net.Listener
	if options.adminAddress != "" {
		adminListener, err = net.Listen("tcp", options.adminAddress)
		if err != nil {
			return fmt.Errorf("--admin-listen=%q: %w", options.adminAddress, err)
		}
		defer func() { _ = adminListener.Close() }()
		urls["admin_url"] = "http://" + adminListener.Addr().String()
	}
	err = global.printResult(command, urls, func(output io.Writer) {
		printLine(output, "serving %s at %s/files/", archive.ArchiveName(), urls["url"])
	})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.WithoutCancel(command.Context()))
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(command.Context(), func() {
		waitForGatewayRequests(ctx, process.server.WaitForRequests)
		stop()
	})()
	group.Go(func() error { return process.server.Serve(ctx, listener) })
	group.Go(func() error { return process.pages.Run(ctx) })
	if adminListener != nil {
		group.Go(func() error { return process.serveAdmin(ctx, adminListener) })
	}
	if process.selector != nil {
		group.Go(func() error { return process.selector.Run(ctx) })
	}
	return group.Wait()
}

// gatewayStopTimeout keeps one slow reader from blocking a stop.
const gatewayStopTimeout = time.Minute

func waitForGatewayRequests(ctx context.Context, waitForRequests func(context.Context)) {
	ctx, cancel := context.WithTimeout(ctx, gatewayStopTimeout)
	defer cancel()
	waitForRequests(ctx)
}
