package voter

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// takeSentBytes returns the counts by method since the last call.
func takeSentBytes(w *wideArea) map[string]int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sentBytes := w.sentBytes
	w.sentBytes = map[string]int{}
	return sentBytes
}

func TestVotesOfOneSaveGrowLinearly(t *testing.T) {
	measureBytesPerVoter := func(voterCount int) (byteCount int) {
		synctest.Test(t, func(t *testing.T) {
			w := &wideArea{hasOpenLinks: true}
			c := startWideAreaCluster(t, voterCount, voterCount, w, membershiptest.AddAggregationKeys)
			defer c.close()
			c.saveFile(0, time.Minute)
			time.Sleep(10 * time.Second)
			takeSentBytes(w)
			c.saveFile(0, time.Minute)
			time.Sleep(time.Second)
			byteCount = takeSentBytes(w)[MethodMessage] / (voterCount - 1)
		})
		return byteCount
	}
	if small, large := measureBytesPerVoter(7), measureBytesPerVoter(28); large > small+small/20 {
		t.Errorf("bytesPerVoter=%d among 28 voters and %d among 7, expected at most 5%% more", large, small)
	}
}

// shareForger replaces the share of each vote with a valid one of another message.
type shareForger struct {
	transport.Network
	forged aggregate.Share
}

func (f shareForger) Send(to signing.PublicKey, method string, encoded []byte) {
	if message, err := epoch.ParseMessage(encoded); err == nil && method == MethodMessage && message.Vote != nil {
		message.Vote.Share = f.forged
		encoded = signing.Encode(message)
	}
	f.Network.Send(to, method, encoded)
}

// Every quorum needs the liar, also that of the timeouts which skip the offline proposer.
func TestVoterWithInvalidSharesStillCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liar, offline = 1, 3
		archive := membershiptest.NewAggregating(4, 4)
		c := startArchiveCluster(t, archive, func(serverIndex int, config *Config) {
			if serverIndex == liar {
				config.Network = shareForger{config.Network, aggregate.NewRegistration(archive.ID, config.Key).Proof}
			}
		})
		defer c.close()
		c.servers[offline].stop()
		separateCount := 0
		for range 8 {
			c.saveFile(0, 10*time.Second)
			commits := c.servers[0].ledger.Current().Certificate.Commits
			separateCount += len(commits.Signatures)
			if !commits.Aggregate.HasSigner(0) || !commits.Aggregate.HasSigner(2) || !certificate.HasSigner(commits, liar) {
				t.Errorf("commits=%+v, expected the liar and an aggregate of the other two", commits)
			}
		}
		if separateCount == 0 {
			t.Error("no certificate has the liar's separate signature")
		}
	})
}

func TestVotersOfALargeArchiveRegisterTheirKeys(t *testing.T) {
	runCluster(t, membership.MinAggregationVoterCount, membership.MinAggregationVoterCount+1, nil, func(c *cluster) {
		const mirror = 1
		c.servers[mirror].stop()
		c.waitUntil("every voter has a key", time.Minute, func() bool {
			keys := c.servers[0].ledger.Current().Checkpoint().VoterKeys
			return !slices.ContainsFunc(keys.Voters, func(voter signing.PublicKey) bool { return !keys.HasAggregationKey(voter) })
		})
		c.start(mirror) // It imports the changes of keys as transitions.
		c.saveFile(mirror, 10*time.Second)
		state := c.servers[mirror].ledger.Current()
		if commits := state.Certificate.Commits; len(commits.Signatures) > 0 || state.Members.VoterChangeCount > 4 {
			t.Errorf("separateSignatureCount=%d voterChangeCount=%d, expected 0 and at most 4", len(commits.Signatures), state.Members.VoterChangeCount)
		}
	})
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// TestWideAreaCostOfAQuorum logs bytes, CPU time and virtual time among VOTERS voters, with the round trips and the uplinks of
// the reference network, and a tenth of the voters paused. Virtual time counts no CPU, disk, slow start or handshake.
func TestWideAreaCostOfAQuorum(t *testing.T) {
	voterCount, err := strconv.Atoi(os.Getenv("VOTERS"))
	if err != nil {
		t.Skip("a measurement; set VOTERS=150")
	}
	for name, customize := range map[string]func(*membership.Founding){
		"aggregated": membershiptest.AddAggregationKeys,
		"separate":   func(founding *membership.Founding) { founding.Format = 3 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &wideArea{hasOpenLinks: true}
				c := startWideAreaCluster(t, voterCount, voterCount, w, customize)
				defer c.close()
				c.saveFile(0, time.Minute)
				time.Sleep(10 * time.Second)
				running := degradeWideArea(c, w)
				measureSaves(c, w, running)
				measureFreshness(c, w, running)
			})
		})
	}
}

// degradeWideArea limits every uplink and pauses a tenth of the servers. It returns the indexes of the others, in random order.
func degradeWideArea(c *cluster, w *wideArea) (running []int) {
	seed, _ := strconv.ParseUint(os.Getenv("SEED"), 10, 64)
	random := rand.New(rand.NewPCG(seed, 1))
	order := random.Perm(len(c.servers))
	for _, serverIndex := range order[:len(order)/10] {
		w.pause(c.getKey(serverIndex))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uplinks = map[signing.PublicKey]*uplink{}
	for position, serverIndex := range random.Perm(len(c.servers)) {
		w.uplinks[c.getKey(serverIndex)] = &uplink{linkMbit: []int{50, 50, 50, 500, 500, 500, 500, 500, 2000, 2000}[position%10]}
	}
	return order[len(order)/10:]
}

func measureSaves(c *cluster, w *wideArea, running []int) {
	const saveCount = 30
	takeSentBytes(w)
	cpuBefore := readCPUTime()
	var latencies []time.Duration
	var byteCounts []int
	for index := range saveCount {
		startedAt := time.Now()
		c.saveFile(running[index%len(running)], time.Minute)
		latencies = append(latencies, time.Since(startedAt).Round(time.Millisecond))
		time.Sleep(5 * time.Second)
		byteCounts = append(byteCounts, takeSentBytes(w)[MethodMessage])
	}
	slices.Sort(latencies)
	slices.Sort(byteCounts)
	fmt.Printf("%s saves: p50=%v p90=%v max=%v, votes: median=%d kB max=%d kB, CPU of each voter=%v\n", c.t.Name(),
		latencies[saveCount/2], latencies[saveCount*9/10], latencies[saveCount-1], byteCounts[saveCount/2]/1000, byteCounts[saveCount-1]/1000,
		(readCPUTime()-cpuBefore)/time.Duration(saveCount*len(running)))
}

func measureFreshness(c *cluster, w *wideArea, running []int) {
	const slotCount = 30
	takeSentBytes(w)
	cpuBefore := readCPUTime()
	var reads sync.WaitGroup
	var markedCount, certificateBytes atomic.Int64
	for slot := range slotCount {
		for _, serverIndex := range running {
			reads.Go(func() {
				if proof := c.servers[serverIndex].certifier.FindProof(context.Background()); proof != nil {
					certificateBytes.Store(int64(len(proof.Encoded)))
				} else if slot > 2 {
					markedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
	}
	reads.Wait()
	sentBytes := takeSentBytes(w)
	fmt.Printf("%s freshness: certificate=%d B, each slot=%d kB, CPU of each voter=%v, marked=%d of %d\n", c.t.Name(), certificateBytes.Load(),
		(sentBytes[certifier.MethodSign]+sentBytes[certifier.MethodCollect])/slotCount/1000,
		(readCPUTime()-cpuBefore)/time.Duration(slotCount*len(running)), markedCount.Load(), (slotCount-3)*len(running))
}
