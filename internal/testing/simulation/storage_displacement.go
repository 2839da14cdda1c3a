package simulation

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

// RunDisplacementSchedule runs a storage schedule in which every server tries to displace the same shard at
// once, repeatedly. No fault damages a file, so only an eviction ends a claim. It returns a *[Violation] or nil.
func (s *Simulator) RunDisplacementSchedule(seed uint64) error {
	w := s.newStorageWorld(seed)
	w.scheduleFaults(w.restartServer, w.killHolders, w.partition, w.shiftClock)
	w.scheduleFaults(w.displaceOnAllServers)
	w.runUntil(storageFaultDuration+maxDisplacementPause, nil)
	w.checkRecovery()
	return w.getResult()
}

// maxDisplacementPause bounds the time between a server's last check and its retraction.
const maxDisplacementPause = 2 * time.Minute

// displaceOnAllServers omits the repairer's waits for later attestations, so the threshold depends on the rank rule alone.
func (w *storageWorld) displaceOnAllServers(*storageServer) {
	shard := chooseOption(w.random, listFiles()...).getShard()
	for _, server := range w.listHonestServers() {
		checker := repair.NewChecker(w.policy, server.snapshot, server.getKey().Public())
		if server.claimed.Shards.Contains(shard) && checker.IsDisplaceable(shard, storageEpoch) {
			pause := chooseOption(w.random, 0, w.drawDuration(maxDisplacementPause))
			w.runAfter(pause, func() { server.displaceShard(shard, pause) })
		}
	}
}

func (s *storageServer) displaceShard(shard uint32, pause time.Duration) {
	w := s.world
	if !s.isRunning() || !s.claimed.Shards.Contains(shard) {
		return
	}
	w.record("copy displaced", s.index)
	if pause > 0 {
		w.record("copy displaced after a pause", s.index)
	}
	for fileIndex, file := range listFiles() {
		if file.getShard() == shard {
			s.files[fileIndex] = nil
		}
	}
	s.scrub()
	s.attest()
	w.checkHolderThreshold(shard)
}

// checkHolderThreshold counts the claims on every disk, including those of stopped servers.
func (w *storageWorld) checkHolderThreshold(shard uint32) {
	operators := map[int]bool{}
	for _, server := range w.servers {
		if server.claimed.Shards.Contains(shard) {
			operators[server.operatorIndex] = true
		}
	}
	if len(operators) < w.policy.RepairThreshold {
		w.reportViolation(HolderThreshold, "shard %d has operatorCount=%d after a displacement, expected at least %d", shard, len(operators), w.policy.RepairThreshold)
	}
}
