package repairer

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

func (f *fixture) publishInShard(shard uint32, size int) []content.Object {
	data := make([]byte, size)
	for nonce := uint64(0); f.getShard(content.DescribeBytes(data)) != shard; nonce++ {
		binary.BigEndian.PutUint64(data, nonce)
	}
	return f.publish(0, data)
}

// findFailures returns peers whose failure leaves 3 holders of scarce, which server 0 is
// not assigned, and 4 better-ranked holders of spare, which it is assigned.
func (f *fixture) findFailures(serverCount int) (failed map[int]bool, scarce, spare uint32) {
	for mask := 0; mask < 1<<serverCount; mask += 2 {
		var scarceShards, spareShards []uint32
		failed = map[int]bool{}
		for shard := range uint32(1 << testShardBits) {
			holderCount := 0
			for index := 1; index < serverCount; index++ {
				failed[index] = mask>>index&1 == 1
				if !failed[index] && f.getRank(shard, index) < min(7, f.getRank(shard, 0)) {
					holderCount++
				}
			}
			if rank := f.getRank(shard, 0); rank >= 7 && holderCount == 3 {
				scarceShards = append(scarceShards, shard)
			} else if rank < 7 && holderCount == 4 {
				spareShards = append(spareShards, shard)
			}
		}
		if len(scarceShards) > 0 && len(spareShards) > 0 {
			return failed, scarceShards[0], spareShards[0]
		}
	}
	f.t.Fatal("no set of failures has both shards")
	return nil, 0, 0
}

func TestServerWithoutSpaceDisplacesAnAssignedCopyForARepair(t *testing.T) {
	const fileSize = 64 << 10
	for name, quotaBytes := range map[string]int64{"full": fileSize, "not full": fileSize * 3 / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithQuota(t, 10, quotaBytes)
			failed, scarce, spare := f.findFailures(10)
			displaced := f.publishInShard(spare, fileSize)
			f.waitUntilStored(displaced)
			repaired := f.publishInShard(scarce, fileSize)
			f.edit(func() { f.failed, f.arePeersAttesting = failed, true })
			f.waitUntilStored(repaired)
			if actual := f.countStored(displaced); actual != 0 {
				t.Errorf("storedCount=%d of the displaced shard, expected 0", actual)
			}
		})
	}
}

// simulatedHoldings has no space, and stores at most shard 1.
type simulatedHoldings struct {
	Holdings
	isStored, isClaimed bool
	pinCounts           map[uint32]int64
}

func (h *simulatedHoldings) IsDraining() bool          { return false }
func (h *simulatedHoldings) GetRepairBytes() int64     { return 0 }
func (h *simulatedHoldings) SurplusShards() []uint32   { return []uint32{1} }
func (h *simulatedHoldings) IsRetractable(uint32) bool { return h.isStored }

func (h *simulatedHoldings) CountPins() (map[uint32]int64, error) { return h.pinCounts, nil }

func (h *simulatedHoldings) Inventory() attestation.Inventory {
	if !h.isClaimed {
		return attestation.Inventory{}
	}
	return attestation.Inventory{Shards: attestation.NewShardSet(1)}
}

func (h *simulatedHoldings) RetractSurplus(uint32) bool {
	h.isClaimed = false
	return true
}

func (h *simulatedHoldings) DeleteRetracted(_ uint32, isStillSafe func(content.ID) bool) (bool, error) {
	h.isStored = h.isClaimed || !isStillSafe(content.ID{})
	return !h.isStored, nil
}

func (uniformLedger) LookupID(content.ID) (ledger.ObjectRecord, bool, error) {
	return ledger.ObjectRecord{}, true, nil
}

type simulatedLedger struct {
	uniformLedger
	state ledger.State
}

func (l *simulatedLedger) Current() *ledger.State { return &l.state }

// simulatedServer runs a displacer on the attestations that the test has delivered to it.
type simulatedServer struct {
	*displacer
	storage *simulatedHoldings
	ledger  *simulatedLedger
	// snapshotMembers follows the membership of ledger.
	snapshotMembers *membership.Membership
	signed          []audit.ServerStatus
	// receivedIndexes holds, for each server, the index in its signed of the newest attestation that this one has.
	receivedIndexes []int
}

func (s *simulatedServer) signAttestation(status audit.ServerStatus) {
	status.AttestedAt, status.Claimed, status.Audited = s.service.config.Now(), s.storage.Inventory(), s.storage.Inventory()
	status.Epoch = s.ledger.state.Header.Epoch
	s.signed = append(s.signed, status)
}

// newSimulatedServers returns holders of shard 1 that all need its space for shard 0. Their clocks are up to 10 minutes ahead of now.
func newSimulatedServers(members *membership.Membership, now *time.Time, random *rand.Rand) []*simulatedServer {
	policy := membership.DefaultPolicy()
	policy.ShardBits = 1
	servers := make([]*simulatedServer, len(members.Servers))
	for index, member := range members.Servers {
		server := &simulatedServer{storage: &simulatedHoldings{isStored: true, isClaimed: true}, receivedIndexes: make([]int, len(servers))}
		server.ledger, server.snapshotMembers = &simulatedLedger{state: ledger.State{Members: members}}, members
		offset := time.Duration(random.IntN(600)) * time.Second
		service := &Service{queue: &queue{}, config: Config{
			Server: member.Key, Policy: policy, Ledger: server.ledger, Holdings: server.storage, Logger: slog.New(slog.DiscardHandler),
			Network: simulatedNetwork{member.Key, servers}, Now: func() time.Time { return now.Add(offset) },
			Snapshot: func() *audit.Snapshot {
				var statuses []*audit.ServerStatus
				for sender, receivedIndex := range server.receivedIndexes {
					statuses = append(statuses, new(servers[sender].signed[receivedIndex]))
				}
				return audit.NewSnapshot(server.service.config.Now(), server.snapshotMembers, policy.ShardBits, statuses)
			},
		}}
		service.latestPlan.Store(&repair.Plan{Required: attestation.NewShardSet(0), Emergencies: map[uint32]repair.Emergency{0: {HolderCount: 3}}})
		server.displacer, servers[index] = newDisplacer(service), server
		server.signAttestation(audit.ServerStatus{Index: index, Key: member.Key, OperatorIndex: member.OperatorIndex, State: audit.Verified})
	}
	return servers
}

func TestSimultaneousDisplacementsKeepTheThreshold(t *testing.T) {
	simulateDisplacements(t, 1000, true, func([]*simulatedServer) {})
}

// Epoch 1 moves the best-ranked server to the last rank. Each ledger reaches it at any time, and its snapshot later.
func TestDisplacementsKeepTheThresholdWhileRankingsDiffer(t *testing.T) {
	random, nextMembers := rand.New(rand.NewPCG(5, 6)), map[int]*membership.Membership{}
	simulateDisplacements(t, 2000, false, func(servers []*simulatedServer) {
		count := len(servers)
		if nextMembers[count] == nil {
			bestRanked := placement.New(servers[0].snapshotMembers, 1).RankAll(1)[0]
			nextMembers[count] = membershiptest.NewCustom(count, count, membership.DefaultPolicy(), func(founding *membership.Founding) {
				founding.Operators[bestRanked].CapacityBytes = 1 << 20
			}).Genesis.Members
		}
		switch server := servers[random.IntN(count)]; random.IntN(30) {
		case 0:
			server.ledger.state.Header.Epoch, server.ledger.state.Members = 1, nextMembers[count]
		case 1:
			server.snapshotMembers = server.ledger.state.Members
		}
	})
}

// simulateDisplacements lets servers act in random order, as with pauses of any length. Attestations arrive after any delay.
// If isRetractedAtSelection, a claim that needs no lease ends earlier than in real storage, which keeps it until RetractSurplus.
func simulateDisplacements(t *testing.T, stepCount int, isRetractedAtSelection bool, beforeStep func(servers []*simulatedServer)) {
	const trialCount = 40
	random, deletedCount := rand.New(rand.NewPCG(3, 4)), 0
	for _, serverCount := range []int{5, 6, 7} {
		members := membershiptest.New(serverCount, serverCount).Genesis.Members
		for trial := range trialCount {
			now := time.Unix(1e9, 0)
			servers, displacerCount := newSimulatedServers(members, &now, random), 2+random.IntN(serverCount-1)
			for range stepCount {
				beforeStep(servers)
				now = now.Add(time.Duration(random.IntN(10)) * time.Second)
				index, sender := random.IntN(serverCount), random.IntN(serverCount)
				switch server, action := servers[index], random.IntN(6); {
				case action == 0 && index < displacerCount:
					server.update(t.Context())
					isRetracted := isRetractedAtSelection && server.service.getChecker().IsDisplaceable(1, 0)
					if isDisplaced := slices.Contains(*server.service.displacedShards.Load(), 1); isRetracted || !isDisplaced {
						server.storage.isClaimed = server.storage.isStored && !isDisplaced
					}
				case action == 1:
					server.signAttestation(server.signed[0])
				default:
					server.receivedIndexes[sender] += random.IntN(len(servers[sender].signed) - server.receivedIndexes[sender])
				}
				if claimCount := len(slices.DeleteFunc(slices.Clone(servers), func(server *simulatedServer) bool { return !server.storage.isClaimed })); claimCount < 4 {
					t.Fatalf("serverCount=%d trial=%d: claimCount=%d, expected at least 4", serverCount, trial, claimCount)
				}
			}
			copyCount := len(slices.DeleteFunc(servers, func(server *simulatedServer) bool { return !server.storage.isStored }))
			if copyCount < 4 {
				t.Fatalf("serverCount=%d trial=%d: copyCount=%d, expected at least 4", serverCount, trial, copyCount)
			}
			deletedCount += serverCount - copyCount
		}
	}
	if deletedCount < 3*trialCount {
		t.Errorf("deletedCount=%d, expected at least one for each trial on average", deletedCount)
	}
}

func TestShardIsRetractedOnlyIfUnpinnedAndFourHoldersAttestAgain(t *testing.T) {
	members := membershiptest.New(5, 5).Genesis.Members
	ranked := placement.New(members, 1).RankAll(1)
	for name, test := range map[string]struct {
		pinCount       int64
		attestingCount int
		hasOldSnapshot bool
		isClaimed      bool
	}{
		"displaceable": {0, 4, false, false}, "pinned": {1, 4, false, true}, "one holder is paused": {0, 3, false, true},
		"the snapshot lacks the ledger's membership": {0, 4, true, true},
	} {
		now := time.Unix(1e9, 0)
		servers := newSimulatedServers(members, &now, rand.New(rand.NewPCG(1, 2)))
		server := servers[ranked[4]]
		server.storage.pinCounts = map[uint32]int64{1: test.pinCount}
		if test.hasOldSnapshot {
			server.ledger.state.Members = membershiptest.New(6, 6).Genesis.Members
		}
		server.update(t.Context())
		now = now.Add(11 * time.Minute) // It exceeds every clock offset.
		for _, index := range ranked[:test.attestingCount] {
			servers[index].signAttestation(servers[index].signed[0])
			server.receivedIndexes[index]++
		}
		server.update(t.Context())
		if server.storage.isClaimed != test.isClaimed {
			t.Errorf("%s: isClaimed=%t", name, server.storage.isClaimed)
		}
	}
}

func TestRetractedShardIsDeletedOnlyAfterFourHoldersAttestAgain(t *testing.T) {
	members, now := membershiptest.New(5, 5).Genesis.Members, time.Unix(1e9, 0)
	ranked := placement.New(members, 1).RankAll(1)
	servers := newSimulatedServers(members, &now, rand.New(rand.NewPCG(1, 2)))
	server := servers[ranked[4]]
	server.update(t.Context())
	// The first four attestations permit the retraction, and the next four the deletion.
	for step, index := range slices.Repeat(ranked[:4], 2) {
		now = now.Add(11 * time.Minute) // It exceeds every clock offset.
		servers[index].signAttestation(servers[index].signed[0])
		server.receivedIndexes[index]++
		server.update(t.Context())
		if attestationCount, storage := step+1, server.storage; storage.isClaimed != (attestationCount < 4) || storage.isStored != (attestationCount < 8) {
			t.Errorf("attestationCount=%d: isClaimed=%t isStored=%t", attestationCount, storage.isClaimed, storage.isStored)
		}
	}
}
