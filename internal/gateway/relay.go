package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// RelayHeader names the server whose unverified answer a response repeats.
	RelayHeader     = "Mirrormesh-Relayed-From"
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

// NewRelay returns the Fallback of a gateway on a reader's machine. It relays
// /v1/ to one of serverURLs and marks the answers with RelayHeader. It does not
// relay a dashboard, whose script could replace verified bytes in a browser.
func NewRelay(serverURLs []string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", http.RedirectHandler("files/", http.StatusFound))
	mux.Handle("/v1/", &relay{serverURLs: serverURLs, client: &http.Client{
		Timeout:       relayTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}})
	return mux
}

func (r *relay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRelayedBytes))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	failures := []error{errors.New("no server answered")}
	first := int(r.preferred.Load())
	for try := range min(len(r.serverURLs), maxRelayTries) {
		index := (first + try) % len(r.serverURLs)
		r.preferred.Store(int64(index))
		if err = r.forward(writer, request, body, r.serverURLs[index]); err == nil {
			return
		}
		failures = append(failures, err)
	}
	http.Error(writer, errors.Join(failures...).Error(), http.StatusServiceUnavailable)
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
	}
	if err != nil {
		return fmt.Errorf("server %s: %w", serverURL, err)
	}
	contentType := "text/plain; charset=utf-8"
	if strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		contentType = "application/json"
	}
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set(RelayHeader, serverURL)
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(answer) // The client has gone.
	return nil
}
