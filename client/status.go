package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/protocol"
)

const maxStatusBytes = 8 << 20

// Status is one server's report on the mesh, with the fields of /v1/status in docs/api.md.
type Status = protocol.StatusReport

// FetchStatus returns the report of a server that has the newest epoch that [Client.Refresh] finds.
// The report carries no proof. Afterwards [Client.Epoch] returns the proven epoch.
func (c *Client) FetchStatus(ctx context.Context) (Status, error) {
	newest, err := c.Refresh(ctx)
	if err != nil {
		return Status{}, err
	}
	status, err := askServers(ctx, c, func(ctx context.Context, target *server) (status Status, err error) {
		data, err := c.callServer(ctx, target.url, http.MethodGet, protocol.StatusRoute, nil, maxStatusBytes)
		if err == nil {
			err = json.Unmarshal(data, &status)
		}
		switch {
		case err != nil:
		case status.ArchiveID != c.archiveID:
			err = fmt.Errorf("it serves archive=%s, expected %s", status.ArchiveID, c.archiveID)
		case status.Epoch < newest.Number:
			err = fmt.Errorf("its epoch=%d is before the known epoch=%d", status.Epoch, newest.Number)
		}
		status.Server.PublicURL = target.url
		return status, err
	})
	if err != nil {
		return Status{}, fmt.Errorf("fetch the status: %w", err)
	}
	return status, nil
}
