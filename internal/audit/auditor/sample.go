package auditor

import (
	cryptorand "crypto/rand"
	"math/rand/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxRedrawFactor bounds the draws for one sample, when draws hit files listed as missing.
const maxRedrawFactor = 8

// newPrivateRandom returns a generator whose output the audited server cannot predict.
func newPrivateRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never fails.
	return rand.New(rand.NewChaCha8(seed))
}

func (e *auditRun) drawChunk(object content.Object) probe {
	return probe{challenge.Sample{ID: object.ID, Index: e.random.Int64N(content.ChunkCount(object.Size))}, object.Size}
}

// drawObject draws a file of p that the inventory covers, from a shard with a gap only if p has no other.
func (e *auditRun) drawObject(p population, byByte bool) (content.Object, bool, error) {
	for attempt := 0; attempt < maxRedrawFactor && !p.isEmpty(); attempt++ {
		shards, epochs := p.shards, attestation.EpochRange{First: p.afterEpoch + 1, Last: e.inventory.Epoch}
		if len(shards) == 0 {
			part := p.parts[e.random.IntN(len(p.parts))]
			shards, epochs = []uint32{part.shard}, part.epochs
		}
		record, found, err := e.service.config.Ledger.SampleObject(e.random, shards, ledger.SampleFilter{AfterEpoch: epochs.First - 1, ThroughEpoch: epochs.Last, ByByte: byByte})
		if err != nil || (found && e.claim.covers(record.Object.ID, record.AddedEpoch)) || (!found && len(p.shards) > 0) {
			return record.Object, found, err
		}
	}
	return content.Object{}, false, nil
}

// drawProbes appends up to count samples, alternately uniform by file, which finds dropped small files, and uniform by byte,
// which finds dropped parts of large ones. Shards with a gap get as many again, so that claiming many dilutes no other.
func (e *auditRun) drawProbes(probes []probe, p population, count int) ([]probe, error) {
	for _, stratum := range []population{{shards: p.shards, afterEpoch: p.afterEpoch}, {parts: p.parts}} {
		for index, missCount := 0, 0; index < count && missCount < maxRedrawFactor; index++ {
			object, found, err := e.drawObject(stratum, index%2 == 1)
			if err != nil {
				return nil, err
			}
			if found {
				probes = append(probes, e.drawChunk(object))
			} else {
				missCount++
			}
		}
	}
	return probes, nil
}

// drawNewlyClaimed appends samples of what the inventory covers and the baseline does not: new
// shards, files added to old shards, and every file that is no longer listed as missing.
func (e *auditRun) drawNewlyClaimed(probes []probe) ([]probe, error) {
	s, policy := e.service, &e.service.config.Policy
	count, reclaimed := policy.SampleCount, population{}
	if e.startedAt.Before(e.suspectUntil) && e.remainingSampleCount == 0 {
		earlier := e.inventory
		earlier.Epoch = min(earlier.Epoch, e.maxPassedEpoch)
		count, reclaimed = policy.RecoverySampleCount, s.files.selectGrowth(&earlier, &e.baseline)
	}
	probes, err := e.drawProbes(probes, s.files.selectCovered(&e.inventory, e.inventory.Shards.Subtract(e.baseline.Shards)), count)
	if err == nil {
		probes, err = e.drawProbes(probes, reclaimed, count)
	}
	if err == nil {
		probes, err = e.drawProbes(probes, s.files.selectGrowth(&e.inventory, &e.baseline), policy.SampleCount)
	}
	if err != nil {
		return nil, err
	}
	for _, id := range e.baseline.Missing {
		if e.inventory.IsMissing(id) {
			continue
		}
		record, found, err := s.config.Ledger.LookupID(id)
		if err != nil {
			return nil, err
		}
		if found && record.IsLive() && e.claim.covers(id, record.AddedEpoch) {
			probes = append(probes, e.drawChunk(record.Object))
		}
	}
	return probes, nil
}

// drawRepairProbes draws one file from below the cursor of each of the first repairs.
func (e *auditRun) drawRepairProbes() ([]probe, error) {
	var probes []probe
	repairs := e.target.Statement.Repairs
	for _, repair := range repairs[:min(len(repairs), e.service.config.Policy.ConcurrentRepairCount, challenge.MaxSampleCount)] {
		if repair.Cursor == 0 || int(repair.Shard) >= e.service.config.Policy.ShardCount() {
			continue
		}
		filter := ledger.SampleFilter{ThroughEpoch: min(repair.Epoch, e.epoch), EndPrefix: repair.Cursor}
		record, found, err := e.service.config.Ledger.SampleObject(e.random, []uint32{repair.Shard}, filter)
		if err != nil {
			return nil, err
		}
		if found {
			probes = append(probes, e.drawChunk(record.Object))
		}
	}
	return probes, nil
}
