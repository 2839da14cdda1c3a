package auditor

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

var (
	testRegions    = []string{"eu", "us", "asia"}
	testRoundTrips = [][]time.Duration{{20, 90, 200}, {90, 20, 160}, {200, 160, 20}}
)

// emulateLink gives server the round trips of a region and a rate for readers. getQueueDelay adds to both.
func (m *testMesh) emulateLink(server *testServer, region int, rateMbit int64, getQueueDelay func() time.Duration) {
	server.region.Store(int64(region))
	getRoundTrip := func(peer *testServer) time.Duration {
		return testRoundTrips[region][peer.region.Load()]*time.Millisecond + getQueueDelay()
	}
	server.replaceHandler(func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
		time.Sleep(getRoundTrip(m.getServer(m.findIndex(from))) - 20*time.Millisecond) // The mesh adds the rest.
		return server.service.handlePeerChallenge(ctx, from, request)
	})
	server.getReadTime.Store(new(func(reader *testServer, length int64) time.Duration {
		return getRoundTrip(reader) + time.Duration(8*length/rateMbit)*time.Microsecond
	}))
}

func TestFalseRegionAndRateAreCorrectedAndLoadChangesNeither(t *testing.T) {
	const serverCount, misplaced, slow, loaded = 12, 2, 3, 6
	claimedRegions := []int{0, 1, 0, 0, 1, 1, 0, 1, 0, 2, 2, 2}
	archive := newCustomArchive(serverCount, serverCount, func(founding *membership.Founding) {
		founding.Regions = testRegions
		for index, operator := range founding.Operators {
			operator.Servers[0].Region, operator.Servers[0].LinkMbit = testRegions[claimedRegions[index]], 2000
		}
	})
	runArchive(t, archive, 45*time.Second, func(m *testMesh) {
		m.commitEpoch([]testFile{largeTestFile()}, nil)
		start := time.Now()
		for index, server := range m.servers {
			server.holdings.edit(func(h *fakeHoldings) { h.files[largeTestFile().object.ID] = largeTestFile() })
			m.emulateLink(server, claimedRegions[index], 1000, func() time.Duration { return 0 })
		}
		m.emulateLink(m.servers[misplaced], 1, 1000, func() time.Duration { return 0 })
		m.emulateLink(m.servers[slow], 0, 50, func() time.Duration { return 0 })
		m.emulateLink(m.servers[loaded], 0, 1000, func() time.Duration {
			if elapsed := time.Since(start); elapsed > time.Minute && elapsed < 6*time.Minute {
				return 180 * time.Millisecond
			}
			return 0
		})
		checkLinks := func(mayLag bool) error {
			for index, status := range m.servers[0].service.Snapshot().Servers {
				expectedRegion := testRegions[claimedRegions[index]]
				if index == misplaced {
					expectedRegion = "us"
				}
				isExpected := status.Link.Region == expectedRegion && (status.Link.LinkMbit < 500) == (index == slow)
				isExempt := mayLag && (index == misplaced || index == slow)
				if status.State != audit.Verified || (!isExpected && !isExempt) {
					return fmt.Errorf("server=%d has state=%s link=%+v", index, status.State, status.Link)
				}
			}
			return nil
		}
		m.checkThroughout(12*time.Minute, func() error { return checkLinks(true) })
		m.checkThroughout(3*time.Minute, func() error { return checkLinks(false) })
	})
}
