package doctor

import (
	"context"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

// ControlCall sends a request to a control route of the running server, and decodes the response into result.
type ControlCall func(ctx context.Context, method, route string, result any) error

// FetchStatus returns the server's status. If its last adoption walk failed, it first has that walk repeated,
// since the cause may have been removed and the next periodic walk can be hours away.
func FetchStatus(ctx context.Context, call ControlCall) (node.ControlStatus, error) {
	var status, refreshed node.ControlStatus
	if err := call(ctx, http.MethodGet, node.ControlStatusRoute, &status); err != nil || checkAdoption(status).Outcome != Failed {
		return status, err
	}
	walkContext, cancel := context.WithTimeout(ctx, checkTimeout/2)
	defer cancel()
	var walk holdings.AdoptStatus
	if call(walkContext, http.MethodGet, node.ControlAdoptRoute, &walk) == nil && !walk.IsRunning {
		_ = call(walkContext, http.MethodPost, node.ControlAdoptRoute, &walk) // The status has its error. A timeout does not end the walk.
		walk.IsRunning = walkContext.Err() != nil
	}
	if call(ctx, http.MethodGet, node.ControlStatusRoute, &refreshed) == nil {
		status = refreshed
	}
	if walk.IsRunning && status.LastAdoption.Error != "" {
		status.LastAdoption.Error = "A new walk is running, and the previous one failed: " + status.LastAdoption.Error
	}
	return status, nil
}
