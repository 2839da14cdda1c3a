package client

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
)

// handleWrongBytes runs when a mirror's bytes fail verification. It must not block.
func (c *Client) handleWrongBytes(download.Mirror, content.Object, int64) { c.scheduleRefresh() }
