// Package api serves a server's metadata routes under /v1: the queries of the client library, and
// the JSON reports for people and scripts. docs/manual/api.md describes them.
//
// Invariant: a request has bounded size and cost, and only a valid piece of evidence changes state.
package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// maxLargeRequestCount bounds the requests with large answers that are computed at once.
	maxLargeRequestCount = 4
	// largeRequestTimeout bounds the wait for a slot. It is short, because a client has other servers.
	largeRequestTimeout = 2 * time.Second
	// maxSmallChainBytes is the size of transitions above which a query is a large request.
	maxSmallChainBytes = 64 << 10
	// unknownRoutePattern matches the requests under /v1/ that no route does.
	unknownRoutePattern = "/v1/"
)

// Catchup fetches what the ledger lacks from peers.
type Catchup interface {
	// CaughtUp is closed once the ledger has the newest epoch that peers can prove.
	CaughtUp() <-chan struct{}
	// FindNewestEpoch asks a few peers, for a bounded time. The ledger may not have that epoch yet.
	FindNewestEpoch(ctx context.Context) (uint64, error)
	// FindUnstoredHeader returns a verified header that takes long to reach the ledger, and since when that is behind.
	FindUnstoredHeader() (header certificate.Header, behindSince time.Time, ok bool)
	// CheckHalted returns an error while the server has halted because of another history or a recovery.
	CheckHalted() error
	// Certificate returns the certificate of a past epoch.
	Certificate(ctx context.Context, epoch uint64) (certificate.Certificate, error)
}

// Gossip holds the signed statements of other servers.
type Gossip interface {
	Attestations() []attestation.Verified
	ListAuditedPredecessors() []attestation.Signed
	Evidence(signing.PublicKey) (evidence.Evidence, bool)
	SubmitEvidence(evidence.Evidence) error
	Now() time.Time
}

// Config holds the dependencies of a [Handler]. Only SigningKey, FindNewerEntry, MeasureDistances, MaxChainBytes, Logger and Metrics are optional.
type Config struct {
	// ServerKey, PublicURL and PeerAddress identify this server.
	ServerKey              signing.PublicKey
	PublicURL, PeerAddress string
	// SigningKey is the private key of ServerKey. Without it, no answer has a statement.
	SigningKey *signing.PrivateKey

	Ledger    *ledger.Ledger
	Catchup   Catchup
	Freshness Freshness
	Gossip    Gossip
	Snapshot  func() *audit.Snapshot
	// VoterStatus and RepairStatus feed /v1/status.
	VoterStatus  func() VoterStatus
	RepairStatus func() protocol.RepairReport

	// FindNewerEntry returns the entry of record in a certified epoch that Ledger lacks.
	FindNewerEntry func(ctx context.Context, record ledger.ObjectRecord) (manifest.Entry, bool)
	// MeasureDistances returns the round trips from this server to the regions of caches.
	MeasureDistances func(caches map[string][]schedule.Mirror) []protocol.Distance
	// MaxChainBytes bounds the transitions of one answer. Zero means [certificate.MaxChainPartBytes].
	MaxChainBytes int

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Handler serves the routes. It is safe for concurrent use.
type Handler struct {
	demand        schedule.Demand
	caches        atomic.Pointer[regionCaches]
	shardPaths    atomic.Pointer[shardPaths]
	hints         *hintTables
	config        Config
	mux           *http.ServeMux
	largeRequests *workqueue.Queue
	requests      *prometheus.CounterVec
}

// New returns a handler for every route under /v1/ that has no other owner.
func New(config Config) *Handler {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.MaxChainBytes = cmp.Or(config.MaxChainBytes, certificate.MaxChainPartBytes)
	h := &Handler{config: config, hints: newHintTables(), mux: http.NewServeMux()}
	h.largeRequests = workqueue.New(workqueue.Config{Name: "large answers", SlotCount: maxLargeRequestCount, MaxWait: largeRequestTimeout})
	h.requests = promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "mirrormesh_api_requests_total", Help: "Metadata requests, by route and HTTP status.",
	}, []string{"route", "status"})
	h.handleCBOR("POST "+protocol.QueryRoute, h.answerQuery)
	h.handleCBOR("GET "+protocol.SmallQueryRoute+"{query}", h.answerSmallQuery)
	h.handleCBOR("POST "+protocol.VersionsRoute, h.findVersions)
	h.handleCBOR("GET "+protocol.ChainRoute, h.limitConcurrency(h.getChain))
	h.handleCBOR("GET "+protocol.AttestationsRoute, h.limitConcurrency(h.getAttestations))
	h.handleJSON("GET "+protocol.IdentityRoute, h.getIdentity)
	h.handleJSON("GET "+protocol.EpochRoute, h.getNewestEpoch)
	h.handleJSON("GET "+protocol.EpochsRoute+"{epoch}", h.getEpoch)
	h.handleJSON("GET "+protocol.ServersRoute, h.limitConcurrency(h.getServers))
	h.handleJSON("GET "+protocol.HoldersRoute+"{id}", h.getHolders)
	h.handleJSON("GET "+protocol.StatusRoute, h.getStatus)
	h.handleJSON("GET "+protocol.EvidenceRoute+"/{server}", h.getEvidence)
	h.handleJSON("POST "+protocol.EvidenceRoute, h.submitEvidence)
	h.mux.HandleFunc(unknownRoutePattern, h.refuseUnknownRoute)
	return h
}

// refuseUnknownRoute answers 405 if another method has a route for the path, and otherwise 404.
func (h *Handler) refuseUnknownRoute(writer http.ResponseWriter, request *http.Request) {
	err := newStatusError(http.StatusNotFound, "path=%.200q is not a route", request.URL.Path)
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost} {
		if _, pattern := h.mux.Handler(&http.Request{Method: method, URL: request.URL}); pattern != unknownRoutePattern {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) > 0 {
		writer.Header().Set("Allow", strings.Join(allowed, ", "))
		err = newStatusError(http.StatusMethodNotAllowed, "method=%.20q is not allowed: use %s", request.Method, allowed[0])
	}
	h.writeJSON(writer, unknownRoutePattern, nil, err)
}

var errStarting = newStatusError(http.StatusServiceUnavailable, "the server is starting, and has not yet caught up with its peers")

// callIfReady refuses a request until the server has caught up, since an old or empty disk would
// give old answers. Peers bootstrap from the identity, so that route answers at once.
func (h *Handler) callIfReady(serve endpoint, request *http.Request) (any, error) {
	select {
	case <-h.config.Catchup.CaughtUp():
	default:
		if request.URL.Path != protocol.IdentityRoute {
			return nil, errStarting
		}
	}
	return serve(request)
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == protocol.EpochRoute {
		writer.Header().Set(download.EpochHeader, strconv.FormatUint(h.config.Ledger.Current().Header.Epoch, 10))
	}
	h.mux.ServeHTTP(writer, request)
}

// endpoint returns the value of a successful response. An error other than a *statusError is a 500.
type endpoint func(*http.Request) (any, error)

type statusError struct {
	status int
	error
}

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status, publicerror.Errorf(format, arguments...)}
}

// classifyError returns the status and the public text of err.
func (h *Handler) classifyError(pattern string, err error) (int, string) {
	if known, ok := errors.AsType[*statusError](err); ok && known.status < http.StatusInternalServerError {
		return known.status, known.Error()
	} else if ok {
		return known.status, publicerror.Describe(known.error, h.config.Logger)
	}
	if errors.Is(err, workqueue.ErrBusy) {
		return http.StatusServiceUnavailable, err.Error()
	}
	if errors.Is(err, ledger.ErrClosed) || errors.Is(err, context.Canceled) {
		return http.StatusServiceUnavailable, "the server is stopping"
	}
	h.config.Logger.Warn("metadata request failed", "route", pattern, "error", err)
	return http.StatusInternalServerError, publicerror.InternalText
}

func (h *Handler) handleCBOR(pattern string, serve endpoint) {
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if value, err := h.callIfReady(serve, request); err != nil {
			if !errors.Is(err, errStarting) { // The client may still read objects here.
				writer.Header().Set(download.EpochHeader, strconv.FormatUint(h.config.Ledger.Current().Header.Epoch, 10))
			}
			status, text := h.classifyError(pattern, err)
			h.writeResponse(writer, pattern, status, "text/plain; charset=utf-8", []byte(text+"\n"))
		} else {
			h.writeResponse(writer, pattern, http.StatusOK, protocol.ContentType, signing.Encode(value))
		}
	})
}

func (h *Handler) handleJSON(pattern string, serve endpoint) {
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		value, err := h.callIfReady(serve, request)
		h.writeJSON(writer, pattern, value, err)
	})
}

// writeJSON sends value, or err if that is not nil.
func (h *Handler) writeJSON(writer http.ResponseWriter, pattern string, value any, err error) {
	status, body := http.StatusOK, []byte(nil)
	if encoded, ok := value.(json.RawMessage); ok {
		body = encoded
	} else if err == nil {
		body, err = json.Marshal(value)
		body = append(body, '\n')
	}
	if err != nil {
		var report protocol.ErrorReport
		status, report.Error = h.classifyError(pattern, err)
		body, _ = json.Marshal(report) // A string always encodes.
	}
	h.writeResponse(writer, pattern, status, "application/json", body)
}

func (h *Handler) writeResponse(writer http.ResponseWriter, pattern string, status int, contentType string, body []byte) {
	h.requests.WithLabelValues(pattern, strconv.Itoa(status)).Inc()
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A failure means that the client has gone.
}

func (h *Handler) limitConcurrency(serve endpoint) endpoint {
	return func(request *http.Request) (any, error) {
		slot, err := h.largeRequests.Acquire(request.Context())
		if err != nil {
			return nil, err
		}
		defer slot.Release()
		return serve(request)
	}
}

func readBody(request *http.Request, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBytes+1))
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "read the body: %w", err)
	}
	if int64(len(body)) > maxBytes {
		return nil, newStatusError(http.StatusRequestEntityTooLarge, "the body exceeds maxBytes=%d", maxBytes)
	}
	return body, nil
}
