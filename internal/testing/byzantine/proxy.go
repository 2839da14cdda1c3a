package byzantine

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	proxyIdleConnectionCount = 64
	// trickleInterval separates the single bytes of a trickled body.
	trickleInterval = 500 * time.Millisecond
)

// middleware wraps the handler of the public listener.
type middleware = func(next http.Handler) http.Handler

// startProxy forwards the requests to the public listener through wrappers to the node at innerAddress.
func startProxy(public config.Public, innerAddress string, wrappers []middleware) (stop func() error, err error) {
	publicURL, err := url.Parse(public.URL)
	if err != nil {
		return nil, err
	}
	listener, err := openPublicListener(public)
	if err != nil {
		return nil, err
	}
	var handler http.Handler = &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = publicURL.Scheme, innerAddress
		},
		Transport: &http.Transport{
			MaxIdleConnsPerHost: proxyIdleConnectionCount, DisableCompression: true,
			TLSClientConfig: &tls.Config{ServerName: publicURL.Hostname()},
		},
		BufferPool: new(bufferPool),
		ErrorLog:   slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	for _, wrap := range wrappers {
		handler = wrap(handler)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	return func() error {
		closeErr := server.Close()
		if err := <-served; !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return closeErr
	}, nil
}

func openPublicListener(public config.Public) (net.Listener, error) {
	if public.CertificateFile == "" {
		return net.Listen("tcp", public.Listen)
	}
	certificate, err := tls.LoadX509KeyPair(public.CertificateFile, public.KeyFile)
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", public.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}})
}

// findInnerAddress returns the port after the admin port, which the test network reserves for this.
func findInnerAddress(adminAddress string) (string, error) {
	address, err := netip.ParseAddrPort(adminAddress)
	if err != nil {
		return "", fmt.Errorf("admin.listen=%q: %w", adminAddress, err)
	}
	return netip.AddrPortFrom(address.Addr(), address.Port()+1).String(), nil
}

// bufferPool implements [httputil.BufferPool].
type bufferPool struct{ pool sync.Pool }

const proxyBufferBytes = 64 << 10

func (p *bufferPool) Get() []byte {
	if buffer, ok := p.pool.Get().(*[proxyBufferBytes]byte); ok {
		return buffer[:]
	}
	return make([]byte, proxyBufferBytes)
}

func (p *bufferPool) Put(buffer []byte) { p.pool.Put((*[proxyBufferBytes]byte)(buffer)) }

// isContentRequest reports whether the response to request may carry the bytes of a file.
func isContentRequest(request *http.Request) bool {
	if isRelayRequest(request) {
		return true
	}
	return request.Method == http.MethodGet && !strings.HasSuffix(request.URL.Path, "/") &&
		slices.ContainsFunc([]string{download.ObjectsRoute, download.BatchRoute, "/files/", "/epochs/", "/version/", "/blake3/", "/sha256/"}, func(prefix string) bool {
			return strings.HasPrefix(request.URL.Path, prefix)
		})
}

func isRelayRequest(request *http.Request) bool {
	_, isRequested := protocol.ParseRelayParameters(request.URL.RawQuery)
	return isRequested
}

// parseObjectRequest returns the query of a request for a proof and bytes.
func parseObjectRequest(request *http.Request) (query download.ObjectQuery, ok bool) {
	idText, hasPrefix := strings.CutPrefix(request.URL.Path, download.ObjectsRoute)
	query, err := download.ParseObjectQuery(idText, request.URL.RawQuery)
	return query, hasPrefix && err == nil
}

// bodyEditor writes data, one part of a successful response's body, to output.
type bodyEditor func(ctx context.Context, output http.ResponseWriter, data []byte) error

// editBodies passes the successful responses to the selected requests through edit. It leaves the
// answer to a lookup intact, so that the reader goes on to the bytes after it.
func editBodies(isSelected func(*http.Request) bool, edit bodyEditor) middleware {
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isSelected(request) {
				writer = &editingWriter{ResponseWriter: writer, ctx: request.Context(), edit: edit, isLookup: isRelayRequest(request)}
			}
			next.ServeHTTP(writer, request)
		})
	}
}

type editingWriter struct {
	http.ResponseWriter
	ctx                context.Context
	edit               bodyEditor
	isLookup, isExempt bool
	// answerLength is the number of bytes that still precede those of the file.
	answerLength int
}

func (w *editingWriter) WriteHeader(status int) {
	w.answerLength, _ = strconv.Atoi(w.Header().Get(protocol.AnswerLengthHeader)) // It is 0 without the field.
	w.isExempt = status >= http.StatusMultipleChoices || (w.isLookup && w.answerLength == 0)
	w.ResponseWriter.WriteHeader(status)
}

func (w *editingWriter) Write(data []byte) (int, error) {
	if w.isExempt {
		return w.ResponseWriter.Write(data)
	}
	answerLength := min(w.answerLength, len(data))
	w.answerLength -= answerLength
	var err error
	if answerLength > 0 {
		_, err = w.ResponseWriter.Write(data[:answerLength])
		err = errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush())
	}
	if err == nil && answerLength < len(data) {
		err = w.edit(w.ctx, w.ResponseWriter, data[answerLength:])
	}
	return len(data), err
}
