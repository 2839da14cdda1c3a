package httpserver

import (
	"errors"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Admit returns a StatusError unless the connection table, the link and the monthly cap have room for response.
func (r *Request) Admit(response bandwidth.Response) (err error) {
	if err := r.Socket.AdmitRequest(response.Class == pacing.Audit || response.Class == pacing.Reserved); err != nil {
		r.paced.isRefused, r.isLast = true, true
		r.AddHeader("Connection", "close")
		return &StatusError{Status: http.StatusServiceUnavailable, Message: err.Error(), RetryAfter: time.Second}
	}
	if r.IsHead {
		return nil
	}
	response.MaxWait = download.ParseMaxWait(r.RawQuery)
	r.paced.flow, r.paced.predictedWait, err = r.paced.limiter.Admit(response)
	refusal, isRefused := errors.AsType[*bandwidth.RefusalError](err)
	if !isRefused {
		return err
	}
	r.paced.isRefused = true
	status := http.StatusServiceUnavailable
	if errors.Is(err, bandwidth.ErrMonthlyCap) {
		status = http.StatusTooManyRequests
	}
	return &StatusError{Status: status, Message: err.Error(), RetryAfter: refusal.RetryAfter}
}

// admitMetadata refuses a response of unknown size only if even the smallest one would wait too long.
func (r *Request) admitMetadata() error { return r.Admit(bandwidth.Response{Class: pacing.Plain}) }

// TryReadmit replaces the admission of r by one for response. It changes nothing if it reports false.
func (r *Request) TryReadmit(response bandwidth.Response) bool {
	flow, predictedWait, err := r.paced.limiter.Admit(response)
	if err != nil {
		return false
	}
	if r.paced.flow != nil {
		r.paced.flow.Cancel()
	}
	r.paced.flow, r.paced.predictedWait = flow, predictedWait
	return true
}

// admittedRoutes holds the POST routes that a busy link never refuses, and describes each write of their responses.
var admittedRoutes = map[string]bandwidth.Response{
	protocol.UploadRoute: {Class: pacing.Reserved}, protocol.ChangesRoute: {Class: pacing.Reserved}, challenge.Route: {Class: pacing.Verifying},
	// A relay is paced and counted as the largest read, so it yields to all others.
	protocol.RelayRoute: {Class: pacing.Verifying, ReadBytes: content.MaxObjectSize, IsFile: true},
}

// IsAlwaysAdmitted reports whether a POST of path is never refused for lack of bandwidth.
func IsAlwaysAdmitted(path string) bool {
	_, ok := admittedRoutes[path]
	return ok
}

// admittedResponseWriter paces the body of an [http.Handler] without an admission.
type admittedResponseWriter struct {
	http.ResponseWriter
	paced pacedExchange
}

func (w *admittedResponseWriter) WriteHeader(status int) { w.paced.WriteHeader(status, -1) }

func (w *admittedResponseWriter) Write(data []byte) (int, error) { return w.paced.Write(data) }

// Unwrap is for [http.ResponseController].
func (w *admittedResponseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
