// Package httpserver owns the public connections. It routes their requests, and admits and paces
// the responses. It knows nothing about files.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

// Route is a path prefix and the handler of what follows it, for GET and HEAD.
type Route struct {
	Prefix string
	// Handle returns an error only if it has not begun its response.
	Handle func(r *Request, rest string) error
	// IsExact restricts the route to Prefix itself.
	IsExact bool
	// AdmitsItself leaves [Request.Admit] to Handle. Otherwise a small response has been admitted before.
	AdmitsItself bool
}

// Config configures a Server. Only PathPrefix, TrustedProxies, TLS and Metrics are optional.
type Config struct {
	Routes []Route
	// FindOtherRoute returns the route of a request that none of Routes matches, or nil for Fallback.
	FindOtherRoute func(*Request) *Route
	Fallback       http.Handler
	// DescribeError returns the status and public message of a handler's error, and WriteError sends them.
	DescribeError func(error) StatusError
	WriteError    func(r *Request, status int, message string)
	// PathPrefix is removed from a request if a proxy has left it in.
	PathPrefix string
	// TrustedProxies may name the client in X-Forwarded-For, which Fallback sees as RemoteAddr.
	TrustedProxies []netip.Prefix
	Connections    *limits.Table
	Bandwidth      *bandwidth.Limiter
	Memory         *bandwidth.Memory
	TLS            *tls.Config
	Logger         *slog.Logger
	Metrics        prometheus.Registerer
}

// Server is safe for concurrent use.
type Server struct {
	config           Config
	pathPrefix       string
	abortedResponses prometheus.Counter
	refusals         *prometheus.CounterVec
}

// New returns a Server.
func New(config Config) *Server {
	metrics := promauto.With(config.Metrics)
	s := &Server{
		config:           config,
		abortedResponses: metrics.NewCounter(prometheus.CounterOpts{Name: "mirrormesh_gateway_aborted_responses_total", Help: "Responses cut short because no source had the next bytes."}),
		refusals:         metrics.NewCounterVec(prometheus.CounterOpts{Name: "mirrormesh_gateway_refusals_total", Help: "Responses with an error status."}, []string{"status"}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_gateway_month_bytes", Help: "Bytes counted against the monthly cap."},
		func() float64 { return float64(config.Bandwidth.MonthlyBytes()) })
	// A prefix such as /files is also a route; the proxy has to remove that one.
	if s.findRoute(config.PathPrefix+"/") == nil {
		s.pathPrefix = config.PathPrefix
	}
	return s
}

// WaitForRequests returns once the requests that are in progress have ended or stalled, or when ctx ends.
// Call it before the context of [Server.Serve] ends, so that the server stays available meanwhile.
func (s *Server) WaitForRequests(ctx context.Context) {
	s.config.Connections.WaitForRequests(ctx, s.config.Logger)
}

func (s *Server) countRefusal(status int) { s.refusals.WithLabelValues(strconv.Itoa(status)).Inc() }

// findRoute returns the route of a decoded path, or nil.
func (s *Server) findRoute(path string) *Route {
	for index := range s.config.Routes {
		if route := &s.config.Routes[index]; path == route.Prefix || (!route.IsExact && strings.HasPrefix(path, route.Prefix)) {
			return route
		}
	}
	return nil
}

// trimPathPrefix removes the public URL's path prefix if path has it.
func (s *Server) trimPathPrefix(path string) string {
	if rest, ok := strings.CutPrefix(path, s.pathPrefix); ok && strings.HasPrefix(rest, "/") {
		return rest
	}
	return path
}

// dispatch answers r, whose path belongs to matched.
func (r *Request) dispatch(matched *Route) {
	r.startPacing()
	r.allowOtherOrigins()
	var err error
	if !matched.AdmitsItself {
		err = r.admitMetadata()
	}
	if err == nil {
		err = matched.Handle(r, r.Path[len(matched.Prefix):])
	}
	if err != nil {
		r.writeError(err)
	}
}

func (r *Request) writeError(err error) {
	refusal := r.server.config.DescribeError(err)
	if errors.Is(err, limits.ErrResponseMemoryFull) || errors.Is(err, workqueue.ErrBusy) {
		r.paced.isRefused = true // Readers then take it for an overload.
	}
	if refusal.Status == http.StatusServiceUnavailable || refusal.Status == http.StatusTooManyRequests {
		r.AddHeader("Retry-After", strconv.FormatInt(int64((refusal.RetryAfter+time.Second-1)/time.Second), 10))
	}
	r.server.countRefusal(refusal.Status)
	r.server.config.WriteError(r, refusal.Status, refusal.Message)
}
