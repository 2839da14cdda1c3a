// Package statusrelay lets a gateway on a reader's machine answer the /v1/ routes, unverified, from a server.
package statusrelay

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// Header names the server whose unverified answer a response repeats.
	Header          = "Mirrormesh-Relayed-From"
	relayTimeout    = 5 * time.Second
	maxRelayedBytes = 16 << 20
	maxRelayTries   = 8
)

// relay repeats the status routes of the first server that answers.
type relay struct {
	serverURLs []string
	client     *http.Client
	// preferred is the index of the server that answered last.
	preferred atomic.Int64
}

// New returns the Fallback of a gateway on a reader's machine. It relays
// /v1/ to one of serverURLs and marks the answers with Header. It does not
// relay a dashboard, whose script could replace verified bytes in a browser.
func New(serverURLs []string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Location", "files/") // http.Redirect would make it absolute, and lose a proxy's path prefix.
		writer.WriteHeader(http.StatusFound)
	})
	mux.Handle("/v1/", &relay{serverURLs: serverURLs, client: &http.Client{
		Timeout:       relayTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}})
	return mux
}

func (r *relay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRelayedBytes))
	if err != nil {
		writeRelayError(writer, http.StatusBadRequest, err)
		return
	}
	failures := []error{errors.New("no server answered")}
	first := int(r.preferred.Load())
	for try := range min(len(r.serverURLs), maxRelayTries) {
		index := (first + try) % len(r.serverURLs)
		r.preferred.Store(int64(index))
		err = r.forward(writer, request, body, r.serverURLs[index])
		if err == nil {
			return
		}
		failures = append(failures, err)
	}
	writeRelayError(writer, http.StatusServiceUnavailable, errors.Join(failures...))
}

// forward writes nothing if it returns an error.
func (r *relay) forward(writer http.ResponseWriter, request *http.Request, body []byte, serverURL string) error {
	forwarded, err := http.NewRequestWithContext(request.Context(), request.Method, strings.TrimRight(serverURL, "/")+request.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := r.client.Do(forwarded)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxRelayedBytes))
	if err == nil && response.StatusCode >= http.StatusInternalServerError {
		err = errors.New(response.Status)
	} else if err == nil && isForeignResponse(request, response) {
		err = fmt.Errorf("status=%d is not a mirror's response", response.StatusCode)
	}
	if err != nil {
		return fmt.Errorf("server %s: %w", serverURL, err)
	}
	contentType := "text/plain; charset=utf-8"
	if strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		contentType = "application/json"
	}
	for _, name := range []string{"Allow", download.EpochHeader} {
		if value := response.Header.Get(name); value != "" {
			writer.Header().Set(name, value)
		}
	}
	writer.Header().Set(Header, serverURL)
	writeRelayResponse(writer, response.StatusCode, contentType, answer)
	return nil
}

// isForeignResponse recognizes a web server that has replaced a mirror. Under /v1/, a mirror sends
// no HTML and no redirect, and marks its refusals as no-store, except on the routes that it always admits, which have no 404.
func isForeignResponse(request *http.Request, response *http.Response) bool {
	status, header := response.StatusCode, response.Header
	isAdmitted := httpserver.IsAlwaysAdmitted(request.URL.Path)
	mayLackMark := status == http.StatusMethodNotAllowed || (request.Method == http.MethodPost && isAdmitted && status != http.StatusNotFound)
	return status/100 == 3 || strings.HasPrefix(header.Get("Content-Type"), "text/html") ||
		(status >= http.StatusBadRequest && !mayLackMark && !strings.Contains(header.Get("Cache-Control"), "no-store"))
}

func writeRelayError(writer http.ResponseWriter, status int, err error) {
	body, _ := json.Marshal(protocol.ErrorReport{Error: err.Error()}) // A string always encodes.
	writeRelayResponse(writer, status, "application/json", body)
}

// writeRelayResponse sets the same fields as a server does.
func writeRelayResponse(writer http.ResponseWriter, status int, contentType string, body []byte) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	if len(body) > 0 { // The answer to HEAD has no body to measure.
		header.Set("Content-Length", strconv.Itoa(len(body)))
	}
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A failure means that the client has gone.
}
