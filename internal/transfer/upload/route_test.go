package upload

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

func TestLargeBatchTakesFastLinksFirstAndReturnsToNoRegion(t *testing.T) {
	regional := membershiptest.New(7, 7)
	for index, link := range []struct {
		region   string
		linkMbit int
	}{{"eu", 50}, {"asia", 2000}, {"eu", 500}, {"us", 2000}, {"eu", 2000}, {"us", 50}, {"asia", 100}} {
		server := &regional.Genesis.Members.Servers[index]
		server.Region, server.LinkMbit = link.region, link.linkMbit
	}
	testWithJobs(t, func(t *testing.T) {
		batch := (&linkMesh{archive: regional, getEpoch: func() uint64 { return 0 }}).newBatch(1, 1<<30)
		batch.Distances = []protocol.Distance{{Region: "eu", RoundTrip: 20 * time.Millisecond}, {Region: "us", RoundTrip: 90 * time.Millisecond}}
		var mutex sync.Mutex
		var actual []string
		batch.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			header, _ := protocol.ReadUploadHeader(request.Body) // An error leaves the offer empty.
			offer, _ := header.Offer.DecodeUnverified()
			mutex.Lock()
			if len(offer.Sources) == 0 {
				actual = append(actual, request.URL.Host+" from publisher")
			} else {
				actual = append(actual, fmt.Sprint(request.URL.Host, " from ", offer.Sources[0][0]))
			}
			mutex.Unlock()
			<-request.Context().Done()
			return nil, request.Context().Err()
		})}
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout)
		defer cancel()
		_ = batch.Run(ctx, acceptReceipts) // No holder answers.
		slices.Sort(actual)
		if expected := []string{"0 from 2", "1 from 3", "2 from 4", "3 from 4", "4 from publisher", "5 from 3", "6 from 1"}; !slices.Equal(actual, expected) {
			t.Errorf("transfers=%q, expected %q", actual, expected)
		}
	})
}

func listJobs(a assignment) []*transfer {
	return slices.AppendSeq(slices.Collect(maps.Values(a.relays)), maps.Values(a.spareRelays))
}

func TestJobsAskTheNextFeederAfterTheirParentAndTheFirst(t *testing.T) {
	const suspectRank = 1
	mesh := newMeshOf(12, nil)
	mesh.isVerified = func(rank int) bool { return rank != suspectRank }
	a := mesh.newBatch(make([]byte, relayedSize)).newCollector().newAssignment()
	a.assignRanked()
	a.routeItem(0, a.holders[0])
	actual := map[int][]int{}
	for _, relay := range listJobs(a) {
		for _, source := range relay.sources[0] {
			actual[mesh.findRank(uint32(relay.server))] = append(actual[mesh.findRank(uint32(relay.server))], mesh.findRank(source))
		}
	}
	expected := map[int][]int{
		2: {0, 3, 4, 5, 6, 1}, 3: {2, 0, 4, 5, 6, 1}, 4: {2, 0, 3, 5, 6, 1}, 5: {3, 0, 2, 4, 6, 1}, 6: {3, 0, 2, 4, 5, 1}, 1: {4, 0, 2, 3, 5, 6},
	}
	if !maps.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("sources=%v by rank, expected %v", actual, expected)
	}
	survivors := slices.Clone(mesh.ranking[1:7])
	slices.Reverse(survivors)
	if actual := mesh.findRank(uint32(a.sortFeeders(0, survivors)[0])); actual != 2 {
		t.Errorf("the next feeder has rank=%d, expected 2", actual)
	}
}

// routeBatch returns the first transfers of a batch with an item for each of sizes.
func routeBatch(serverCount int, sizes ...int64) assignment {
	mesh := &linkMesh{archive: membershiptest.New(min(serverCount, 150), serverCount), getEpoch: func() uint64 { return 0 }}
	batch := mesh.newBatch(len(sizes), 0)
	for index, size := range sizes {
		batch.Items[index].Object.Size = size
	}
	a := batch.newCollector().newAssignment()
	a.assignRanked()
	for index, holders := range a.holders {
		a.routeItem(index, holders)
	}
	return a
}

// countIndirectCopies counts the copies whose first source has no push of the item.
func countIndirectCopies(a assignment) (copyCount int) {
	for _, job := range listJobs(a) {
		for position, index := range job.itemIndexes {
			if push := a.pushes[placement.ServerIndex(job.sources[position][0])]; push == nil || !slices.Contains(push.itemIndexes, index) {
				copyCount++
			}
		}
	}
	return copyCount
}

// A request for small objects spans the batch, so jobs that read them from each other could fill their windows and wait in a cycle.
func TestJobsOfALargeMeshReadSmallObjectsFromTheFeeder(t *testing.T) {
	for _, serverCount := range []int{maxTreeServerCount + 1, 60} {
		for size, expectsFeederOnly := range map[int64]bool{minRequestBytes: true, maxSharedRequestBytes - 1: true, maxSharedRequestBytes: false} {
			a := routeBatch(serverCount, slices.Repeat([]int64{size}, 1000)...)
			indirectCount := countIndirectCopies(a)
			if len(a.relays) != serverCount || (indirectCount == 0) != expectsFeederOnly {
				t.Errorf("serverCount=%d size=%d: jobCount=%d read indirectCount=%d copies from another job, expectsFeederOnly=%t",
					serverCount, size, len(a.relays), indirectCount, expectsFeederOnly)
			}
		}
	}
}

func TestRequestsForSmallFilesGrowOnlyWithTheServers(t *testing.T) {
	const smallCount, smallSize, largeSize = 4999, 2500, 1 << 30
	for serverCount, expectedCopyCount := range map[int]int64{12: 1, 96: 7, 600: 7} {
		a := routeBatch(serverCount, append(slices.Repeat([]int64{smallSize}, smallCount), largeSize)...)
		requestCount, pushedBytes := len(a.pushes), int64(0)
		for _, push := range a.pushes {
			pushedBytes += push.measureItems()
		}
		for _, job := range listJobs(a) {
			firstSources := map[uint32]bool{}
			for _, sources := range job.sources {
				firstSources[sources[0]] = true
			}
			requestCount += 1 + len(firstSources)
		}
		if expectedBytes := largeSize + expectedCopyCount*smallCount*smallSize; requestCount > serverCount+300 || pushedBytes != expectedBytes {
			t.Errorf("serverCount=%d: requestCount=%d pushedBytes=%d, expected at most %d and %d", serverCount, requestCount, pushedBytes, serverCount+300, expectedBytes)
		}
	}
}

func TestFewSmallFilesBesideALargeOneAreRelayed(t *testing.T) {
	copyCount := 0
	for _, push := range routeBatch(600, 1<<30, 100, 100, 100).pushes {
		copyCount += len(push.itemIndexes)
	}
	if copyCount != 4 {
		t.Errorf("the publisher sends copyCount=%d, expected one of each of the 4 files", copyCount)
	}
}
