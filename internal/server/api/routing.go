package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// spareCacheCount further caches of a file are named, in case some are down. With more pieces, those of the others serve as spares.
const spareCacheCount = 2

// distanceCheckInterval is how often a server looks for regions whose round trip it has not measured.
const distanceCheckInterval = 5 * time.Second

// regionCaches holds the caches of each region, as of snapshot.
type regionCaches struct {
	snapshot *audit.Snapshot
	mirrors  map[string][]schedule.Mirror
}

// DescribeLink returns the region and link rate of this server.
func (h *Handler) DescribeLink() protocol.Link {
	if status := h.config.Snapshot().Find(h.config.ServerKey); status != nil {
		return status.DescribeMirror().Link
	}
	return protocol.Link{}
}

// WatchDistances measures the round trips to the other regions until ctx ends. A first answer then has them,
// and a first fetch from another region goes to the nearest. It requires [Config.MeasureDistances].
func (h *Handler) WatchDistances(ctx context.Context) error {
	for wakeup.Sleep(ctx, distanceCheckInterval) == nil {
		ownRegion, caches := h.DescribeLink().Region, h.listCaches(h.config.Snapshot())
		if ownRegion == "" {
			continue
		}
		otherCaches := maps.Clone(caches)
		delete(otherCaches, ownRegion)
		distances := h.config.MeasureDistances(otherCaches)
		slices.SortFunc(distances, func(a, b protocol.Distance) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
		// A delayed probe could make the own region seem distant, so its prior stands unless another region is nearer.
		if len(distances) > 0 && distances[0].Region != ownRegion {
			h.config.MeasureDistances(caches)
		}
	}
	return nil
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
		for _, cache := range selectPieceCaches(caches[link.Region], object, routing.CopyCount) {
			routing.Caches = append(routing.Caches, h.describeMirror(snapshot.Find(cache.ID)))
		}
	} else if len(trace.Entries) == 1 && trace.Entries[0].IsLive() {
		object := trace.Entries[0].Object
		routing.CopyCount = h.demand.RecordRead(time.Now(), schedule.NewLookupRead(object, link.Region), link.LinkMbit)
	}
	answer.SetRouting(routing)
}

// selectPieceCaches returns those of caches that rank among the first copyCount, and at least first, for a piece
// of object. A reader that ranks only these makes the same choices as one that knows all.
func selectPieceCaches(caches []schedule.Mirror, object content.Object, copyCount int) (selected []*schedule.Mirror) {
	pieceCount := max((object.Size+schedule.PieceSize-1)/schedule.PieceSize, 1)
	rankCount := max(copyCount, 1) + spareCacheCount/int(pieceCount)
	isSelected := map[*schedule.Mirror]bool{}
	for pieceIndex := range min(pieceCount, schedule.MaxCacheCount) {
		rank := 0
		for cache := range schedule.RankCaches(caches, object.ID, pieceIndex) {
			if !isSelected[cache] {
				isSelected[cache], selected = true, append(selected, cache)
			}
			if rank++; rank == rankCount || len(selected) == len(caches) {
				break
			}
		}
	}
	return selected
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
	if status := snapshot.Find(h.config.ServerKey); status == nil || !h.describeMirror(status).Verified {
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
		mirrors[index] = schedule.ConvertMirror(h.describeMirror(status))
	}
	selected := &regionCaches{snapshot, schedule.SelectCaches(mirrors)}
	h.caches.Store(selected)
	return selected.mirrors
}
