package metering

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

// Statements get statementCoreShare, and a request waits for at most queueTimeout, which is half of a client's timeout.
const statementCoreShare, queueTimeout = 0.1, 10 * time.Second

// NewHandler returns the handler of [usage.Route] on server.
func NewHandler(meter *Meter, server signing.PublicKey, getFreeBytes func() int64) http.Handler {
	queue := workqueue.New(workqueue.Config{Name: "the download counts", SlotCount: 1, CoreShare: statementCoreShare, MaxWait: queueTimeout})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		from, fromErr := usage.ParseDay(request.URL.Query().Get("from"))
		to, toErr := usage.ParseDay(request.URL.Query().Get("to"))
		if errors.Join(fromErr, toErr) != nil || to < from || to-from >= usage.MaxDayCount {
			http.Error(writer, fmt.Sprintf("the parameters from and to must be dates, YYYY-MM-DD, that span 1 to %d days", usage.MaxDayCount), http.StatusBadRequest)
			return
		}
		var encoded []byte
		err := queue.Run(request.Context(), func() error {
			statement, err := meter.buildStatement(from, to)
			if err == nil {
				statement.Server, statement.FreeBytes = server, max(0, getFreeBytes())
				encoded = signing.Encode(statement)
			}
			return err
		})
		if err != nil {
			http.Error(writer, publicerror.Describe(err, meter.config.Logger), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/cbor")
		_, _ = writer.Write(encoded) // A failure means that the client has gone.
	})
}
