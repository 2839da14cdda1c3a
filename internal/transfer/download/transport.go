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
)

// readerPool holds buffers that take a typical response in one system call.
var readerPool = sync.Pool{New: func() any { return &responseReader{Reader: bufio.NewReaderSize(nil, 2*content.GroupSize)} }}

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
	return append(request, "User-Agent: mirrormesh\r\nAccept-Encoding: identity\r\n\r\n"...)
}

func (q *ObjectQuery) maxBodyLength() int64 { return q.Span.Length + content.MaxProofSize }

// get sends query to the mirror at baseURL and passes the response to consume,
// all on the calling goroutine. It never follows a redirect.
func (p *connectionPool) get(ctx context.Context, baseURL string, query outgoingRequest, consume consumer) error {
	if idle := p.takeIdle(baseURL); idle != nil {
		if err := p.exchange(idle, query, consume, context.AfterFunc(ctx, idle.close)); !isClosedByMirror(err) {
			return err
		}
	}
	return p.getOnNewConnection(ctx, baseURL, query, consume)
}

// isClosedByMirror reports whether err may mean that a connection was closed while it was idle.
func isClosedByMirror(err error) bool {
	return errors.Is(err, errNoResponse) && !errors.Is(err, errStalled) && !errors.Is(err, net.ErrClosed)
}

func (p *connectionPool) getOnNewConnection(ctx context.Context, baseURL string, query outgoingRequest, consume consumer) error {
	target, err := p.findEndpoint(baseURL)
	if err != nil {
		return err
	}
	for {
		idle, err := p.waitForConnection(ctx, target)
		if err != nil {
			return err
		} else if idle == nil {
			return p.dialAndExchange(ctx, target, query, consume)
		}
		if err := p.exchange(idle, query, consume, context.AfterFunc(ctx, idle.close)); !isClosedByMirror(err) {
			return err
		}
	}
}

// dialAndExchange releases the caller's pending connection with the response's header or an error.
func (p *connectionPool) dialAndExchange(ctx context.Context, target *endpoint, query outgoingRequest, consume consumer) (err error) {
	isPending, start := true, time.Now()
	defer func() {
		if isPending {
			p.releasePending(target, ctx.Err() == nil && !isTimeout(err))
		}
	}()
	fresh, err := p.dial(ctx, target)
	if ctx.Err() == nil {
		p.recordDial(target, err)
	}
	if err != nil {
		return err
	}
	return p.exchange(fresh, query, func(header responseHeader, body io.Reader) error {
		isPending = false
		p.releasePending(target, true)
		p.recordConnectLatency(time.Since(start))
		return consume(header, body)
	}, context.AfterFunc(ctx, fresh.close))
}

// exchange makes one request, and then returns c to the pool or closes it. Until exchange calls
// stopWatching, another goroutine may close c; stopWatching reports whether none will.
func (p *connectionPool) exchange(c *connection, query outgoingRequest, consume consumer, stopWatching func() bool) error {
	reader := readerPool.Get().(*responseReader)
	reader.Reset(c)
	isReusable, err := c.exchange(reader, query, consume, &p.refusals)
	if stopWatching() && isReusable && reader.Buffered() == 0 {
		p.putIdle(c)
	} else {
		c.close()
	}
	reader.Reset(nil)
	readerPool.Put(reader)
	return err
}

// connection is an HTTP/1.1 connection with at most one request in progress.
type connection struct {
	stream   net.Conn
	socket   net.Conn
	endpoint *endpoint
	// stallTimeout starts again whenever bytesUntilProgress more bytes have arrived.
	stallTimeout       time.Duration
	bytesUntilProgress int
	hasUsedGrace       bool
	// readLimit bounds the bytes that may still be read for the current response.
	readLimit int64
	idleSince time.Time
}

// close skips the TLS close notification, whose write could block.
func (c *connection) close() {
	if err := c.socket.Close(); !errors.Is(err, net.ErrClosed) {
		openConnectionCount.Add(-1)
	}
}

func (c *connection) restartStallTimeout() error {
	c.bytesUntilProgress, c.hasUsedGrace = content.GroupSize, false
	return c.stream.SetDeadline(time.Now().Add(c.stallTimeout))
}

func (c *connection) Read(data []byte) (int, error) {
	if c.readLimit <= 0 {
		return 0, errors.New("the response is longer than any valid one")
	}
	if c.bytesUntilProgress <= 0 {
		if err := c.restartStallTimeout(); err != nil {
			return 0, err
		}
	}
	count, err := c.stream.Read(data)
	// The timeout may have passed while this process was paused or starved.
	if count == 0 && !c.hasUsedGrace && errors.Is(err, os.ErrDeadlineExceeded) && c.stream.SetDeadline(time.Now().Add(c.stallTimeout/4)) == nil {
		c.hasUsedGrace = true
		count, err = c.stream.Read(data)
	}
	c.readLimit -= int64(count)
	c.bytesUntilProgress -= count
	if err != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		err = errStalled
	}
	return count, err
}

func (c *connection) exchange(reader *responseReader, query outgoingRequest, consume consumer, refusals *refusalStreak) (isReusable bool, err error) {
	c.readLimit = maxResponseHeaderBytes
	request := acquireBuffer(0)
	err = c.restartStallTimeout()
	if err == nil {
		_, err = c.stream.Write(query.appendRequest(request.data, c.endpoint))
	}
	request.release()
	if err == nil {
		_, err = reader.Peek(1)
	}
	if err != nil {
		return false, fmt.Errorf("%w: %w", errNoResponse, err)
	}
	header, body, err := reader.readResponse()
	if err != nil {
		return false, err
	}
	refusals.recordResponse(header.status)
	// The factor leaves room for a proxy's chunk headers.
	c.readLimit = 2*query.maxBodyLength() + maxDrainedBytes
	err = consume(header, body)
	if header.isLast || header.status < http.StatusOK || err != nil && header.status < http.StatusMultipleChoices {
		return false, err
	}
	// Waiting for the rest of a refusal would delay the request to the next mirror.
	if err != nil && (header.contentLength < 0 || header.contentLength > int64(reader.Buffered())) {
		return false, err
	}
	return drainBody(body), err
}
