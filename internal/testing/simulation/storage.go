package simulation

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const (
	storageShardBits = 2
	// storageEpoch is the epoch that added every file. The manifest does not change.
	storageEpoch = 1
	// storageFaultStart leaves time for the first audits. Faults end at storageFaultDuration.
	storageFaultStart    = 2 * time.Minute
	storageFaultDuration = 6 * time.Minute
	recoveryTimeout      = 20 * time.Minute
	repairDeadline       = 2 * time.Minute
)

// storedFile is one copy of a file. Its slices are replaced, never modified.
type storedFile struct {
	object     content.Object
	data, tree []byte
}

func (f *storedFile) getShard() uint32 { return content.Shard(f.object.ID, storageShardBits) }

// listFiles returns the archive's files. The first has two groups, and thus an outboard tree.
var listFiles = sync.OnceValue(func() (files []*storedFile) {
	for index := range 8 {
		data := bytes.Repeat([]byte{byte(index)}, 200)
		if index == 0 {
			data = make([]byte, content.GroupSize+1)
		}
		tree, id := content.ComputeTree(data)
		files = append(files, &storedFile{content.Object{ID: id, Size: int64(len(data))}, data, tree})
	}
	return files
})

func summarizeShard(shard uint32) (summary repair.ShardSummary) {
	for _, file := range listFiles() {
		if file.getShard() == shard {
			summary = repair.ShardSummary{FileCount: summary.FileCount + 1, ByteCount: summary.ByteCount + file.object.Size, LastAddedEpoch: storageEpoch}
		}
	}
	return summary
}

// storageWorld is one schedule of audits and repair. It runs audit.Tracker, audit.Assess,
// repair.Planner and the signed formats with real signatures and proofs. Gossip, the pacing of
// audits and the transfer of files are models of the services that perform that I/O.
type storageWorld struct {
	*schedule
	archive membershiptest.Archive
	policy  membership.Policy
	servers []*storageServer
	// side has a bit for each server on one side of a partition.
	side uint64
	// hasNetworkFaults is set if views may differ for minutes, so that no deadline holds.
	hasNetworkFaults bool
	// atRiskSince holds, by file index, when its audited holders became too few with no repair running.
	atRiskSince map[int]time.Duration
}

func (s *Simulator) newStorageWorld(seed uint64) *storageWorld {
	w := &storageWorld{schedule: s.newSchedule(seed), policy: membership.DefaultPolicy(), atRiskSince: map[int]time.Duration{}}
	w.policy.ShardBits = storageShardBits
	operatorCount := 12
	if w.drawChance(0.9) {
		// A scaled-down policy reaches the same states with a third of the signatures.
		operatorCount = 7
		w.policy.HolderCount, w.policy.ReceiptCount, w.policy.RepairThreshold, w.policy.RankedHolderCount, w.policy.AuditorCount = 4, 2, 2, 7, 3
	}
	w.archive = membershiptest.NewWithPolicy(operatorCount, operatorCount+3, w.policy)
	members := w.archive.Genesis.Members
	// One operator may cheat, with all of its servers.
	cheatOperator, cheat := w.random.IntN(operatorCount), chooseOption(w.random, honest, honest, inventsProofs, claimsEverything, accusesFalsely)
	for index, server := range members.Servers {
		w.servers = append(w.servers, &storageServer{world: w, index: index, operatorIndex: server.OperatorIndex, files: make([]*storedFile, len(listFiles()))})
		if server.OperatorIndex == cheatOperator {
			w.servers[index].cheat = cheat
		}
	}
	for fileIndex, file := range listFiles() {
		for _, index := range placement.New(members, storageShardBits).RankFirst(file.getShard(), w.policy.HolderCount) {
			w.servers[index].files[fileIndex] = file
		}
	}
	w.trace("operatorCount=%d cheat=%q cheatOperator=%d", operatorCount, cheat, cheatOperator)
	for _, server := range w.servers {
		server.start()
		w.runAfter(w.drawDuration(tickInterval), server.tick)
	}
	return w
}

func (w *storageWorld) isConnected(first, second *storageServer) bool {
	return first.isRunning() && second.isRunning() && w.side>>first.index&1 == w.side>>second.index&1
}

// gossip calls deliver for each server that from can reach after a delay of up to maxDelay.
func (w *storageWorld) gossip(from *storageServer, maxDelay time.Duration, deliver func(to *storageServer)) {
	for _, to := range w.servers {
		w.runAfter(w.drawDuration(maxDelay), func() {
			if w.isConnected(from, to) {
				deliver(to)
			}
		})
	}
}

func (w *storageWorld) injectFaults() {
	faults := []func(*storageServer){w.damageFile, w.damageFile, w.flipBitInMemory, w.emptyDisk, w.restartServer, w.killHolders}
	w.hasNetworkFaults = w.drawChance(0.4)
	if w.hasNetworkFaults {
		faults = append(faults, w.partition, w.shiftClock)
	}
	w.scheduleFaults(faults...)
	w.runAfter(storageFaultStart, w.checkRepairDeadline)
}

// scheduleFaults draws 1 to 8 of faults, each with a server and a time.
func (w *storageWorld) scheduleFaults(faults ...func(*storageServer)) {
	for range 1 + w.random.IntN(8) {
		fault, server := chooseOption(w.random, faults...), chooseOption(w.random, w.servers...)
		w.runAfter(storageFaultStart+w.drawDuration(storageFaultDuration-storageFaultStart)-1, func() { fault(server) })
	}
}

func (w *storageWorld) damageFile(server *storageServer) {
	fileIndex := chooseOption(w.random, 0, w.random.IntN(len(server.files)))
	if server.files[fileIndex] == nil {
		return
	}
	damaged := *server.files[fileIndex]
	switch server.files[fileIndex] = &damaged; {
	case w.drawChance(0.3):
		w.record("file truncated", server.index)
		damaged.data = damaged.data[:len(damaged.data)/2]
	case len(damaged.tree) > 0 && w.drawChance(0.5):
		w.record("bit rot in a tree", server.index)
		damaged.tree = w.flipBit(damaged.tree)
	default:
		w.record("bit rot in a file", server.index)
		damaged.data = w.flipBit(damaged.data)
	}
}

func (w *storageWorld) flipBit(data []byte) []byte {
	flipped := bytes.Clone(data)
	if len(flipped) > 0 {
		flipped[w.random.IntN(len(flipped))] ^= 1
	}
	return flipped
}

func (w *storageWorld) flipBitInMemory(server *storageServer) { server.flipsNextProof = true }

func (w *storageWorld) emptyDisk(server *storageServer) {
	w.record("files deleted", server.index)
	clear(server.files)
}

func (w *storageWorld) restartServer(server *storageServer) {
	w.record("restart", server.index)
	server.tracker = nil
	w.runAfter(w.drawDuration(2*time.Minute), server.start)
}

// killHolders stops, for good, enough holders of one file to put it at risk. It happens once.
func (w *storageWorld) killHolders(*storageServer) {
	if slices.ContainsFunc(w.servers, func(server *storageServer) bool { return server.isDead }) {
		return
	}
	fileIndex, remainingCount := w.random.IntN(len(listFiles())), w.policy.HolderCount-w.policy.RepairThreshold+1
	for _, index := range w.random.Perm(len(w.servers)) {
		if server := w.servers[index]; server.files[fileIndex] != nil && remainingCount > 0 {
			w.record("holder killed", index)
			server.tracker, server.isDead = nil, true
			remainingCount--
		}
	}
}

func (w *storageWorld) partition(*storageServer) {
	w.side = chooseOption(w.random, 0, w.random.Uint64(), w.random.Uint64()&w.random.Uint64())
	w.record("partition", -1)
}

func (w *storageWorld) shiftClock(server *storageServer) {
	w.record("clock jump", server.index)
	server.clockOffset = chooseOption(w.random, -3*time.Hour, -20*time.Second, 20*time.Second, 3*time.Hour)
}

// listHonestServers returns the running honest servers.
func (w *storageWorld) listHonestServers() []*storageServer {
	return slices.DeleteFunc(slices.Clone(w.servers), func(server *storageServer) bool { return server.cheat != honest || !server.isRunning() })
}

func countOperators(servers []*audit.ServerStatus) int {
	operators := map[int]bool{}
	for _, server := range servers {
		operators[server.OperatorIndex] = true
	}
	return len(operators)
}
