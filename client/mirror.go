package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Mirror is a server that may hold a file.
type Mirror struct {
	ID ServerID
	// Operator is an index of [Membership.Operators].
	Operator int
	// URL is the public URL, which may end in a path prefix.
	URL string
	// Verified is set for a server that passes its audits.
	Verified bool
	// Region, and LinkMbit in Mbit/s, are empty and 0 if they are unknown.
	Region   string
	LinkMbit int
}

func newMirror(mirror download.Mirror) Mirror {
	return Mirror{ID: mirror.ID, Operator: mirror.Operator, URL: mirror.URL, Verified: mirror.Verified, Region: mirror.Region, LinkMbit: mirror.LinkMbit}
}

// FindMirrors returns servers that probably hold file. The list is a routing hint without proof.
func (c *Client) FindMirrors(ctx context.Context, file File) ([]Mirror, error) {
	c.scheduleRefresh()
	if mirrors := c.findCachedMirrors(file.BLAKE3); len(mirrors) > 0 {
		return convertSlice(mirrors, newMirror), nil
	}
	resolved, err := c.resolveRemotely(ctx, lookup{target: target{digest: protocol.Digest{Hash: file.BLAKE3}}, isRead: true})
	return convertSlice(resolved.mirrors, newMirror), err
}
