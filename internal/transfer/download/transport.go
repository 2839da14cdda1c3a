package download

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	maxResponseHeaderBytes = 16 << 10
	// maxDrainedBytes is the largest unread body that does not cost the connection.
	maxDrainedBytes = 4 << 10
	// readerFields ends the header of a reader's request.
	readerFields = "User-Agent: mirrormesh\r\nAccept-Encoding: identity\r\n\r\n"
)

// responsePool holds buffers that take a typical response in one system call.
var responsePool = sync.Pool{New: func() any {
	return &openResponse{reader: responseReader{Reader: bufio.NewReaderSize(nil, 2*content.GroupSize)}}
}}

// errNoResponse marks a failure before the first byte of a response.
var errNoResponse = errors.New("no response")

// consumer reads a response. body is valid only during the call.
type consumer func(header responseHeader, body io.Reader) error

// outgoingRequest is a GET that is safe to repeat.
type outgoingRequest interface {
	appendRequest(request []byte, target *endpoint) []byte
	maxBodyLength() int64
}

func (q *ObjectQuery) appendRequest(request []byte, target *endpoint) []byte {
	request = append(q.AppendTarget(append(request, target.requestPrefix...)), target.requestSuffix...)
	return append(request, readerFields...)
}

func (q *ObjectQuery) maxBodyLength() int64 { return q.Span.Length + content.MaxProofSize }

// get sends query to the mirror at baseURL and passes the response to consume, all on the calling
// goroutine. It never follows a redirect. onConnection, if set, is called when a new connection is
// ready, and reports whether the request is still needed.
func (p *connectionPool) get(ctx context.Context, baseURL string, query outgoingRequest, onConnection func(segmentBytes int) bool, consume consumer) error {
	response, err := p.open(ctx, baseURL, query, onConnection)
	if err != nil {
		return err
	}
	return response.finish(consume(response.header, response.body))
}

// open is get up to the response's header. The connection is closed when ctx ends.
func (p *connectionPool) open(ctx context.Context, baseURL string, query outgoingRequest, onConnection func(segmentBytes int) bool) (*openResponse, error) {
	if idle := p.takeIdle(baseURL); idle != nil {
		response, err := p.exchange(ctx, idle, query)
		if err == nil && response.header.status == http.StatusRequestTimeout { // A proxy may send it before it closes an idle connection.
			err = response.finish(errNoResponse)
		}
		if errors.Is(err, errNoResponse) && errors.Is(err, errStalled) {
			p.discardIdle(baseURL) // The other idle connections may be dead too.
		}
		if !isClosedByMirror(err) {
			return response, err
		}
	}
	target, err := p.findEndpoint(baseURL)
	if err != nil {
		return nil, err
	}
	fresh, err := p.dial(ctx, target)
	if err != nil {
		return nil, err
	}
	if onConnection != nil && !onConnection(fresh.socket.segmentBytes) {
		p.putIdle(fresh)
		return nil, errNotNeeded
	}
	return p.exchange(ctx, fresh, query)
}

// isClosedByMirror reports whether err may mean that a connection was closed while it was idle.
func isClosedByMirror(err error) bool {
	return errors.Is(err, errNoResponse) && !errors.Is(err, errStalled) && !errors.Is(err, net.ErrClosed)
}

// exchange makes one request, and closes c after an error.
func (p *connectionPool) exchange(ctx context.Context, c *connection, query outgoingRequest) (_ *openResponse, err error) {
	r := responsePool.Get().(*openResponse)
	r.pool, r.connection, r.stopWatching = p, c, context.AfterFunc(ctx, c.close)
	r.reader.Reset(c)
	r.header, r.body, err = c.exchange(&r.reader, query)
	if err != nil {
		r.release(false)
		return nil, err
	}
	return r, nil
}

// openResponse is a response whose header has been read. Its one owner calls finish, or lets its context end.
type openResponse struct {
	header responseHeader
	body   io.Reader

	pool         *connectionPool
	connection   *connection
	reader       responseReader
	stopWatching func() bool
}

// replaceContext makes the end of ctx close the connection, in place of the earlier context.
func (r *openResponse) replaceContext(ctx context.Context) {
	if r.stopWatching() {
		r.stopWatching = context.AfterFunc(ctx, r.connection.close)
	}
}

// finish returns the connection to the pool or closes it. It returns err, the result of reading the body.
func (r *openResponse) finish(err error) error {
	header := &r.header
	isLast := header.isLast || header.status == http.StatusRequestTimeout || header.status < http.StatusOK
	// Waiting for the rest of a refusal would delay the request to the next mirror.
	isWholeRefusal := header.status >= http.StatusMultipleChoices && header.contentLength >= 0 && header.contentLength <= int64(r.reader.Buffered())
	r.release(!isLast && (err == nil || isWholeRefusal) && drainBody(r.body))
	return err
}

func (r *openResponse) release(isReusable bool) {
	c := r.connection
	if r.stopWatching() && isReusable && r.reader.Buffered() == 0 && c.stream.SetDeadline(time.Time{}) == nil {
		r.pool.putIdle(c)
	} else {
		c.close()
	}
	r.reader.Reset(nil)
	*r = openResponse{reader: responseReader{Reader: r.reader.Reader, parsed: r.reader.parsed}}
	responsePool.Put(r)
}

// connection is an HTTP/1.1 connection with at most one request in progress.
type connection struct {
	stream   net.Conn
	socket   *readerSocket
	endpoint *endpoint
	// stallTimeout starts again whenever bytesUntilProgress more bytes have arrived.
	stallTimeout       time.Duration
	bytesUntilProgress int
	hasUsedGrace       bool
	// stallAt is the end of that timeout. The deadline of stream may be earlier, since moving it can wake a thread.
	stallAt time.Time
	// readLimit bounds the bytes that may still be read for the current response.
	readLimit int64
	// maxResponseBytes is its longest response, to which its TCP window has grown.
	maxResponseBytes int64
	idleSince        time.Time
}

// close skips the TLS close notification, whose write could block.
func (c *connection) close() {
	if err := c.socket.Close(); !errors.Is(err, net.ErrClosed) {
		openConnectionCount.Add(-1)
	}
}

func (c *connection) restartStallTimeout() {
	c.bytesUntilProgress, c.hasUsedGrace, c.stallAt = content.GroupSize, false, time.Now().Add(c.stallTimeout)
}

// extendDeadline follows a read that has timed out, and reports whether the response may continue.
func (c *connection) extendDeadline() bool {
	c.socket.pauseCoalescing()
	if now := time.Now(); !now.Before(c.stallAt) {
		if c.hasUsedGrace {
			return false
		}
		// The timeout may have passed while this process was paused or starved.
		c.hasUsedGrace, c.stallAt = true, now.Add(c.stallTimeout/4)
	}
	return c.stream.SetDeadline(c.stallAt) == nil
}

func (c *connection) Read(data []byte) (int, error) {
	if c.readLimit <= 0 {
		return 0, errors.New("the response is longer than any valid one")
	}
	if c.bytesUntilProgress <= 0 {
		c.restartStallTimeout()
	}
	count, err := c.stream.Read(data)
	for err != nil && errors.Is(err, os.ErrDeadlineExceeded) && c.extendDeadline() {
		if err = nil; count == 0 {
			count, err = c.stream.Read(data)
		}
	}
	c.readLimit -= int64(count)
	c.bytesUntilProgress -= count
	if err != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		err = errStalled
	}
	return count, err
}

// exchange writes the request and reads the header of the response.
func (c *connection) exchange(reader *responseReader, query outgoingRequest) (header responseHeader, body io.Reader, err error) {
	c.readLimit, c.socket.response = maxResponseHeaderBytes, socketResponse{}
	request := acquireBuffer(0)
	c.restartStallTimeout()
	err = c.stream.SetDeadline(c.stallAt)
	if err == nil {
		_, err = c.stream.Write(query.appendRequest(request.data, c.endpoint))
	}
	request.release()
	if err == nil {
		_, err = reader.Peek(1)
	}
	if err != nil {
		return header, nil, fmt.Errorf("%w: %w", errNoResponse, err)
	}
	header, body, err = reader.readResponse()
	// The factor leaves room for a proxy's chunk headers.
	c.readLimit = 2*query.maxBodyLength() + maxDrainedBytes
	c.maxResponseBytes = max(c.maxResponseBytes, header.contentLength)
	c.socket.response.contentLength, reader.body.socket = header.contentLength, c.socket
	return header, body, err
}
