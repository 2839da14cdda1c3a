package holdings

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	stateName    = "holdings.state"
	stateVersion = 1
	// reclaimableBit marks the saved flags of a shard of claims.reclaimable. It is none of savedFlags, so earlier releases ignore it.
	reclaimableBit = byte(isAssigned)
)

// staleFingerprint matches no directories, so the next start repeats a scan that has not finished.
var staleFingerprint = signing.Hash{1}

// savedState is what a start needs in order to attest at once. An old copy is safe: it describes
// an earlier inventory, and the ledger is followed again from its epoch.
type savedState struct {
	Version   int          `cbor:"1,keyasint"`
	ArchiveID signing.Hash `cbor:"2,keyasint"`
	Epoch     uint64       `cbor:"3,keyasint"`
	// Shards has one byte of savedFlags for each shard.
	Shards  []byte       `cbor:"4,keyasint"`
	Missing []content.ID `cbor:"5,keyasint"`
	// Counters is nil if they were never counted, or the recovery of the claims has not finished.
	Counters   *objectstore.Counters `cbor:"6,keyasint,omitempty"`
	Scrub      scrubPosition         `cbor:"7,keyasint"`
	IsDraining bool                  `cbor:"8,keyasint"`
	// Fingerprint is that of the object directories, taken before the other fields. It is zero while the claims are unconfirmed.
	Fingerprint signing.Hash `cbor:"9,keyasint"`
}

// loadState starts without claims if the file is absent or damaged: scans then restore them.
func (s *Service) loadState() error {
	s.needsRecount, s.needsRecovery = true, true
	// A random first scrub keeps servers that start together from reading their disks together.
	s.scrubPosition.StartUnix = time.Now().Add(rand.N(s.getScrubInterval())).Unix()
	data, err := s.store.LoadRecord(stateName)
	if objectstore.IsLost(err) {
		if !errors.Is(err, objectstore.ErrNotFound) {
			s.logger.Warn("storage state is damaged and will be rebuilt", "error", err)
		}
		return s.loadDrainRecord(false)
	} else if err != nil {
		return err
	}
	state, err := signing.Decode[savedState](data)
	if err != nil || state.Version != stateVersion {
		return fmt.Errorf("load %s: format is not version %d; a newer release may have written it", stateName, stateVersion)
	}
	if state.ArchiveID != s.config.ArchiveID || len(state.Shards) != len(s.claims.shards) {
		return fmt.Errorf("data directory %s belongs to archive=%s, not archive=%s", s.config.DataDirectory, state.ArchiveID, s.config.ArchiveID)
	}
	for shard, flags := range state.Shards {
		s.claims.shards[shard] = shardFlags(flags) & savedFlags
		if flags&reclaimableBit != 0 {
			s.claims.reclaimable[uint32(shard)] = true
			s.claims.shards[shard] |= needsScan
		}
		if s.claims.has(uint32(shard), isClaimed) && (s.mayHaveLinks() || s.claims.has(uint32(shard), hasLinks)) {
			s.claims.shards[shard] |= hasLinks | needsScan
		}
	}
	s.claims.epoch, s.claims.followedEpoch = state.Epoch, state.Epoch
	for _, id := range state.Missing {
		s.claims.addMissing(id, missingObject{since: time.Now()})
	}
	s.claims.isChanged, s.claims.isRetracted, s.claims.isUnsaved = false, false, false
	// A ledger that is behind the state may continue with another history, and then passes its epoch unnoticed.
	if state.Epoch > s.getLedgerEpoch() || state.Fingerprint == (signing.Hash{}) {
		s.claims.isUnconfirmed, s.claims.isUnsaved = true, true
	}
	s.scrubPosition, s.isDraining, s.needsRecount = state.Scrub, state.IsDraining, state.Counters == nil
	s.needsRecovery = s.needsRecount
	if err := s.loadDrainRecord(true); err != nil {
		return err
	}
	if state.Fingerprint != s.store.Fingerprint() {
		s.claimScanRequestCount++
	}
	if state.Counters == nil {
		return nil
	}
	return s.store.RestoreCounters(*state.Counters)
}

// saveState makes the current state durable, if it changed.
func (s *Service) saveState() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	var isUnsaved bool
	s.withLock(func() { isUnsaved = s.claims.isUnsaved })
	if !isUnsaved {
		return nil
	}
	fingerprint := s.store.Fingerprint()
	var state *savedState
	s.withLock(func() { state, s.claims.isUnsaved = s.captureState(fingerprint), false })
	err := s.store.SaveRecord(stateName, signing.Encode(state))
	if err != nil {
		s.withLock(func() { s.claims.isUnsaved = true })
	}
	return err
}

func (s *Service) captureState(fingerprint signing.Hash) *savedState {
	state := &savedState{
		Version: stateVersion, ArchiveID: s.config.ArchiveID, Epoch: s.claims.epoch,
		Shards: make([]byte, len(s.claims.shards)), Missing: s.claims.getInventory().Missing,
		Scrub: s.scrubPosition, IsDraining: s.isDraining,
	}
	for shard, flags := range s.claims.shards {
		state.Shards[shard] = byte(flags & savedFlags)
		if s.claims.isReclaimable(uint32(shard)) {
			state.Shards[shard] |= reclaimableBit
		}
	}
	if s.claimScanRequestCount > 0 {
		fingerprint = staleFingerprint
	}
	if !s.claims.isUnconfirmed {
		state.Fingerprint = fingerprint
	}
	if !s.needsRecount && !s.needsRecovery {
		counters := s.store.Counters()
		state.Counters = &counters
	}
	return state
}
