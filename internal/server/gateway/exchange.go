package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// exchange is the seam between the handlers and an HTTP server. The server
// closes the connection if a handler writes less than it announced.
type exchange interface {
	// requestHeader joins the values of a request field, given by its canonical name.
	requestHeader(name string) string
	// getDate returns a time that is not after the response's Date.
	getDate() time.Time
	// addHeader adds a response field. value is free of CR and LF.
	addHeader(name, value string)
	// writeHeader ends the response header. A negative contentLength is omitted.
	writeHeader(status int, contentLength int64)
	// bufferBody adds a short prefix to the next write.
	bufferBody(data []byte)
	// flush sends the header and what is buffered. After a failure, the next write fails.
	flush()
	io.Writer
	// writeFile sends part of a file, without a copy where that is possible.
	// It does not use the file's position, so the file may be shared.
	writeFile(file *os.File, offset, length int64) error
}

// maxCopyBlockBytes is the largest unit in which copyFile reads.
const maxCopyBlockBytes = 64 << 10

// copyFile is writeFile for a connection without sendfile.
func copyFile(output io.Writer, memory *bandwidth.Memory, file *os.File, offset, length int64) error {
	block := memory.GetBuffer(min(length, maxCopyBlockBytes))
	defer memory.PutBuffer(block)
	blockSize := int64(len(*block))
	for end := offset + length; offset < end; offset += blockSize {
		data := (*block)[:min(blockSize, end-offset)]
		if count, err := file.ReadAt(data, offset); count < len(data) {
			return err
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
	}
	return nil
}

// request is a GET or HEAD of one of the gateway's routes.
type request struct {
	exchange
	clientTraits
	ctx    context.Context
	isHead bool
	// path is decoded, and lacks the public URL's prefix and the version.
	path, rawQuery string
	// version is nil outside versionRoute.
	version *versionTag
	// livePath is set if the URL, without its version, names the live file of that path.
	livePath string
	// isPinned is set if the request names an epoch, isByHash if its route names a hash, and isBySHA256 for that kind.
	isPinned, isByHash, isBySHA256 bool
	// isUnconfirmed is set if the epoch of the response may not be the newest.
	isUnconfirmed bool
	// remoteAddress is the other end of the connection, which may be a proxy.
	remoteAddress netip.AddrPort
	// socket is nil if the gateway does not own the connection.
	socket *clientSocket
	// paced is the storage of exchange, after startPacing.
	paced pacedExchange
}

// route is a path prefix and the handler of what follows it. A handler returns
// an error only if it has not begun its response.
type route struct {
	prefix string
	handle func(g *Gateway, r *request, rest string) error
}

var routes = []route{
	{download.ObjectsRoute, (*Gateway).serveObject},
	{protocol.SmallQueryRoute, (*Gateway).serveQuery},
	{"/files/", (*Gateway).serveLatestPath},
	{"/blake3/", (*Gateway).serveBLAKE3},
	{"/sha256/", (*Gateway).serveSHA256},
	{"/metalink/", (*Gateway).serveMetalink},
	{"/epochs/", (*Gateway).servePinnedPath},
	{versionRoute, (*Gateway).serveVersionRoute},
}

// rootRoute matches only its exact path.
var rootRoute = route{"/files", (*Gateway).serveLatestRoot}

// findRoute returns the route of a decoded path, or nil.
func findRoute(path string) *route {
	if path == rootRoute.prefix {
		return &rootRoute
	}
	for index := range routes {
		if strings.HasPrefix(path, routes[index].prefix) {
			return &routes[index]
		}
	}
	return nil
}

// trimPathPrefix removes the public URL's path prefix if path has it.
func (g *Gateway) trimPathPrefix(path string) string {
	if rest, ok := strings.CutPrefix(path, g.pathPrefix); ok && strings.HasPrefix(rest, "/") {
		return rest
	}
	return path
}

// dispatch answers r, whose decoded path belongs to matched.
func (g *Gateway) dispatch(matched *route, r *request, path string) {
	r.path, r.clientTraits = path, identifyClient(r.exchange)
	g.startPacing(r, path)
	r.allowOtherOrigins()
	var err error
	// An object read may have a token, which has to be verified first.
	if matched.prefix != download.ObjectsRoute {
		err = g.admitMetadata(r)
	}
	if err == nil {
		err = matched.handle(g, r, path[len(matched.prefix):])
	}
	if err != nil {
		g.writeError(r, err)
	}
}

// statusError is a refusal with its own HTTP status.
type statusError struct {
	status     int
	message    string
	retryAfter time.Duration
}

func (e *statusError) Error() string { return e.message }

func newStatusError(status int, format string, arguments ...any) error {
	return &statusError{status: status, message: fmt.Sprintf(format, arguments...)}
}

func (g *Gateway) writeError(r *request, err error) {
	status, retryAfter, message := http.StatusServiceUnavailable, time.Second, err.Error()
	if refusal, ok := errors.AsType[*statusError](err); ok {
		status, retryAfter = refusal.status, refusal.retryAfter
	} else if errors.Is(err, ErrNotFound) || errors.Is(err, ErrIsDirectory) {
		status = http.StatusNotFound
	} else if errors.Is(err, ErrRetired) {
		status = http.StatusGone
	} else if errors.Is(err, errResponseMemoryFull) {
		r.paced.isRefused = true // Readers then take it for an overload.
	} else {
		message = publicerror.Describe(markUnavailable(err), g.config.Logger)
	}
	if status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests {
		r.addHeader("Retry-After", strconv.FormatInt(int64((retryAfter+time.Second-1)/time.Second), 10))
	}
	g.metrics.countRefusal(status)
	if r.isS3() {
		r.writeS3Error(status, findS3ErrorCode(status), message)
		return
	}
	r.writeText(status, message)
}

// maxNamedServerCount bounds the servers in the text of a 503.
const maxNamedServerCount = 24

// markUnavailable adds a public text to the failure of a read, whose own text may name local addresses.
func markUnavailable(err error) error {
	if failed, ok := errors.AsType[*download.Error](err); ok {
		var asked []string
		for _, failure := range failed.Failures[:min(len(failed.Failures), maxNamedServerCount)] {
			asked = append(asked, failure.Mirror.URL)
		}
		return errors.Join(err, publicerror.Errorf("unavailable: no verified answer from servers=%q", asked))
	}
	for _, cause := range []error{download.ErrUnavailable, cache.ErrFull} {
		if errors.Is(err, cause) {
			return errors.Join(err, publicerror.Errorf("%w", cause))
		}
	}
	return err
}

// writeText sends a message that no cache may keep: a missing file may be saved
// in the next epoch, and a retired one published again.
func (r *request) writeText(status int, message string) {
	r.addContentType("text/plain; charset=utf-8")
	r.addHeader("Cache-Control", "no-store")
	r.writeHeader(status, int64(len(message)+1))
	if !r.isHead {
		_, _ = io.WriteString(r, message+"\n") // The server closes a broken connection.
	}
}

// addContentType also forbids a browser to guess another type.
func (r *request) addContentType(contentType string) {
	r.addHeader("Content-Type", contentType)
	r.addHeader("X-Content-Type-Options", "nosniff")
}
