package publish

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// The first relayed batch waits up to maxProbeWait for the round trips to the regions. One that takes longer is distant.
const maxProbeWait, probePollInterval = 200 * time.Millisecond, 10 * time.Millisecond

// routing finds the near and fast servers for a publisher's large batches. The zero value is usable, and it is safe for concurrent use.
type routing struct {
	firstProbe sync.Once
	// submitter is a voter that can send a large change to all others, and need not fetch its epoch before it answers.
	submitter atomic.Pointer[download.Mirror]
	// hasSubmitterFailed is set once another server had to be asked. The scheduler then chooses alone.
	hasSubmitterFailed atomic.Bool
}

// prepareBatch completes the distances of batch if it is relayed, and selects the submitter.
func (r *routing) prepareBatch(ctx context.Context, downloader *download.Downloader, batch *upload.Batch) {
	mirrors := listMirrors(batch)
	if batch.IsRelayed() {
		byRegion := groupByRegion(mirrors)
		r.firstProbe.Do(func() {
			ctx, cancel := context.WithTimeout(ctx, maxProbeWait)
			defer cancel()
			for len(downloader.MeasureDistances(byRegion)) < len(byRegion) {
				if wakeup.Sleep(ctx, probePollInterval) != nil {
					return
				}
			}
		})
		batch.Distances = downloader.MeasureDistances(byRegion)
	}
	r.submitter.Store(selectSubmitter(batch.Members.VoterSet(), mirrors, batch.Distances))
}

// getSubmitter returns the first server to ask for a large change, or nil.
func (r *routing) getSubmitter() *download.Mirror {
	if r.hasSubmitterFailed.Load() {
		return nil
	}
	return r.submitter.Load()
}

// listMirrors returns the servers of batch that have an address, with their certified regions and links.
func listMirrors(batch *upload.Batch) (mirrors []download.Mirror) {
	for _, server := range batch.Members.Servers {
		if mirror, isKnown := batch.Mirrors[server.Key]; isKnown {
			mirror.Operator, mirror.Region, mirror.LinkMbit = server.OperatorIndex, server.Region, server.LinkMbit
			mirrors = append(mirrors, mirror)
		}
	}
	return mirrors
}

// groupByRegion omits the mirrors without a region.
func groupByRegion(mirrors []download.Mirror) map[string][]download.Mirror {
	byRegion := map[string][]download.Mirror{}
	for _, mirror := range mirrors {
		byRegion[mirror.Region] = append(byRegion[mirror.Region], mirror)
	}
	delete(byRegion, "")
	return byRegion
}

// selectSubmitter returns the verified voter with a certified link that one connection reaches fastest, or nil.
func selectSubmitter(voters membership.VoterSet, mirrors []download.Mirror, distances []protocol.Distance) *download.Mirror {
	candidates := slices.DeleteFunc(slices.Clone(mirrors), func(mirror download.Mirror) bool {
		return !mirror.Verified || mirror.LinkMbit == 0 || !slices.Contains(voters, mirror.ID)
	})
	if len(candidates) == 0 {
		return nil
	}
	predictTime := func(mirror download.Mirror) time.Duration {
		return upload.PredictWindowTime(distances, mirror.Region, mirror.LinkMbit)
	}
	return new(slices.MinFunc(candidates, func(left, right download.Mirror) int {
		return cmp.Or(cmp.Compare(predictTime(left), predictTime(right)), right.LinkMbit-left.LinkMbit)
	}))
}
