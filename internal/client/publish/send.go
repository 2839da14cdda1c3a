package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

const (
	// probeInterval separates the requests that show whether a server that has a large change is alive.
	probeInterval = time.Second
	// A server is given up after firstStallTimeout without an answer or a write. Each such server
	// adds stallTimeoutStep for the next, in case the path is slow.
	firstStallTimeout = 3 * time.Second
	stallTimeoutStep  = time.Second
)

// changeSender sends one change, possibly to several servers. It is safe for concurrent use.
type changeSender struct {
	client *session.Client
	link   *upload.Link
	// byteCount is the length of the change with its first base epoch.
	byteCount int
	// restartTimeout is called while the change is still being sent for the first time.
	restartTimeout func()

	mutex sync.Mutex
	// writtenBytes is the most that one request has written.
	writtenBytes int64
	silentCount  int
}

func (s *changeSender) isLarge() bool { return s.byteCount > protocol.MaxSmallChangeBytes }

// postRebasedChange is postChange for a change that target has just rejected as fenced. Of a large one it sends only signed, if that suffices.
func (s *changeSender) postRebasedChange(ctx context.Context, target *session.Server, change changeset.Change, signed signing.Signed[changeset.Submission]) ([]byte, error) {
	if s.isLarge() {
		data, err := s.client.CallServer(ctx, target.URL, http.MethodPost, protocol.RebaseRoute, signing.Encode(signed), protocol.MaxChangeResultSize)
		if status, hasStatus := errors.AsType[*download.StatusError](err); !hasStatus || status.Status != http.StatusNotFound {
			return data, err
		}
	}
	return s.postChange(ctx, target, change)
}

// postChange returns the answer of target. The time to send a large change counts toward no timeout,
// and since its hedge is late, the request ends as soon as target is silent.
func (s *changeSender) postChange(ctx context.Context, target *session.Server, change changeset.Change) ([]byte, error) {
	c, body := s.client, signing.Encode(change)
	if !s.isLarge() {
		return c.CallTarget(ctx, target, http.MethodPost, protocol.ChangesRoute, body, protocol.MaxChangeResultSize)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel(nil)
	call := &changeCall{changeSender: s, flow: s.link.BeginPriorityFlow(int64(len(body)))}
	defer call.flow.Finish(false)
	call.writeTime.Store(new(time.Now()))
	call.aliveTime.Store(new(time.Now()))
	tasks.Go(func() { call.probeServer(ctx, target) })
	tasks.Go(func() { cancel(call.waitForTimeout(ctx)) })

	openBody := func() (io.ReadCloser, error) {
		return io.NopCloser(&changeBody{ctx: ctx, call: call, source: bytes.NewReader(body)}), nil
	}
	request, err := http.NewRequestWithContext(target.Call.TraceHTTP(ctx), http.MethodPost, target.URL+protocol.ChangesRoute, nil)
	if err != nil {
		return nil, err
	}
	request.Body, _ = openBody() // It returns no error.
	request.GetBody, request.ContentLength = openBody, int64(len(body))
	request.Header.Set("Content-Type", protocol.ContentType)
	request.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a closed idle connection.
	response, err := c.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return download.ReadResponse(response, protocol.MaxChangeResultSize)
}

// changeCall is one request with a large change.
type changeCall struct {
	*changeSender
	flow *upload.Flow
	// writeTime is that of the last write or pause, and aliveTime that of the last of these or of an answered probe.
	writeTime, aliveTime atomic.Pointer[time.Time]
}

func (c *changeCall) probeServer(ctx context.Context, target *session.Server) {
	for wakeup.Sleep(ctx, probeInterval) == nil {
		_, err := fetchServerEpoch(ctx, c.client, target)
		if _, isRefusal := errors.AsType[*download.StatusError](err); err == nil || isRefusal {
			c.aliveTime.Store(new(time.Now()))
		}
	}
}

// waitForTimeout returns the reason to end the request.
func (c *changeCall) waitForTimeout(ctx context.Context) error {
	c.mutex.Lock()
	stallTimeout := firstStallTimeout + time.Duration(c.silentCount)*stallTimeoutStep
	c.mutex.Unlock()
	for wakeup.Sleep(ctx, probeInterval/4) == nil {
		if c.link.MeasureIdleTime(*c.writeTime.Load()) > session.CallTimeout {
			return session.ErrCallTimeout
		}
		if c.link.MeasureIdleTime(*c.aliveTime.Load()) > stallTimeout {
			c.mutex.Lock()
			c.silentCount++
			c.mutex.Unlock()
			return fmt.Errorf("the server was silent for timeout=%v", stallTimeout)
		}
	}
	return context.Cause(ctx)
}

// recordWrite notes that the request has written byteCount bytes, or is paused there.
func (c *changeCall) recordWrite(byteCount int64) {
	c.writeTime.Store(new(time.Now()))
	c.aliveTime.Store(new(time.Now()))
	c.flow.RecordWritten(byteCount)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if byteCount >= c.writtenBytes && c.writtenBytes < int64(c.byteCount) {
		c.writtenBytes = byteCount
		c.restartTimeout()
	}
}

type changeBody struct {
	ctx    context.Context
	call   *changeCall
	source *bytes.Reader
}

func (b *changeBody) Read(buffer []byte) (int, error) {
	recordWrite := func() { b.call.recordWrite(b.source.Size() - int64(b.source.Len())) }
	if b.source.Len() > 0 {
		b.call.flow.WaitForTurn(b.ctx, recordWrite)
		defer recordWrite()
	}
	return b.source.Read(buffer)
}
