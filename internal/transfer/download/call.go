package download

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// Call is one request to one mirror. It reports its progress to the scheduler.
type Call struct {
	Mirror *Mirror
	// The caller sets IsUnconfirmed if the answer lacks the freshness certificate that it asked for.
	IsUnconfirmed bool
	// AnswerBytes counts what [Call.Get] has received of a body, also if it has failed.
	AnswerBytes int

	downloader *Downloader
	// attempt is nil for a request that the scheduler has not chosen.
	attempt *schedule.Attempt
	cancel  context.CancelFunc
	wake    func()
}

// updateAttempt calls update with the scheduler's mutex held, if the call has an attempt.
func (c *Call) updateAttempt(update func(now time.Time)) {
	if c.attempt != nil {
		c.downloader.mutex.Lock()
		defer c.downloader.mutex.Unlock()
		update(time.Now())
	}
}

// recordConnection reports whether the request is still needed.
func (c *Call) recordConnection(segmentBytes int) bool {
	isNeeded := true
	c.updateAttempt(func(now time.Time) { isNeeded = c.attempt.RecordConnection(now, segmentBytes) })
	return isNeeded
}

func (c *Call) recordHeader(header schedule.Header) {
	c.updateAttempt(func(now time.Time) { c.attempt.RecordHeader(now, header) })
}

// open sends request, and reports the header of the response to the scheduler.
func (c *Call) open(ctx context.Context, request outgoingRequest) (*openResponse, error) {
	response, err := c.downloader.pool.open(ctx, c.Mirror.URL, request, c.recordConnection)
	if err == nil {
		c.recordHeader(response.header.Header)
	}
	return response, err
}

// get sends request, and passes the response to consume on the calling goroutine.
func (c *Call) get(ctx context.Context, request outgoingRequest, consume consumer) error {
	response, err := c.open(ctx, request)
	if err != nil {
		return err
	}
	return response.finish(consume(response.header, response.body))
}

// Get sends a GET of route, which needs no escaping, over the connections that reads use, and
// returns a body of at most maxBytes. It verifies nothing. A status other than 200 is a [*StatusError].
func (c *Call) Get(ctx context.Context, route string, maxBytes int64) (data []byte, err error) {
	err = c.get(ctx, routeRequest{route: route, maxBytes: maxBytes}, func(header responseHeader, body io.Reader) (err error) {
		data, err = c.readAnswer(header, body, maxBytes)
		return err
	})
	return data, err
}

func (c *Call) readAnswer(header responseHeader, body io.Reader, maxBytes int64) ([]byte, error) {
	if header.status != http.StatusOK {
		refusal := header.describeRefusal()
		refusal.Text = readErrorText(body)
		return nil, refusal
	}
	return readBody(&countedBody{body, c}, header.contentLength, maxBytes)
}

// countedBody reports the bytes of an answer to the scheduler.
type countedBody struct {
	body io.Reader
	call *Call
}

func (b *countedBody) Read(data []byte) (int, error) {
	count, err := b.body.Read(data)
	b.call.AnswerBytes += count
	b.call.updateAttempt(func(now time.Time) { b.call.attempt.RecordBytes(now, int64(count), 0) })
	return count, err
}

// routeRequest is a GET of a fixed route.
type routeRequest struct {
	route    string
	maxBytes int64
}

func (r routeRequest) appendRequest(request []byte, target *endpoint) []byte {
	request = append(append(append(request, target.requestPrefix...), r.route...), target.requestSuffix...)
	return append(request, readerFields...)
}

func (r routeRequest) maxBodyLength() int64 { return r.maxBytes }
