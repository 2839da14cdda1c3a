package api

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// spareCacheCount further caches of a small file are named, in case some are down.
const spareCacheCount = 2

// regionCaches holds the caches of each region, as of snapshot.
type regionCaches struct {
	snapshot *audit.Snapshot
	mirrors  map[string][]schedule.Mirror
}

// DescribeLink returns the region and link rate of this server.
func (h *Handler) DescribeLink() protocol.Link {
	snapshot := h.config.Snapshot()
	if status := snapshot.Find(h.config.ServerKey); status != nil {
		return DescribeMirror(snapshot, status).Link
	}
	return protocol.Link{}
}

// addRouting completes answer. A reader learns from it how many caches to ask and, without a holder map, which.
func (h *Handler) addRouting(answer *protocol.Answer, trace *protocol.Trace) {
	link := h.DescribeLink()
	routing := protocol.Routing{Region: link.Region}
	if len(answer.Mirrors) > 0 {
		object, snapshot := trace.Entries[0].Object, h.config.Snapshot()
		routing.CopyCount = h.demand.RecordLookup(time.Now(), object, link.Region, link.LinkMbit)
		caches := h.listCaches(snapshot)
		if h.config.MeasureDistances != nil {
			routing.Distances = h.config.MeasureDistances(caches)
		}
		cacheCount := routing.CopyCount + spareCacheCount
		if object.Size > schedule.PieceSize {
			cacheCount = schedule.MaxCacheCount
		}
		for cache := range schedule.RankCaches(caches[link.Region], object.ID, 0) {
			if len(routing.Caches) == cacheCount {
				break
			}
			routing.Caches = append(routing.Caches, h.describeMirror(snapshot, snapshot.Find(cache.ID)))
		}
	} else if len(trace.Entries) == 1 && trace.Entries[0].IsLive() {
		object := trace.Entries[0].Object
		routing.CopyCount = h.demand.RecordRead(time.Now(), schedule.NewLookupRead(object, link.Region), link.LinkMbit)
	}
	answer.SetRouting(routing)
}

// offerRelay returns nil unless trace has found one live file of one piece, and this server is verified.
func (h *Handler) offerRelay(trace *protocol.Trace) *protocol.RelayOffer {
	if len(trace.Entries) != 1 {
		return nil
	}
	entry, snapshot := trace.Entries[0], h.config.Snapshot()
	if !entry.IsLive() || entry.Object.Size == 0 || entry.Object.Size > schedule.PieceSize {
		return nil
	}
	if status := snapshot.Find(h.config.ServerKey); status == nil || !h.describeMirror(snapshot, status).Verified {
		return nil
	}
	return &protocol.RelayOffer{ServerID: h.config.ServerKey, Path: entry.Path, ObjectID: entry.Object.ID}
}

func (h *Handler) listCaches(snapshot *audit.Snapshot) map[string][]schedule.Mirror {
	if known := h.caches.Load(); known != nil && known.snapshot == snapshot {
		return known.mirrors
	}
	mirrors := make([]schedule.Mirror, len(snapshot.Servers))
	for index, status := range snapshot.Servers {
		mirrors[index] = schedule.ConvertMirror(h.describeMirror(snapshot, status))
	}
	selected := &regionCaches{snapshot, schedule.SelectCaches(mirrors)}
	h.caches.Store(selected)
	return selected.mirrors
}
