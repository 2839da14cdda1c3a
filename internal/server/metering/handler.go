package metering

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

const (
	// idleFactor times the duration of a statement passes before the next, so statements get a tenth of a core.
	idleFactor = 9
	// queueTimeout is how long a request waits for its turn.
	queueTimeout = 10 * time.Second
)

// NewHandler returns the handler of [usage.Route] on server.
func NewHandler(meter *Meter, server signing.PublicKey, getFreeBytes func() int64) http.Handler {
	slot := make(chan struct{}, 1)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		from, fromErr := usage.ParseDay(request.URL.Query().Get("from"))
		to, toErr := usage.ParseDay(request.URL.Query().Get("to"))
		if errors.Join(fromErr, toErr) != nil || to < from || to-from >= usage.MaxDayCount {
			http.Error(writer, fmt.Sprintf("the parameters from and to must be dates, YYYY-MM-DD, that span 1 to %d days", usage.MaxDayCount), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), queueTimeout)
		defer cancel()
		select {
		case slot <- struct{}{}:
		case <-ctx.Done():
			http.Error(writer, "busy: too many requests for the download counts", http.StatusServiceUnavailable)
			return
		}
		startedAt := time.Now()
		statement, err := meter.buildStatement(from, to)
		time.AfterFunc(min(idleFactor*time.Since(startedAt), queueTimeout/2), func() { <-slot })
		if err != nil {
			http.Error(writer, publicerror.Describe(err, meter.config.Logger), http.StatusServiceUnavailable)
			return
		}
		statement.Server, statement.FreeBytes = server, max(0, getFreeBytes())
		writer.Header().Set("Content-Type", "application/cbor")
		_, _ = writer.Write(signing.Encode(statement)) // A failure means that the client has gone.
	})
}
