package gateway

import (
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/s3"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// describeError returns the status and the public text of a handler's error.
func describeError(err error, logger *slog.Logger) httpserver.StatusError {
	described := httpserver.StatusError{Status: http.StatusServiceUnavailable, Message: err.Error(), RetryAfter: time.Second}
	switch refusal, isRefusal := errors.AsType[*httpserver.StatusError](err); {
	case isRefusal:
		described.Status, described.RetryAfter = refusal.Status, refusal.RetryAfter
	case errors.As(err, new(verified.BlockedError)):
		described.Status = http.StatusUnavailableForLegalReasons
	case lookup.FindStatus(err) != 0:
		described.Status = lookup.FindStatus(err)
	case !errors.Is(err, limits.ErrResponseMemoryFull):
		described.Message = publicerror.Describe(markUnavailable(err), logger)
	}
	return described
}

func writeError(r *httpserver.Request, status int, message string) {
	if request := plain.NewRequest(r); s3.IsS3Request(request) {
		s3.WriteError(request, status, message)
	} else {
		r.WriteText(status, message)
	}
}

// maxNamedServerCount bounds the servers in the text of a 503.
const maxNamedServerCount = 24

// markUnavailable adds a public text to the failure of a read, whose own text may name local addresses.
func markUnavailable(err error) error {
	if failed, ok := errors.AsType[*download.Error](err); ok && len(failed.Failures) > 0 {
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
