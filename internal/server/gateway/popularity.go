package gateway

import (
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// recordDemand counts a verifying reader's request, and tells the reader how many caches of its
// region should share the piece. A refusal carries that header too.
func (g *Gateway) recordDemand(r *request, query *download.ObjectQuery, isRefused bool) {
	link := g.replica.DescribeLink()
	read := schedule.PieceRead{
		Object: query.Object.ID, PieceIndex: query.Span.Offset / schedule.PieceSize, ByteCount: query.Span.Length,
		Region: query.Region, IsRemote: query.Region != link.Region, CopyCount: query.SpreadWidth, IsRefused: isRefused,
	}
	if copyCount := g.demand.RecordRead(time.Now(), read, link.LinkMbit); copyCount > 0 {
		r.addHeader(download.SpreadHeader, strconv.Itoa(copyCount))
	}
}
