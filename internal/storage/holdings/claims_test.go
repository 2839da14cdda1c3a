package holdings

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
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
		if object.addedEpoch > m.claims.followedEpoch && !object.isStored {
			m.claims.addMissing(object.id, missingObject{addedEpoch: object.addedEpoch, since: time.Unix(1, 0)})
		}
	}
	m.claims.followedEpoch = m.epoch
}

func (m *claimsModel) scanShard(shard uint32) missingSet {
	missing := missingSet{}
	for _, object := range m.objects {
		if object.shard() == shard && !object.isStored && object.addedEpoch <= m.claims.followedEpoch {
			missing[object.id] = missingObject{addedEpoch: object.addedEpoch, since: time.Unix(1, 0)}
		}
	}
	m.claims.applyScan(shard, missing)
	return missing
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
			m.claims.addMissing(object.id, missingObject{addedEpoch: object.addedEpoch, since: time.Unix(1, 0)})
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
				m.claims.claimPartially(shard, m.scanShard(shard), maxPartialListedCount)
			},
			"assign":  func(t *rapid.T) { m.claims.assign(shards.Draw(t, "shard"), rapid.Bool().Draw(t, "isAssigned")) },
			"store":   func(t *rapid.T) { m.setStored(true, periods.Draw(t, "period")) },
			"lose":    func(t *rapid.T) { m.setStored(false, periods.Draw(t, "period")) },
			"timeout": func(*rapid.T) { m.claims.advanceInventoryEpoch(time.Unix(2, 0)) },
			"": func(t *rapid.T) {
				m.claims.advanceInventoryEpoch(time.Time{})
				inventory := m.claims.getInventory()
				otherMissing := slices.DeleteFunc(slices.Clone(inventory.Missing), func(id content.ID) bool { return m.claims.has(content.Shard(id, modelShardBits), isPartial) })
				if inventory.Epoch < previousEpoch || inventory.Epoch > m.epoch || len(otherMissing) > maxListedCount || len(inventory.Missing) > attestation.MaxMissingCount {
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
			if m.claims.has(shard, needsScan) || m.claims.lacksObjects(shard) {
				m.scanShard(shard)
			}
		}
		m.claims.advanceInventoryEpoch(time.Time{})
		if inventory := m.claims.getInventory(); inventory.Epoch != m.epoch || inventory.Shards.Len() != 1<<modelShardBits || len(inventory.Missing)+m.claims.missingCount != 0 {
			t.Fatalf("inventory=%+v with every object stored, expected everything through epoch=%d", inventory, m.epoch)
		}
	})
}
