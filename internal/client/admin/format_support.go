package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	concurrentIdentityCount = 64
	maxIdentityBytes        = 64 << 10
)

// CheckFormatSupport implements client.Client.CheckFormatSupport.
func CheckFormatSupport(ctx context.Context, c *session.Client, format int) error {
	mesh, err := c.FetchMeshView(ctx)
	if err != nil {
		return err
	}
	members := mesh.Snapshot.Members
	errs := make([]error, len(members.Servers))
	var group errgroup.Group
	group.SetLimit(concurrentIdentityCount)
	for index, server := range members.Servers {
		group.Go(func() error {
			if err := checkServerFormat(ctx, c, mesh.Snapshot.Servers[index], format); err != nil {
				errs[index] = fmt.Errorf("server %q of operator %q: %w", server.Name, members.Operators[server.OperatorIndex].Name, err)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(errs...)
}

func checkServerFormat(ctx context.Context, c *session.Client, status *audit.ServerStatus, format int) error {
	if !status.IsActive() || status.PublicURL == "" {
		return nil
	}
	var identity protocol.IdentityReport
	data, err := c.CallServer(ctx, strings.TrimSuffix(status.PublicURL, "/"), http.MethodGet, protocol.IdentityRoute, nil, maxIdentityBytes)
	if err == nil {
		err = json.Unmarshal(data, &identity)
	}
	if err == nil && identity.ID != status.Key {
		err = fmt.Errorf("url=%q is answered by server %s", status.PublicURL, identity.ID)
	}
	switch latestFormat := max(1, identity.LatestFormat); {
	case err != nil && status.Cause == audit.CauseOffline:
		return nil
	case err != nil:
		return fmt.Errorf("its release is unknown: %w", err)
	case latestFormat < format:
		return fmt.Errorf("its release has latestFormat=%d, expected at least %d", latestFormat, format)
	default:
		return nil
	}
}
