package repairer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// simulatedNetwork delivers the lease requests of the server with key from.
type simulatedNetwork struct {
	from    signing.PublicKey
	servers []*simulatedServer
}

func (n simulatedNetwork) Call(ctx context.Context, to signing.PublicKey, _ string, request []byte) ([]byte, error) {
	index := slices.IndexFunc(n.servers, func(server *simulatedServer) bool { return server.service.config.Server == to })
	return n.servers[index].service.HandleLease(ctx, n.from, request)
}

// faultyNetwork passes each response through intercept, which may delay or drop it.
type faultyNetwork struct {
	Network
	intercept func(to signing.PublicKey) error
}

func (n faultyNetwork) Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error) {
	response, err := n.Network.Call(ctx, to, method, request)
	return response, errors.Join(err, n.intercept(to))
}

// rankedServers holds the servers of newSimulatedServers in the order of their ranks for shard 1.
type rankedServers struct {
	now     time.Time
	servers []*simulatedServer
}

func newRankedServers(count int) *rankedServers {
	members, r := membershiptest.New(count, count).Genesis.Members, &rankedServers{now: time.Unix(1e9, 0)}
	servers := newSimulatedServers(members, &r.now, rand.New(rand.NewPCG(1, 2)))
	for _, index := range placement.New(members, 1).RankAll(1) {
		r.servers = append(r.servers, servers[index])
	}
	return r
}

// runRounds updates the displacers of ranks concurrently, and then delivers a new attestation of each server to all.
func (r *rankedServers) runRounds(t *testing.T, roundCount int, ranks ...int) {
	for range roundCount {
		var updates sync.WaitGroup
		for _, rank := range ranks {
			updates.Go(func() { r.servers[rank].update(t.Context()) })
		}
		updates.Wait()
		r.now = r.now.Add(11 * time.Minute) // It exceeds every clock offset.
		for _, sender := range r.servers {
			sender.signAttestation(sender.signed[0])
			for _, receiver := range r.servers {
				receiver.receivedIndexes[sender.signed[0].Index]++
			}
		}
	}
}

func (r *rankedServers) countHolders() (claimCount, copyCount int) {
	for _, server := range r.servers {
		if server.storage.isClaimed {
			claimCount++
		}
		if server.storage.isStored {
			copyCount++
		}
	}
	return claimCount, copyCount
}

func (r *rankedServers) requireHolderCount(t *testing.T, description any, expected int) {
	t.Helper()
	if claimCount, copyCount := r.countHolders(); claimCount != expected || copyCount != expected {
		t.Errorf("%v: claimCount=%d copyCount=%d, expected %d", description, claimCount, copyCount, expected)
	}
}

func TestExactlyOneOfFiveHoldersDisplacesWhateverTheirRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for mask := 1; mask < 1<<5; mask++ {
			ranks := slices.DeleteFunc([]int{0, 1, 2, 3, 4}, func(rank int) bool { return mask>>rank&1 == 0 })
			r := newRankedServers(5)
			r.runRounds(t, 2, ranks...)
			if claimCount, copyCount := r.countHolders(); claimCount != 4 || copyCount != 5 {
				t.Errorf("ranks=%v: claimCount=%d copyCount=%d after the retraction, expected 4 and 5", ranks, claimCount, copyCount)
			}
			r.runRounds(t, 3, ranks...)
			r.requireHolderCount(t, ranks, 4)
		}
	})
}

func TestBestRankedCopyStaysWithoutFourUnexpiredLeases(t *testing.T) {
	for name, fault := range map[string]func() error{
		"error": func() error { return errors.New("unknown method") },
		"pause": func() error { time.Sleep(membership.DefaultPolicy().RepairStartTimeout); return nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRankedServers(5)
			config := &r.servers[0].service.config
			network := config.Network
			config.Network = faultyNetwork{network, func(to signing.PublicKey) error {
				if to == r.servers[4].service.config.Server {
					return fault()
				}
				return nil
			}}
			r.runRounds(t, 4, 0)
			r.requireHolderCount(t, name, 5)
			config.Network = network
			time.Sleep(config.Policy.PassLifetime)
			r.runRounds(t, 3, 0)
			r.requireHolderCount(t, "after the "+name, 4)
		})
	}
}

func TestLeaseIsGrantedOnlyToABestRankedHolderAndExpires(t *testing.T) {
	for requesterRank, expectedCount := range map[int]int{0: 6, 5: 5} {
		synctest.Test(t, func(t *testing.T) {
			r := newRankedServers(6)
			config := r.servers[4].service.config
			r.servers[requesterRank].service.requestLeases(t.Context(), config.Server, attestation.NewShardSet(1))
			r.runRounds(t, 3, 4)
			r.requireHolderCount(t, requesterRank, expectedCount)
			time.Sleep(config.Policy.PassLifetime)
			r.runRounds(t, 3, 4)
			r.requireHolderCount(t, "after the expiry", 5)
		})
	}
}

// The clocks agree, as mesh time makes them, and the monotonic clock follows them.
func TestDisplacementsKeepTheThresholdWhileLeasesExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(7, 8))
		var first *simulatedServer
		var previous time.Time
		simulateDisplacements(t, 1000, false, func(servers []*simulatedServer) {
			getTime, unreachable := servers[0].service.config.Now, random.IntN(2*len(servers))
			if first != servers[0] {
				first, previous = servers[0], getTime()
			}
			time.Sleep(getTime().Sub(previous))
			previous = getTime()
			for _, server := range servers {
				config := &server.service.config
				config.Now, config.Network = getTime, faultyNetwork{simulatedNetwork{config.Server, servers}, func(to signing.PublicKey) error {
					if unreachable < len(servers) && to == servers[unreachable].service.config.Server {
						return context.DeadlineExceeded
					}
					return nil
				}}
			}
		})
	})
}

// multiShardHoldings stores and claims shards, and has no space.
type multiShardHoldings struct {
	simulatedHoldings
	shards attestation.ShardSet
}

func (h *multiShardHoldings) SurplusShards() []uint32 { return nil }

func (h *multiShardHoldings) Inventory() attestation.Inventory {
	return attestation.Inventory{Shards: h.shards}
}

func (h *multiShardHoldings) RetractSurplus(shard uint32) bool {
	h.shards = h.shards.Without(shard)
	return true
}

// grantingNetwork grants the leases on shards, and no others.
type grantingNetwork struct{ shards attestation.ShardSet }

func (n grantingNetwork) Call(context.Context, signing.PublicKey, string, []byte) ([]byte, error) {
	return signing.Encode(n.shards), nil
}

func TestRefusedLeasesDoNotHideAGrantableOne(t *testing.T) {
	const shardBits = 4
	synctest.Test(t, func(t *testing.T) {
		r := newRankedServers(5)
		server := r.servers[0]
		table := placement.New(server.snapshotMembers, shardBits)
		var shards []uint32
		for shard := uint32(1); shard < 1<<shardBits; shard++ {
			if slices.Index(table.RankAll(shard), placement.ServerIndex(server.signed[0].Index)) < 4 {
				shards = append(shards, shard)
			}
		}
		storage := &multiShardHoldings{simulatedHoldings{isStored: true}, attestation.NewShardSet(shards...)}
		grantable, config := shards[len(shards)-1], &server.service.config
		config.Policy.ShardBits, config.Holdings, config.Now = shardBits, storage, time.Now
		config.Network = grantingNetwork{attestation.NewShardSet(grantable)}
		config.Snapshot = func() *audit.Snapshot {
			statuses := make([]*audit.ServerStatus, len(r.servers))
			for _, peer := range r.servers {
				status := peer.signed[0]
				status.AttestedAt, status.Claimed, status.Audited = time.Now(), storage.Inventory(), storage.Inventory()
				statuses[status.Index] = &status
			}
			return audit.NewSnapshot(time.Now(), server.snapshotMembers, shardBits, statuses)
		}
		for roundCount := 0; storage.shards.Contains(grantable); roundCount++ {
			if roundCount > 4*len(shards) {
				t.Fatalf("shard=%d of %v is not retracted after roundCount=%d", grantable, shards, roundCount)
			}
			server.update(t.Context())
			time.Sleep(config.Policy.AttestationInterval / 2)
		}
	})
}
