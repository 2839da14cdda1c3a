package admin

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
)

// FetchServers implements client.Client.FetchServers.
func FetchServers(ctx context.Context, c *session.Client) ([]report.Server, error) {
	mesh, err := c.FetchMeshView(ctx)
	if err != nil {
		return nil, err
	}
	return audit.DescribeServers(mesh.Snapshot, mesh.Snapshot.Servers...), nil
}

// FetchHolders implements client.Client.FetchHolders.
func FetchHolders(ctx context.Context, c *session.Client, reference string) (report.Holders, error) {
	file, err := read.Resolve(ctx, c, reference, 0)
	if err != nil {
		return report.Holders{}, err
	}
	mesh, err := c.FetchMeshView(ctx)
	if err != nil {
		return report.Holders{}, err
	}
	resolver := audit.NewResolver(ctx, mesh.Snapshot, audit.ScanWaitLimit)
	resolver.HasEntryEpochs = true
	return audit.DescribeHolders(resolver, listing.GetObject(file), file.AddedEpoch), ctx.Err()
}
