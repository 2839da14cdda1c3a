package holdings

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// claimsModel drives [claims] as the service does, beside the true contents of a store.
type claimsModel struct {
	claims  *claims
	epoch   uint64
	objects []*modelObject
}

type modelObject struct {
	id         content.ID
	addedEpoch uint64
	isStored   bool
}

const modelShardBits = 3

func (o *modelObject) shard() uint32 { return content.Shard(o.id, modelShardBits) }

func (m *claimsModel) certify(t *rapid.T) {
	m.epoch++
	storedPeriod := rapid.SampledFrom([]int{1, 2, 1000}).Draw(t, "storedPeriod")
	for index := range rapid.SampledFrom([]int{0, 1, 5, 40, 700}).Draw(t, "count") {
		number := len(m.objects)
		object := &modelObject{content.ID{byte(number * 37), byte(number >> 8), byte(number >> 16)}, m.epoch, (index+1)%storedPeriod == 0}
		m.objects = append(m.objects, object)
		if object.isStored {
			m.claims.addPresent(object.id)
		}
	}
}

func (m *claimsModel) follow(*rapid.T) {
	for _, object := range m.objects {
		if object.addedEpoch > m.claims.epoch && object.isStored {
			m.claims.storedEpochs[object.shard()] = m.claims.storedEpochs[object.shard()].Extend(newMissingObject(object.addedEpoch).epochs)
		} else if object.addedEpoch > m.claims.epoch {
			m.claims.addMissing(object.id, newMissingObject(object.addedEpoch))
		}
	}
	m.claims.epoch = m.epoch
	m.claims.markChanged()
}

func (m *claimsModel) scanShard(shard uint32) missingSet {
	missing := missingSet{}
	var stored attestation.EpochRange
	var storedObjects []storedObject
	for _, object := range m.objects {
		if object.shard() == shard && object.isStored {
			storedObjects = append(storedObjects, storedObject{attestation.GetIDPrefix(object.id), object.addedEpoch})
			stored = stored.Extend(newMissingObject(object.addedEpoch).epochs)
		}
		if object.shard() == shard && !object.isStored && object.addedEpoch <= m.claims.epoch {
			missing[object.id] = newMissingObject(object.addedEpoch)
		}
	}
	m.claims.applyScan(shard, stored, missing)
	slices.SortFunc(storedObjects, func(a, b storedObject) int { return cmp.Compare(a.idPrefix, b.idPrefix) })
	m.claims.setRetained(shard, storedObjects, missing)
	return missing
}

// restart replaces the claims by those of the state file, and assigns every shard.
func (m *claimsModel) restart() {
	var state savedState
	state.captureClaims(m.claims)
	m.claims = newClaims(modelShardBits)
	state.restoreClaims(m.claims, false)
	for shard := range uint32(1 << modelShardBits) {
		m.claims.assign(shard, true)
	}
}

// setStored stores or loses every period-th object.
func (m *claimsModel) setStored(isStored bool, period int) {
	for index, object := range m.objects {
		if index%period != 0 || object.isStored == isStored {
			continue
		}
		object.isStored = isStored
		if isStored {
			m.claims.addPresent(object.id)
		} else {
			m.claims.addMissing(object.id, newMissingObject(object.addedEpoch))
		}
	}
}

func TestInventoryNeverCoversAnAbsentObjectAndRecovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &claimsModel{claims: newClaims(modelShardBits)}
		shards, periods := rapid.Uint32Range(0, 1<<modelShardBits-1), rapid.SampledFrom([]int{1, 3, 50, 999})
		for shard := range uint32(1 << modelShardBits) {
			m.claims.assign(shard, true)
			m.scanShard(shard)
		}
		var previousEpoch uint64
		t.Repeat(map[string]func(*rapid.T){
			"certify": m.certify,
			"follow":  m.follow,
			"scan":    func(t *rapid.T) { m.scanShard(shards.Draw(t, "shard")) },
			"claim part": func(t *rapid.T) {
				shard := shards.Draw(t, "shard")
				m.claims.claimShard(shard, m.scanShard(shard))
			},
			"assign":  func(t *rapid.T) { m.claims.assign(shards.Draw(t, "shard"), rapid.Bool().Draw(t, "isAssigned")) },
			"store":   func(t *rapid.T) { m.setStored(true, periods.Draw(t, "period")) },
			"lose":    func(t *rapid.T) { m.setStored(false, periods.Draw(t, "period")) },
			"restart": func(*rapid.T) { m.restart() },
			"add again": func(*rapid.T) { // As the commit of staged objects does.
				m.epoch++
				for index := 0; index < len(m.objects); index += 7 {
					m.objects[index].addedEpoch = m.epoch
				}
			},
			"": func(t *rapid.T) {
				inventory := m.claims.getInventory()
				if inventory.Epoch < previousEpoch || inventory.Epoch > m.epoch || (&attestation.Statement{Epoch: m.epoch, Inventory: inventory}).Validate() != nil {
					t.Fatalf("epoch=%d after %d, missingCount=%d", inventory.Epoch, previousEpoch, len(inventory.Missing))
				}
				previousEpoch = inventory.Epoch
				for _, object := range m.objects {
					if !object.isStored && inventory.Covers(object.id, object.addedEpoch, modelShardBits) {
						t.Fatalf("absent object %+v is covered", *object)
					}
				}
			},
		})

		m.follow(t)
		m.setStored(true, 1)
		for shard := range uint32(1 << modelShardBits) {
			m.claims.assign(shard, true)
			if m.claims.has(shard, needsScan|isIncomplete) || m.claims.shortfalls[shard] != nil {
				m.scanShard(shard)
			}
		}
		if inventory := m.claims.getInventory(); inventory.Epoch != m.epoch || inventory.Shards.Len() != 1<<modelShardBits || len(inventory.Missing)+len(inventory.Gaps)+m.claims.trackedCount != 0 {
			t.Fatalf("inventory=%+v with every object stored, expected everything through epoch=%d", inventory, m.epoch)
		}
	})
}

// Each shard lacks any number of objects from one range of epochs. The listed IDs cannot express that.
func TestInventoryCoversExactlyTheStoredObjectsAroundLostEpochs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const epochCount = 6
		m := &claimsModel{claims: newClaims(modelShardBits), epoch: epochCount}
		m.claims.epoch = epochCount
		for shard := range uint32(1 << modelShardBits) {
			first := rapid.Uint64Range(1, epochCount+1).Draw(t, "firstLostEpoch")
			lost := attestation.EpochRange{First: first, Last: first + rapid.Uint64Range(0, epochCount).Draw(t, "length")}
			for index := range epochCount * rapid.SampledFrom([]int{1, 30, 600}).Draw(t, "countPerEpoch") {
				addedEpoch := uint64(1 + index%epochCount)
				id := content.ID{byte(shard << (8 - modelShardBits)), byte(index), byte(index >> 8)}
				m.objects = append(m.objects, &modelObject{id, addedEpoch, !lost.Contains(addedEpoch)})
			}
			m.claims.claimShard(shard, m.scanShard(shard))
		}
		inventory := m.claims.getInventory()
		for _, object := range m.objects {
			if isCovered := inventory.Covers(object.id, object.addedEpoch, modelShardBits); isCovered != object.isStored {
				t.Fatalf("isCovered=%t for %+v", isCovered, *object)
			}
		}
	})
}

// A server among 600 stores 23,000 of 2 million files. Losing half of them at random needs the most ranges.
func TestInventoryCoversExactlyTheStoredObjectsAfterRandomLosses(t *testing.T) {
	for _, lostShare := range []float64{0.02, 0.2, 0.5, 0.9} {
		m, random := &claimsModel{claims: newClaims(modelShardBits), epoch: 3}, rand.NewChaCha8([32]byte{1})
		m.claims.epoch = m.epoch
		for index := range 23_000 {
			object := &modelObject{addedEpoch: uint64(1 + index%3), isStored: rand.New(random).Float64() >= lostShare}
			_, _ = random.Read(object.id[:]) // It never fails.
			m.objects = append(m.objects, object)
		}
		for shard := range uint32(1 << modelShardBits) {
			m.claims.claimShard(shard, m.scanShard(shard))
			m.scanShard(shard)
		}
		inventory := m.claims.getInventory()
		t.Logf("lostShare=%v inventoryBytes=%d", lostShare, len(signing.Encode(inventory)))
		for _, object := range m.objects {
			if isCovered := inventory.Covers(object.id, object.addedEpoch, modelShardBits); isCovered != object.isStored {
				t.Fatalf("lostShare=%v: isCovered=%t for %+v", lostShare, isCovered, *object)
			}
		}
	}
}

// Stored and lost objects alternate, so each stored one needs a range.
func TestInventoryCoversExactlyTheStoredObjectsPastTheInlineRanges(t *testing.T) {
	m := &claimsModel{claims: newClaims(modelShardBits), epoch: 1}
	m.claims.epoch = m.epoch
	for index := range 48 * attestation.MaxIDRangeCount {
		m.objects = append(m.objects, &modelObject{content.ID{0, byte(index >> 8), byte(index)}, 1, index%2 == 0})
	}
	m.claims.claimShard(0, m.scanShard(0))
	m.scanShard(0)
	inventory := m.claims.getInventory()
	for index, object := range m.objects {
		if isCovered := inventory.Covers(object.id, 1, modelShardBits); isCovered != object.isStored {
			t.Fatalf("index=%d: isCovered=%t for %+v", index, isCovered, *object)
		}
	}
}

// Adjacent shards lack the objects of different epochs, so each needs its own run of gaps.
func TestInventoryCoversExactlyTheStoredObjectsPastTheInlineGapRuns(t *testing.T) {
	const shardBits, epochCount = 10, 4
	c := newClaims(shardBits)
	c.epoch = epochCount
	makeID := func(shard uint32, epoch uint64) content.ID {
		return content.ID{byte(shard >> 2), byte(shard << 6), byte(epoch)}
	}
	isLost := func(shard uint32, epoch uint64) bool { return epoch == uint64(2+shard%2) }
	for shard := range uint32(1 << shardBits) {
		c.storedEpochs[shard] = attestation.EpochRange{First: 1, Last: epochCount}
		c.claimShard(shard, missingSet{makeID(shard, uint64(2+shard%2)): newMissingObject(uint64(2 + shard%2))})
	}
	inventory := c.getInventory()
	for shard := range uint32(1 << shardBits) {
		for epoch := uint64(1); epoch <= epochCount; epoch++ {
			if isCovered := inventory.Covers(makeID(shard, epoch), epoch, shardBits); isCovered == isLost(shard, epoch) {
				t.Fatalf("shard=%d addedEpoch=%d: isCovered=%t", shard, epoch, isCovered)
			}
		}
	}
}
