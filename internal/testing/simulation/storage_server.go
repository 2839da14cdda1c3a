package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const (
	tickInterval = 5 * time.Second
	// scrubInterval stands for the routine scrub, which finds damage that no sample has hit.
	scrubInterval = 12 * time.Minute
)

var storageStartTime = time.Unix(1_800_000_000, 0)

type cheatKind string

const (
	honest cheatKind = ""
	// inventsProofs deletes its files, keeps claiming them, and signs invented proofs.
	inventsProofs cheatKind = "invents proofs"
	// claimsEverything claims every shard and every repair, stores nothing and answers no challenge.
	claimsEverything cheatKind = "claims everything"
	// accusesFalsely fails every server that it audits, and gossips forged evidence.
	accusesFalsely cheatKind = "accuses falsely"
)

// storageServer is one server of a storageWorld.
type storageServer struct {
	world                *storageWorld
	index, operatorIndex int
	cheat                cheatKind
	// files is the disk, by file index.
	files    []*storedFile
	claimed  attestation.Inventory
	sequence uint64
	// evidence holds what the server has verified. It is on disk, and is gossiped again on each attestation.
	evidence []evidence.Evidence

	clockOffset            time.Duration
	isDead, flipsNextProof bool

	// tracker is nil while the server is down. The remaining fields are reset by each start.
	tracker     *audit.Tracker
	snapshot    *audit.Snapshot
	planner     *repair.Planner
	incarnation signing.Incarnation
	pulling     attestation.ShardSet
	// audits is by the index of the audited server.
	audits     map[int]*auditRecord
	attestedAt time.Duration
	hasNews    bool
}

func (s *storageServer) isRunning() bool { return s.tracker != nil }

func (s *storageServer) getKey() signing.PrivateKey { return s.world.archive.ServerKeys[s.index] }

func (s *storageServer) getMonotonicTime() time.Time { return storageStartTime.Add(s.world.now) }

func (s *storageServer) getMeshTime() time.Time { return s.getMonotonicTime().Add(s.clockOffset) }

func (s *storageServer) start() {
	w := s.world
	if s.isDead || s.isRunning() {
		return
	}
	binary.LittleEndian.PutUint64(s.incarnation[:], w.random.Uint64())
	s.tracker, s.planner = audit.NewTracker(w.archive.Genesis.Members, w.policy), repair.NewPlanner(w.policy, s.getKey().Public(), s.getMonotonicTime())
	s.pulling, s.audits, s.hasNews = attestation.ShardSet{}, map[int]*auditRecord{}, true
	for _, known := range s.evidence {
		s.tracker.Exclude(known.Server())
	}
	s.snapshot = s.tracker.Update(s.getMeshTime())
	if w.now == 0 {
		s.scrub()
	}
}

func (s *storageServer) tick() {
	w := s.world
	w.runAfter(tickInterval, s.tick)
	if !s.isRunning() {
		return
	}
	s.snapshot = s.tracker.Update(s.getMeshTime())
	if s.cheat == honest {
		w.checkSnapshot(s)
	}
	switch s.cheat {
	case claimsEverything:
		clear(s.files)
		s.claimed = attestation.Inventory{Epoch: storageEpoch, Shards: attestation.NewShardSet(0, 1, 2, 3)}
		s.pulling = s.claimed.Shards
	case inventsProofs:
		if w.now >= storageFaultStart {
			clear(s.files)
		}
	default:
		if w.now > tickInterval && w.now%scrubInterval < tickInterval {
			s.scrub()
		}
		s.followPlan()
	}
	s.auditTargets()
	if elapsed := w.now - s.attestedAt; elapsed >= w.policy.AttestationInterval || s.hasNews && elapsed >= w.policy.AttestationMinInterval {
		s.attest()
	}
}

// scrub checks the whole disk, and claims every shard that has an intact file, less its missing ones.
func (s *storageServer) scrub() {
	s.claimed, s.hasNews = attestation.Inventory{Epoch: storageEpoch}, true
	for fileIndex, file := range listFiles() {
		if s.files[fileIndex] == file {
			s.claimed.Shards = s.claimed.Shards.With(file.getShard())
		} else {
			s.files[fileIndex] = nil
		}
	}
	for fileIndex, file := range listFiles() {
		if s.files[fileIndex] == nil && s.claimed.Shards.Contains(file.getShard()) {
			s.claimed.Missing = attestation.SortIDs(append(s.claimed.Missing, file.object.ID))
		}
	}
}

// followPlan fetches what the planner assigns and the inventory lacks, and releases surplus shards.
func (s *storageServer) followPlan() {
	w := s.world
	input := repair.Input{Now: s.getMonotonicTime(), Snapshot: s.snapshot, Epoch: storageEpoch, Summarize: summarizeShard}
	plan := s.planner.Plan(input)
	for _, file := range listFiles() {
		shard := file.getShard()
		isNeeded := plan.Assigned.Contains(shard) || s.claimed.Shards.Contains(shard)
		if !isNeeded || s.pulling.Contains(shard) || s.claimed.Covers(file.object.ID, storageEpoch, storageShardBits) {
			continue
		}
		if _, isEmergency := plan.Emergencies[shard]; isEmergency {
			w.record("emergency repair", s.index)
		}
		s.pulling, s.hasNews = s.pulling.With(shard), true
		w.runAfter(w.drawDuration(20*time.Second), func() { s.finishPull(shard) })
	}
	for shard := range s.planner.SelectReleasable(input, s.claimed.Shards.Subtract(plan.Assigned)).All() {
		checker := repair.NewChecker(w.policy, s.snapshot, s.getKey().Public())
		for fileIndex, file := range listFiles() {
			if file.getShard() == shard && checker.IsReleasable(file.object.ID, storageEpoch) {
				w.record("surplus copy released", s.index)
				w.checkRelease(s, fileIndex)
				s.files[fileIndex] = nil
			}
		}
		s.scrub()
		s.attest()
	}
}

func (s *storageServer) finishPull(shard uint32) {
	if !s.isRunning() || !s.pulling.Contains(shard) {
		return
	}
	for fileIndex, file := range listFiles() {
		if file.getShard() == shard && s.world.findSource(s, fileIndex) {
			s.files[fileIndex] = file
		}
	}
	s.pulling = s.pulling.Without(shard)
	s.scrub()
}

// findSource reports whether server can reach an intact copy of a file.
func (w *storageWorld) findSource(server *storageServer, fileIndex int) bool {
	return slices.ContainsFunc(w.servers, func(source *storageServer) bool {
		return source.files[fileIndex] == listFiles()[fileIndex] && w.isConnected(server, source)
	})
}

func (s *storageServer) attest() {
	w := s.world
	s.sequence, s.attestedAt, s.hasNews = s.sequence+1, w.now, false
	statement := attestation.Statement{
		Incarnation: s.incarnation, Sequence: s.sequence, UnixMilli: s.getMeshTime().UnixMilli(), Epoch: storageEpoch,
		PublicURL: "http://server.invalid", Inventory: s.claimed,
	}
	for shard := range s.pulling.All() {
		statement.Repairs = append(statement.Repairs, attestation.Repair{Shard: shard})
	}
	for _, target := range w.servers {
		if record := s.audits[target.index]; record != nil && w.now-record.at < w.policy.PassLifetime {
			verdict := record.verdict
			verdict.AgeMillis = uint32((w.now - record.at).Milliseconds())
			statement.Verdicts = append(statement.Verdicts, verdict)
		}
	}
	verified, known := must(attestation.Sign(s.getKey(), w.archive.ID, statement)), s.evidence
	w.gossip(s, tickInterval, func(to *storageServer) {
		to.tracker.ObserveAttestation(verified, to.getMeshTime())
		for _, proof := range known {
			to.receiveEvidence(proof)
		}
	})
	if s.cheat == honest {
		w.checkAuditors(s)
	}
}

func (s *storageServer) hasEvidenceAgainst(key signing.PublicKey) bool {
	return slices.ContainsFunc(s.evidence, func(known evidence.Evidence) bool { return known.Server() == key })
}

func (s *storageServer) receiveEvidence(proof evidence.Evidence) {
	if s.hasEvidenceAgainst(proof.Server()) {
		return
	}
	finding, err := proof.Verify(s.world.archive.ID)
	if err != nil {
		s.world.Counters["forged evidence refused"]++
		return
	}
	s.evidence = append(s.evidence, proof)
	s.tracker.Exclude(finding.Server)
}
