package upload

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// A push gets one connection for each minStripeBytes, up to maxStripeCount. A feeder's own sending delays its
// acknowledgements, and one send buffer then carries a fifth of its link. See journal/publishing-at-the-limit.md.
const minStripeBytes, maxStripeCount = 32 << 20, 3

// stripePushes returns the pushes of the round, with the large ones divided. Each stripe advances through the whole
// batch, in whose order the jobs fetch. A lone push stays whole for [feederTrials], and so does one beside other batches.
func stripePushes(r *router) (stripes []*transfer) {
	for server, whole := range r.pushes {
		stripeCount := min(maxStripeCount, whole.measureItems()/minStripeBytes)
		if stripeCount < 2 || len(r.pushes) < 2 || r.Link.loads.getLoad(whole.mirror.ID).byteCount > 0 {
			stripes = append(stripes, whole)
			continue
		}
		byRemainder := map[int64]*transfer{}
		for _, index := range whole.itemIndexes {
			id := r.Items[index].Object.ID // Equal objects share a request, which sends them once.
			remainder := int64(id[len(id)-1]) % stripeCount
			if byRemainder[remainder] == nil {
				byRemainder[remainder] = &transfer{batch: r.collector, server: server, mirror: whole.mirror}
			}
			byRemainder[remainder].itemIndexes = append(byRemainder[remainder].itemIndexes, index)
		}
		stripes = slices.AppendSeq(stripes, maps.Values(byRemainder))
	}
	return stripes
}

// divideHolders returns the neededCount of holders that are predicted to have an item first, and the others. A receipt covers a
// whole job, so each holder gets one job for either kind: no quorum then waits for the spare copies of a distant or slow server.
func divideHolders(r *router, index int, holders []placement.ServerIndex, neededCount int) (needed, spare []placement.ServerIndex) {
	size := r.Items[index].Object.Size
	predictFinish := func(server placement.ServerIndex) time.Duration {
		if r.loads[server].isSuspect {
			return math.MaxInt64
		}
		return time.Duration(r.rule.OperatorCount)*setupRoundTripCount*r.getRoundTrip(server) + computeTransferTime(r.neededBytes[server]+size, r.linkMbits[server])
	}
	slices.SortStableFunc(holders, func(left, right placement.ServerIndex) int {
		return cmp.Compare(predictFinish(left), predictFinish(right))
	})
	neededCount = min(max(neededCount, 1), len(holders))
	for _, server := range holders[:neededCount] {
		r.neededBytes[server] += size
	}
	return holders[:neededCount], holders[neededCount:]
}
