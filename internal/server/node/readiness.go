package node

import (
	"context"
	"net/http"
)

// apiPattern is that of the metadata API, which refuses early requests in its own formats, and
// answers /v1/identity at once because peers bootstrap from it.
const apiPattern = "/"

// restoreEvidence brings the audit snapshot up to the ledger, which has caught up.
func (s *Services) restoreEvidence(ctx context.Context) {
	s.Gossip.RestoreReports(ctx)
	s.Auditor.RefreshSnapshot()
}

// refuseUntilReady answers 503 on every route until ready is closed, since an old or empty disk would give old answers.
func refuseUntilReady(routes *http.ServeMux, ready <-chan struct{}) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-ready:
		default:
			if _, pattern := routes.Handler(request); pattern != apiPattern {
				writer.Header().Set("Retry-After", "1")
				writer.Header().Set("Cache-Control", "no-store")
				http.Error(writer, "the server is starting, and has not yet caught up with its peers", http.StatusServiceUnavailable)
				return
			}
		}
		routes.ServeHTTP(writer, request)
	})
}
