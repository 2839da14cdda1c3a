package certifier

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// overload delays the requests that voters receive, and counts those for a signature.
type overload struct {
	maxDelay, slotSignCount, nonceSignCount atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
}

func (o *overload) delayRequest() {
	o.mutex.Lock()
	delay := time.Duration(o.random.Int64N(o.maxDelay.Load() + 1))
	o.mutex.Unlock()
	time.Sleep(delay)
}

func installOverload(voters []*testServer) *overload {
	o := &overload{random: rand.New(rand.NewPCG(1, 2))}
	for _, voter := range voters {
		voter.beforeRequest.Store(new(func(method string, encoded []byte) {
			if request, err := signing.Decode[signRequest](encoded); method == MethodSign && err == nil {
				if request.Statement.ExpiryUnixMilli != 0 {
					o.slotSignCount.Add(1)
				} else {
					o.nonceSignCount.Add(1)
				}
			}
			o.delayRequest()
		}))
	}
	return o
}

// readSparsely makes one plain read at each of mirrors in every interval, at evenly spaced times, until ctx ends.
func readSparsely(ctx context.Context, mirrors []*testServer, interval time.Duration) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for index := 0; ctx.Err() == nil; index++ {
		reads.Go(func() { mirrors[index%len(mirrors)].FindFreshEpoch(ctx) })
		time.Sleep(interval / time.Duration(len(mirrors)))
	}
}

func TestSlowVotersGetABoundedNumberOfCollections(t *testing.T) {
	const voterCount, mirrorCount, slotCount = 22, 30, 10
	runMesh(t, voterCount, mirrorCount, func(m *testMesh) {
		voters := m.servers[:voterCount] // They renew in each slot, and the mirrors have only the reads of auditors.
		load := installOverload(voters)
		var sparseReader sync.WaitGroup
		ctx, cancel := context.WithCancel(m.t.Context())
		defer sparseReader.Wait()
		defer cancel()
		m.readFor(2*time.Second, time.Second, voters)
		sparseReader.Go(func() { readSparsely(ctx, m.servers[voterCount:], 7*time.Second) })
		for _, phase := range []struct {
			maxDelay           time.Duration
			maxCollectionCount float64
		}{{0, 1}, {1500 * time.Millisecond, maxUpstreamCount}, {4 * time.Second, maxUpstreamCount}, {0, 1}} {
			load.maxDelay.Store(int64(phase.maxDelay))
			m.readFor(5*time.Second, time.Second, voters)
			load.slotSignCount.Store(0)
			load.nonceSignCount.Store(0)
			var result readResult
			var reader sync.WaitGroup
			reader.Go(func() { result = m.readFor(slotCount*slotDuration, time.Second, voters) })
			time.Sleep(slotCount * slotDuration)
			slotRate, nonceRate := float64(load.slotSignCount.Load())/(voterCount*slotCount), float64(load.nonceSignCount.Load())/(voterCount*slotCount)
			reader.Wait()
			t.Logf("maxDelay=%v: slotRate=%.1f nonceRate=%.1f %+v", phase.maxDelay, slotRate, nonceRate, result)
			if slotRate+nonceRate > phase.maxCollectionCount {
				t.Errorf("maxDelay=%v: %.1f collections a second, expected at most %v", phase.maxDelay, slotRate+nonceRate, phase.maxCollectionCount)
			}
			if phase.maxDelay == 0 && result.markedCount > 0 {
				t.Errorf("without a delay: %+v, expected no marked read", result)
			}
		}
	})
}
