package voter

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// handshakeRoundTripCount covers TCP, TLS and the admission byte.
const handshakeRoundTripCount = 3

// wideArea gives a cluster the round trips of the reference network, the cost of opening each link,
// and paused servers, which look reachable.
type wideArea struct {
	ctx        context.Context
	mutex      sync.Mutex
	regions    map[signing.PublicKey]int
	openTimes  map[[2]signing.PublicKey]time.Time
	pausedKeys []signing.PublicKey
	// uplinks has the servers whose rate is limited, and sentBytes counts by method. hasOpenLinks omits every handshake.
	uplinks      map[signing.PublicKey]*uplink
	sentBytes    map[string]int
	hasOpenLinks bool
}

// uplink sends one message at a time.
type uplink struct {
	linkMbit int
	idleAt   time.Time
}

// messageOverheadBytes covers a frame, a TLS record, and the headers of one packet.
const messageOverheadBytes = 100

// transmit waits until a message has arrived.
func (w *wideArea) transmit(ctx context.Context, from, to signing.PublicKey, method string, message []byte) error {
	if from == to {
		return nil
	}
	w.mutex.Lock()
	roundTrip := testnet.GetRoundTrip(w.regions[from], w.regions[to])
	openTime, isOpened := w.openTimes[[2]signing.PublicKey{from, to}]
	if !isOpened && !w.hasOpenLinks {
		openTime = time.Now().Add(handshakeRoundTripCount * roundTrip)
		w.openTimes[[2]signing.PublicKey{from, to}], w.openTimes[[2]signing.PublicKey{to, from}] = openTime, openTime
	}
	delay := max(0, time.Until(openTime)) + roundTrip/2
	if !slices.Contains(w.pausedKeys, from) {
		w.sentBytes[method] += len(message)
	}
	if link := w.uplinks[from]; link != nil {
		busyFor := max(0, time.Until(link.idleAt)) + time.Duration(8*(len(message)+messageOverheadBytes))*time.Microsecond/time.Duration(link.linkMbit)
		link.idleAt, delay = time.Now().Add(busyFor), delay+busyFor
	}
	if slices.Contains(w.pausedKeys, from) || slices.Contains(w.pausedKeys, to) {
		delay = time.Hour
	}
	w.mutex.Unlock()
	return testnet.Sleep(ctx, delay)
}

type wideAreaNetwork struct {
	transport.Network
	*wideArea
	self signing.PublicKey
}

func (n wideAreaNetwork) Send(to signing.PublicKey, method string, message []byte) {
	if isPaused(n.wideArea, n.self) {
		return // A paused voter keeps resending, and each message would hold a goroutine.
	}
	go func() {
		if n.transmit(n.ctx, n.self, to, method, message) == nil {
			n.Network.Send(to, method, message)
		}
	}()
}

func (n wideAreaNetwork) Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error) {
	if err := n.transmit(ctx, n.self, to, method, request); err != nil {
		return nil, err
	}
	response, err := n.Network.Call(ctx, to, method, request)
	if err := n.transmit(ctx, to, n.self, method, response); err != nil {
		return nil, err
	}
	return response, err
}

// startWideAreaCluster starts a cluster whose founding members customize has edited.
func startWideAreaCluster(t *testing.T, operatorCount, serverCount int, w *wideArea, customize func(*membership.Founding)) *cluster {
	operatorRegions := []int{0, 1, 2, 0, 1, 0, 3, 1, 0, 2, 1, 0, 2, 1, 0}
	w.ctx, w.regions, w.openTimes, w.sentBytes = t.Context(), map[signing.PublicKey]int{}, map[[2]signing.PublicKey]time.Time{}, map[string]int{}
	archive := membershiptest.NewCustom(operatorCount, serverCount, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Regions = testnet.RegionNames[:]
		for operatorIndex, operator := range founding.Operators {
			region := operatorRegions[operatorIndex%len(operatorRegions)]
			for index, server := range operator.Servers {
				operator.Servers[index].Region, w.regions[server.Key] = testnet.RegionNames[region], region
			}
		}
		customize(founding)
	})
	c := startServers(&cluster{t: t, archive: archive, wrapNetwork: func(network transport.Network, key signing.PublicKey) transport.Network {
		return wideAreaNetwork{network, w, key}
	}})
	c.mesh.SetDelay(0)
	return c
}

// runWideAreaCluster runs a cluster whose voters have opened their links to each other.
func runWideAreaCluster(t *testing.T, operatorCount, serverCount int, run func(*cluster, *wideArea)) {
	synctest.Test(t, func(t *testing.T) {
		w := &wideArea{}
		c := startWideAreaCluster(t, operatorCount, serverCount, w, func(*membership.Founding) {})
		defer c.close()
		for range operatorCount {
			c.saveFile(0, time.Minute)
		}
		run(c, w)
	})
}

func isPaused(w *wideArea, key signing.PublicKey) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Contains(w.pausedKeys, key)
}

func (w *wideArea) pause(key signing.PublicKey) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pausedKeys = append(w.pausedKeys, key)
}

func TestServerWithoutAVoteNeedsEitherItsVoterOrLinksToTheProposers(t *testing.T) {
	runWideAreaCluster(t, 7, 8, func(c *cluster, w *wideArea) {
		const ownVoter, submitter = 0, 1
		const openDelay = time.Minute
		w.mutex.Lock()
		for serverIndex := submitter + 1; serverIndex < len(c.servers); serverIndex++ {
			w.openTimes[[2]signing.PublicKey{c.getKey(submitter), c.getKey(serverIndex)}] = time.Now().Add(openDelay)
		}
		w.mutex.Unlock()
		for range len(c.servers) {
			c.saveFile(submitter, time.Second) // Three of the longest round trips, and two short ones.
		}
		time.Sleep(openDelay)
		w.pause(c.getKey(ownVoter))
		c.saveFile(submitter, requestTimeout)
	})
}

// TestWideAreaSaveLatency logs the virtual time of Submit with 40 voters among 120 servers, of which
// a tenth are paused. No gossip runs, so a server without a vote is several epochs behind.
func TestWideAreaSaveLatency(t *testing.T) {
	if os.Getenv("FULL_SIZE") == "" {
		t.Skip("a measurement; set FULL_SIZE=1")
	}
	for _, meanInterval := range []time.Duration{5 * time.Second, 500 * time.Millisecond} {
		runWideAreaCluster(t, 40, 120, func(c *cluster, w *wideArea) {
			random := rand.New(rand.NewPCG(1, 1))
			order := random.Perm(len(c.servers))
			for _, serverIndex := range order[:len(order)/10] {
				w.pause(c.getKey(serverIndex))
			}
			var saves sync.WaitGroup
			latencies := map[bool][]time.Duration{}
			for _, serverIndex := range order[len(order)/10:] {
				time.Sleep(time.Duration(random.ExpFloat64() * float64(meanInterval)))
				change, startedAt := c.newFileChange(), time.Now()
				isVoter := slices.Contains(c.archive.Genesis.Members.VoterSet(), c.getKey(serverIndex))
				saves.Go(func() {
					c.submit(serverIndex, change, requestTimeout)
					w.mutex.Lock()
					defer w.mutex.Unlock()
					latencies[isVoter] = append(latencies[isVoter], time.Since(startedAt).Round(time.Millisecond))
				})
			}
			saves.Wait()
			for _, isVoter := range []bool{true, false} {
				sorted := slices.Sorted(slices.Values(latencies[isVoter]))
				t.Logf("meanInterval=%v isVoter=%v saveCount=%d: p50=%v p90=%v max=%v",
					meanInterval, isVoter, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)*9/10], slices.Max(sorted))
			}
		})
	}
}
