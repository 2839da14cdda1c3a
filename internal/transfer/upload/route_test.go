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

func TestJobsOfALargeMeshReadSmallObjectsFromTheFeeder(t *testing.T) {
	for size, expectsFeederOnly := range map[int64]bool{10_000: true, maxSharedRequestBytes: false} {
		const serverCount, itemCount = 60, 1000
		batch := (&linkMesh{archive: membershiptest.New(serverCount, serverCount), getEpoch: func() uint64 { return 0 }}).newBatch(itemCount, size)
		a := batch.newCollector().newAssignment()
		a.assignRanked()
		for index, holders := range a.holders {
			a.routeItem(index, holders)
		}
		indirectCount := 0
		for _, relay := range listJobs(a) {
			for position, index := range relay.itemIndexes {
				if push := a.pushes[placement.ServerIndex(relay.sources[position][0])]; push == nil || !slices.Contains(push.itemIndexes, index) {
					indirectCount++
				}
			}
		}
		if len(a.relays) != serverCount || (indirectCount == 0) != expectsFeederOnly {
			t.Errorf("size=%d: jobCount=%d read indirectCount=%d copies from another job, expectsFeederOnly=%t", size, len(a.relays), indirectCount, expectsFeederOnly)
		}
	}
}
