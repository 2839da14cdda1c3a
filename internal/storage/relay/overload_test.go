package relay_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// silentSources plays sources that are too busy to answer, and counts their open requests and the ranges of those.
type silentSources struct {
	mutex                    sync.Mutex
	requestCount, rangeCount int
}

func (s *silentSources) addRequests(requestCount, rangeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCount, s.rangeCount = s.requestCount+requestCount, s.rangeCount+rangeCount
}

func (s *silentSources) RoundTrip(request *http.Request) (*http.Response, error) {
	body, _ := io.ReadAll(request.Body) // An error leaves no ranges.
	signed, _ := signing.Decode[signing.Signed[protocol.RelayRequest]](body)
	decoded, _ := signed.DecodeUnverified()
	s.addRequests(1, len(decoded.Ranges))
	defer s.addRequests(-1, -len(decoded.Ranges))
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestTimeoutsAtBusySourcesDoNotMultiplyRequests(t *testing.T) {
	const jobCount, objectCount, sourceCount, maxRequestCount = 32, 200, 20, 128
	key, random := archive.ServerKeys[0], rand.New(rand.NewPCG(1, 2))
	storage, err := holdings.New(holdings.Config{DataDirectory: t.TempDir(), ArchiveID: archive.ID, Server: key.Public(), Policy: archive.Genesis.Policy, Ledger: ledgertest.Open(t, archive)})
	require.NoError(t, err)
	offer := protocol.UploadOffer{LastValidEpoch: 9}
	for index := range objectCount {
		var sources []uint32
		for _, source := range random.Perm(sourceCount)[:protocol.MaxUploadSources] {
			sources = append(sources, uint32(source))
		}
		offer.Objects, offer.Sources = append(offer.Objects, content.DescribeBytes(fmt.Append(nil, index))), append(offer.Sources, sources)
	}
	synctest.Test(t, func(t *testing.T) {
		sources, upload := &silentSources{}, storage.BeginUpload(offer)
		defer upload.Close(false)
		fetcher := &relay.Fetcher{
			ArchiveID: archive.ID, Key: key, HTTPClient: &http.Client{Transport: sources}, GetLink: func() (string, int) { return "", 0 },
			FindPeer: func(uint32) (download.Mirror, bool) {
				return download.Mirror{ID: key.Public(), URL: "http://source"}, true
			},
		}
		ctx, cancel := context.WithCancel(t.Context())
		var jobs sync.WaitGroup
		defer jobs.Wait()
		defer cancel()
		for range jobCount {
			jobs.Go(func() { _, _ = fetcher.Fetch(ctx, upload, offer, &relay.Progress{}) }) // It ends with every object missing.
		}
		time.Sleep(15 * time.Second)
		synctest.Wait()
		if minRangeCount := 3 * sources.requestCount; sources.requestCount == 0 || sources.requestCount > maxRequestCount || sources.rangeCount < minRangeCount {
			t.Errorf("requestCount=%d with rangeCount=%d, expected 1 to %d with at least %d", sources.requestCount, sources.rangeCount, maxRequestCount, minRangeCount)
		}
	})
}
