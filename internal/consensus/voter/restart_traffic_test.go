package voter

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// lossyNetwork drops one-way messages without a sign while isDropping is set, and reports failed links while isCut is.
type lossyNetwork struct {
	transport.Network
	isDropping, isCut *atomic.Bool
	sentCount         *atomic.Int64
}

func (n lossyNetwork) Send(to signing.PublicKey, method string, message []byte) {
	if n.sentCount.Add(1); !n.isDropping.Load() {
		n.Network.Send(to, method, message)
	}
}

func (n lossyNetwork) IsReachable(to signing.PublicKey) bool {
	return !n.isCut.Load() && n.Network.IsReachable(to)
}

func TestRestartRepeatsFewQueriesAndStillEnds(t *testing.T) {
	const voterCount, outage = 60, 20 * time.Second
	for _, hasFailedLinks := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := lossyNetwork{isDropping: new(atomic.Bool), isCut: new(atomic.Bool), sentCount: new(atomic.Int64)}
			network.isDropping.Store(true)
			network.isCut.Store(hasFailedLinks)
			c := startArchiveCluster(t, membershiptest.New(voterCount, voterCount), func(_ int, config *Config) {
				network.Network = config.Network
				config.Network = network
			})
			defer c.close()
			time.Sleep(outage)
			queryRate := network.sentCount.Load() / voterCount / int64(outage.Seconds())
			if !hasFailedLinks && queryRate > voterCount/2 {
				t.Errorf("queryRate=%d a second from each of %d voters while none is answered, expected at most %d", queryRate, voterCount, voterCount/2)
			}
			network.isDropping.Store(false)
			network.isCut.Store(false)
			startedAt := time.Now()
			c.saveFile(0, 5*time.Second)
			t.Logf("hasFailedLinks=%t: queryRate=%d, and a save takes %v", hasFailedLinks, queryRate, time.Since(startedAt))
		})
	}
}
