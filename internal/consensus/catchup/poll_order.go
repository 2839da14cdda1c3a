package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// sortIntervalPollCount is the number of polls between two sorts of refresher.order, which undo demotions.
const sortIntervalPollCount = 256

func findRegion(members *membership.Membership, key signing.PublicKey) string {
	if index, ok := members.FindServer(key); ok {
		return members.Servers[index].Region
	}
	return ""
}

// preferNearRegions sorts r.order by the shortest latency of each voter's region. It first does so after
// the second poll, whose links are open.
func (r *refresher) preferNearRegions(members *membership.Membership, answers []peerStatus) {
	for _, answer := range answers {
		region := findRegion(members, answer.peer)
		r.latencies[region] = min(answer.latency, cmp.Or(r.latencies[region], answer.latency))
	}
	r.pollCount++
	if r.pollCount%sortIntervalPollCount != 2 {
		return
	}
	getLatency := func(operator int) time.Duration {
		return cmp.Or(r.latencies[findRegion(members, members.Operators[operator].Voter)], pollTimeout)
	}
	slices.SortStableFunc(r.order, func(a, b int) int { return cmp.Compare(getLatency(a), getLatency(b)) })
}

// demoteOperator moves operator to the end of r.order.
func (r *refresher) demoteOperator(operator int) {
	if index := slices.Index(r.order, operator); index >= 0 {
		r.order = append(slices.Delete(r.order, index, index+1), operator)
	}
}
