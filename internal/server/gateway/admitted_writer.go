package gateway

import (
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

// admittedRouteClasses holds the POST routes that a busy link never refuses, with the class of their responses.
var admittedRouteClasses = map[string]pacing.Class{
	protocol.UploadRoute: pacing.Reserved, protocol.ChangesRoute: pacing.Reserved, challenge.Route: pacing.Verifying,
}

// admittedResponseWriter paces the body of an [http.Handler] without an admission.
type admittedResponseWriter struct {
	http.ResponseWriter
	paced pacedExchange
}

func (w *admittedResponseWriter) WriteHeader(status int) { w.paced.writeHeader(status, -1) }

func (w *admittedResponseWriter) Write(data []byte) (int, error) { return w.paced.Write(data) }

// Unwrap is for [http.ResponseController].
func (w *admittedResponseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
