//go:build !race

package simulation

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

type fixedRankings [][]placement.ServerIndex

func (r fixedRankings) RankFirst(shard uint32, _ int) []placement.ServerIndex { return r[shard] }

// placementOptions list the copies of a shard. The first character is a region's index, * for any region,
// or ? for a random region without a ? copy. The second is a key of linkWeights.
var placementOptions = map[string]string{
	"table":            "",
	"any-medium":       "0F 1F 2F 3F *M *M *M",
	"second-largest":   "0F 1F 2F 3F 0M 1M 2M",
	"second-smallest":  "0F 1F 2F 3F 1M 2M 3M",
	"second-random":    "0F 1F 2F 3F ?M ?M ?M",
	"second-fast":      "0F 1F 2F 3F 0F 1F 2F",
	"second-by-rate":   "0F 1F 2F 3F 0R 1R 2R",
	"second-not-fast":  "0F 1F 2F 3F 0N 1N 2N",
	"all-by-rate":      "0R 1R 2R 3R 0R 1R 2R",
	"medium-smallest":  "0F 1F 2F 3M 0M 1M 2M",
	"second-with-slow": "0F 1F 2F 3F 0W 1W 2W",
	"second-two":       "0F 1F 2F 3F 0M 1M *A",
	"eight":            "0F 1F 2F 3F 0M 1M 2M 3M",
}

var linkWeights = map[byte]map[int]float64{
	'F': {2000: 1, 500: 1e-6}, 'M': {500: 1, 2000: 1e-6}, 'R': {2000: 2000, 500: 500, 50: 50}, 'N': {500: 1, 50: 1},
	'W': {500: 500, 50: 50}, 'A': {2000: 1, 500: 1, 50: 1},
}

func (w *readWorld) drawRankings(seed uint64, option string) fixedRankings {
	random, rankings := rand.New(rand.NewPCG(seed, 4)), make(fixedRankings, w.policy.ShardCount())
	for shard := range rankings {
		regions := random.Perm(4)
		for _, slot := range strings.Fields(option) {
			region := int(slot[0]) - '0'
			if slot[0] == '?' {
				region, regions = regions[0], regions[1:]
			}
			best, bestCost := -1, 1e300
			for index, mirror := range w.mirrors {
				isTaken := slices.ContainsFunc(rankings[shard], func(other placement.ServerIndex) bool { return w.mirrors[other].Operator == mirror.Operator })
				weight := linkWeights[slot[1]][mirror.LinkMbit]
				if slot[0] != '*' && mirror.filler.region != region {
					weight *= 1e-12
				}
				if cost := random.ExpFloat64() / weight; !isTaken && cost < bestCost {
					best, bestCost = index, cost
				}
			}
			rankings[shard] = append(rankings[shard], placement.ServerIndex(best))
		}
	}
	return rankings
}

// TestPlacementOption prints one run for PLACEMENT_RUN="option operatorCount seed segmentBytes".
func TestPlacementOption(t *testing.T) {
	fields := strings.Fields(os.Getenv("PLACEMENT_RUN"))
	if len(fields) != 4 {
		t.Skip("PLACEMENT_RUN is not set")
	}
	seed := uint64(must(strconv.Atoi(fields[2])))
	load := newReferenceLoad(seed, must(strconv.Atoi(fields[1])), 0.9, eventStart+10*time.Second)
	load.segmentBytes = must(strconv.Atoi(fields[3]))
	if option := placementOptions[fields[0]]; option != "" {
		load.table = load.drawRankings(seed, option)
	}
	readEvents["lose-fastest"](load)
	drawFile, unreachableCount := load.drawFile, 0
	load.drawFile = func() content.Object {
		object := drawFile()
		if !slices.ContainsFunc(load.listHolders(object), func(holder scheduling.Mirror) bool { return load.byURL[holder.URL].fault == noMirrorFault }) {
			unreachableCount++
		}
		return object
	}
	load.addReads(1, 0, load.duration)
	load.runUntil(load.duration + readTimeout)
	steady := load.summarizeReads(func(r readRecord) bool { return r.startedAt < eventStart-2*time.Second })
	event := load.summarizeReads(func(r readRecord) bool { return r.startedAt >= eventStart })
	fmt.Println("RESULT", strings.Join(fields, " "), steady.p50.Milliseconds(), steady.p99.Milliseconds(), event.p99.Milliseconds(), event.failedCount, load.computeSentRatio(), unreachableCount,
		load.summarizeReads(func(r readRecord) bool { return r.isFailed && r.latency < 9*time.Second }).failedCount)
}
