package httpserver

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// pacedExchange sends each part of a body when the limiter grants it.
type pacedExchange struct {
	exchange
	ctx         context.Context
	limiter     *bandwidth.Limiter
	reportsLoad bool
	// write describes each write without hasLength, except for its size.
	write bandwidth.Response

	// These are the results of the last admission.
	flow          *bandwidth.Flow
	predictedWait time.Duration
	isRefused     bool

	// isUnpaced is set for the short text of a refusal or a redirect, which leaves at once.
	isUnpaced bool
	// hasLength is false for a body of unknown length, in which each write is a flow of its own.
	hasLength bool
	err       error
}

// startPacing makes r send through its pacedExchange.
func (r *Request) startPacing() {
	r.paced = pacedExchange{exchange: r.exchange, ctx: r.Context, limiter: r.server.config.Bandwidth, reportsLoad: strings.HasPrefix(r.Path, "/v1/"), write: bandwidth.Response{Class: pacing.Plain}}
	r.exchange = &r.paced
	if r.Socket != nil {
		r.Socket.MayUseReserve.Store(r.paced.reportsLoad)
	}
}

// addLoadHeader omits the header from a 503 with another cause than load, which readers treat differently.
func (e *pacedExchange) addLoadHeader(status int) {
	if e.reportsLoad && (status != http.StatusServiceUnavailable || e.isRefused) {
		e.AddHeader(download.LoadHeader, download.Load{Wait: e.predictedWait, FreeBytesPerSecond: e.limiter.FreeRate()}.String())
		if remainder, hasCap := e.limiter.GetMonthlyBudget(); hasCap {
			e.AddHeader(download.RemainderHeader, strconv.FormatInt(remainder, 10))
		}
	}
	e.reportsLoad = false
}

func (e *pacedExchange) WriteHeader(status int, contentLength int64) {
	e.addLoadHeader(status)
	e.isUnpaced = status >= http.StatusMultipleChoices
	e.hasLength = e.flow != nil && contentLength > 0 && !e.isUnpaced
	if e.hasLength {
		e.flow.Resize(contentLength)
	} else if e.flow != nil {
		e.flow.Cancel()
	}
	e.exchange.WriteHeader(status, contentLength)
}

func (e *pacedExchange) sendParts(length int64, send func(offset, length int64) error) (sentBytes int64, err error) {
	if e.isUnpaced || length == 0 {
		return length, send(0, length)
	}
	flow := e.flow
	if !e.hasLength {
		e.write.SizeBytes = length
		flow = e.limiter.NewFlow(e.write)
	}
	for sentBytes < length && e.err == nil {
		var partLength int64
		// The header does not wait, so that a reader can tell a busy server from a silent one.
		partLength, e.err = flow.Acquire(e.ctx, length-sentBytes, e.Flush)
		if e.err == nil {
			e.err = send(sentBytes, partLength)
		}
		if e.err == nil {
			sentBytes += partLength
		}
	}
	return sentBytes, e.err
}

func (e *pacedExchange) Write(data []byte) (int, error) {
	sentBytes, err := e.sendParts(int64(len(data)), func(offset, length int64) error {
		_, err := e.exchange.Write(data[offset:][:length])
		return err
	})
	return int(sentBytes), err
}

func (e *pacedExchange) WriteFile(file *os.File, start, length int64) error {
	_, err := e.sendParts(length, func(offset, length int64) error { return e.exchange.WriteFile(file, start+offset, length) })
	return err
}

// pacedResponseWriter lets an [http.Handler] send through a pacedExchange on the same connection.
// It holds the header back until the first write, which gets 503 instead if there is no memory or disk space for it.
type pacedResponseWriter struct {
	http.ResponseWriter
	request *Request
	// status is 0 until the handler sets one.
	status   int
	hasBegun bool
	// spilled is sent at the next write, or after the handler has returned and dropped its copy.
	spilled limits.Body
	err     error
}

func (w *pacedResponseWriter) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

// begin sends the header, unless it has been sent.
func (w *pacedResponseWriter) begin() {
	if w.hasBegun {
		return
	}
	w.hasBegun = true
	if w.err != nil {
		clear(w.Header())
		w.request.allowOtherOrigins()
		w.request.writeError(w.err)
		return
	}
	status := cmp.Or(w.status, http.StatusOK)
	w.request.paced.addLoadHeader(status)
	w.ResponseWriter.WriteHeader(status)
}

func (w *pacedResponseWriter) Write(data []byte) (int, error) {
	w.sendSpilled()
	var body limits.Body
	if w.err == nil {
		body, w.err = w.request.Socket.RetainBody(data)
	}
	w.begin()
	if w.err != nil {
		return 0, w.err
	}
	if body.File != nil {
		w.spilled = body
		return len(data), nil
	}
	return w.request.paced.Write(data)
}

func (w *pacedResponseWriter) sendSpilled() {
	if w.spilled.File != nil {
		w.err = w.request.SendBody(&w.spilled)
	}
}

// finish sends what the handler's last call has left unsent. net/http would complete a canceled response as a short 200.
func (w *pacedResponseWriter) finish() {
	if !w.hasBegun && w.status == 0 {
		w.err = w.request.Context.Err()
	}
	w.begin()
	w.sendSpilled()
	if w.request.paced.err != nil {
		panic(http.ErrAbortHandler)
	}
}

// Unwrap is for [http.ResponseController].
func (w *pacedResponseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
