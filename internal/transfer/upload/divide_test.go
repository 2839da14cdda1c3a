package upload

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// routeRegionalBatch routes a batch from eu to seven servers with regions. Those in eu have 500 Mbit/s, except the first feederCount.
func routeRegionalBatch(regions []string, feederCount, itemCount int, size int64) assignment {
	regional := membershiptest.New(7, 7)
	for index, region := range regions {
		server := &regional.Genesis.Members.Servers[index]
		if server.Region, server.LinkMbit = region, 2000; region == "eu" && index >= feederCount {
			server.LinkMbit = 500
		}
	}
	batch := (&linkMesh{archive: regional, getEpoch: func() uint64 { return 0 }}).newBatch(itemCount, size)
	batch.Distances = []protocol.Distance{{Region: "eu", RoundTrip: 20 * time.Millisecond}} // The others count as distant.
	a := batch.newCollector().newAssignment()
	a.assignRanked()
	for index, holders := range a.holders {
		a.routeItem(index, holders)
	}
	return a
}

var fourNearRegions = []string{"eu", "eu", "eu", "eu", "asia", "asia", "oc"}

func TestQuorumNeedsDistantHoldersOnlyForWhatNearOnesCannotFetchSooner(t *testing.T) {
	for itemCount, expectedServerCount := range map[int]int{100: 3, 1000: 6} {
		a := routeRegionalBatch(fourNearRegions, 1, itemCount, 1<<20)
		require.Equal(t, "servers with a needed job", len(a.relays), expectedServerCount)
		neededCounts, totalCounts := make([]int, itemCount), make([]int, itemCount)
		for _, job := range listJobs(a) {
			for position, index := range job.itemIndexes {
				if totalCounts[index]++; a.relays[job.server] != job {
					continue
				}
				neededCounts[index]++
				parent := placement.ServerIndex(job.sources[position][0])
				if parentJob := a.relays[parent]; parent != 0 && (parentJob == nil || !slices.Contains(parentJob.itemIndexes, index)) {
					t.Fatalf("server=%d reads index=%d from the spare job of server=%d", job.server, index, parent)
				}
			}
		}
		if !slices.Equal(neededCounts, slices.Repeat([]int{3}, itemCount)) || !slices.Equal(totalCounts, slices.Repeat([]int{6}, itemCount)) {
			t.Errorf("neededCounts=%v totalCounts=%v, expected 3 of 6 for each item", neededCounts, totalCounts)
		}
	}
}

func TestLargePushesToSeveralFeedersAreStriped(t *testing.T) {
	for name, test := range map[string]struct{ feederCount, itemCount, expectedCount int }{
		"large": {2, 600, 2 * maxStripeCount}, "small": {2, 60, 2}, "lone": {1, 600, 1},
	} {
		t.Run(name, func(t *testing.T) {
			stripes := stripePushes(routeRegionalBatch(fourNearRegions, test.feederCount, test.itemCount, 1<<20).router)
			require.Equal(t, "pushes", len(stripes), test.expectedCount)
			var indexes []uint32
			for _, stripe := range stripes {
				require.Equal(t, "a stripe ascends", slices.IsSorted(stripe.itemIndexes), true)
				indexes = append(indexes, stripe.itemIndexes...)
			}
			require.Equal(t, "pushed items", len(indexes), test.itemCount)
			slices.Sort(indexes)
			require.Equal(t, "distinct items", len(slices.Compact(indexes)), test.itemCount)
		})
	}
}

func TestStripedBatchOutlastsAKilledFeeder(t *testing.T) {
	const itemCount, size, killedIndex = 40, 8 << 20, 0
	testWithJobs(t, func(t *testing.T) {
		mesh := &linkMesh{archive: membershiptest.New(7, 7), getBytesPerSecond: func(int) int64 { return 20 << 20 }, getEpoch: func() uint64 { return 0 }}
		for index, linkMbit := range []int{2000, 2000, 500, 500, 500, 500, 500} {
			mesh.archive.Genesis.Members.Servers[index].LinkMbit = linkMbit
		}
		batch, killTime := mesh.newBatch(itemCount, size), time.Now().Add(time.Second)
		var interruptedCount atomic.Int64
		getRelays(batch).holders = roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Host != strconv.Itoa(killedIndex) {
				return mesh.RoundTrip(request)
			}
			ctx, cancel := context.WithDeadline(request.Context(), killTime)
			defer cancel()
			isStartedPush := ctx.Err() == nil && !request.URL.Query().Has(peerParameter)
			response, err := mesh.RoundTrip(request.WithContext(ctx))
			if err != nil && isStartedPush {
				interruptedCount.Add(1)
			}
			return response, err
		})
		signers := make([]map[signing.PublicKey]bool, itemCount)
		require.NoError(t, batch.Run(t.Context(), func(receipts []changeset.AttachedReceipt) error {
			for index := range signers {
				signers[index] = map[signing.PublicKey]bool{}
				for _, receipt := range receipts {
					if slices.Contains(receipt.OperationIndexes, uint32(index)) {
						signers[index][receipt.Server] = true
					}
				}
			}
			return nil
		}))
		if interruptedCount.Load() < 2 || time.Since(killTime) > time.Minute {
			t.Errorf("interruptedCount=%d duration=%v, expected several stripes and at most a minute", interruptedCount.Load(), time.Since(killTime))
		}
		for index, servers := range signers {
			if len(servers) < batch.Policy.ReceiptCount {
				t.Errorf("index=%d has signerCount=%d, expected %d", index, len(servers), batch.Policy.ReceiptCount)
			}
		}
	})
}
