package upload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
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
	synctest.Test(t, func(t *testing.T) {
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
		if expected := []string{"1 from 3", "2 from 4", "3 from 4", "4 from publisher"}; !slices.Equal(actual, expected) {
			t.Errorf("transfers=%q, expected %q", actual, expected)
		}
	})
}
