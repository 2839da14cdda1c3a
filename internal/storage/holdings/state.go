package holdings

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	stateName    = "holdings.state"
	stateVersion = 1
	// omittedBit marks the saved flags of a claimed shard that the inventory omits.
	omittedBit = byte(isAssigned)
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
	// Incomplete and Gaps are those of the inventory.
	Incomplete attestation.ShardSet `cbor:"10,keyasint,omitzero"`
	Gaps       []attestation.GapRun `cbor:"11,keyasint,omitempty"`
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
	if state.ArchiveID != s.config.ArchiveID || len(state.Shards) != len(s.inventory.claims.shards) {
		return fmt.Errorf("data directory %s belongs to archive=%s, not archive=%s", s.config.DataDirectory, state.ArchiveID, s.config.ArchiveID)
	}
	state.restoreClaims(s.inventory.claims, s.mayHaveLinks())
	// A ledger that is behind the state may continue with another history, and then passes its epoch unnoticed.
	// So does one of a later generation, which lacks the retirements of the lost history.
	ledgerEpoch := s.getLedgerEpoch()
	if state.Epoch > ledgerEpoch || membership.GetGeneration(state.Epoch) != membership.GetGeneration(ledgerEpoch) || state.Fingerprint == (signing.Hash{}) {
		s.inventory.claims.isUnconfirmed, s.inventory.claims.isUnsaved = true, true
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

func (state *savedState) captureClaims(c *claims) {
	inventory := c.getInventory()
	state.Epoch, state.Missing, state.Incomplete, state.Gaps = c.epoch, inventory.Missing, inventory.Incomplete, inventory.Gaps
	state.Shards = make([]byte, len(c.shards))
	for shard, flags := range c.shards {
		state.Shards[shard] = byte(flags & savedFlags)
		if flags&isClaimed != 0 && !inventory.Shards.Contains(uint32(shard)) {
			state.Shards[shard] |= omittedBit
		}
	}
}

// restoreClaims sets c, which is new. Each shard that lacked objects is scanned again.
func (state *savedState) restoreClaims(c *claims, mayHaveLinks bool) {
	c.epoch = state.Epoch
	saved := attestation.Inventory{Incomplete: state.Incomplete, Gaps: state.Gaps}
	pastEpochs := attestation.EpochRange{First: 1, Last: max(1, state.Epoch)}
	for index, flags := range state.Shards {
		shard := uint32(index)
		c.shards[shard], c.storedEpochs[shard] = shardFlags(flags)&savedFlags, pastEpochs
		gap := saved.FindGap(shard)
		if flags&omittedBit != 0 {
			c.shards[shard], gap = c.shards[shard]|isClaimed, pastEpochs
		}
		if !c.has(shard, isClaimed) {
			continue
		}
		if !gap.IsZero() {
			first := max(1, gap.First)
			c.shortfalls[shard] = &shortfall{objects: missingSet{}, untracked: attestation.EpochRange{First: first, Last: max(first, gap.Last)}}
			c.shards[shard] |= needsScan
		}
		if mayHaveLinks || c.has(shard, hasLinks) {
			c.shards[shard] |= hasLinks | needsScan
		}
	}
	for _, id := range state.Missing {
		if shard := content.Shard(id, c.shardBits); c.has(shard, isClaimed) {
			c.trackMissing(shard, id, missingObject{epochs: pastEpochs, isLost: true})
			c.shards[shard] |= needsScan
		}
	}
}

// saveState makes the current state durable, if it changed.
func (s *Service) saveState() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	var isUnsaved bool
	s.withLock(func() { isUnsaved = s.inventory.claims.isUnsaved })
	if !isUnsaved {
		return nil
	}
	fingerprint := s.store.Fingerprint()
	var state *savedState
	s.withLock(func() { state, s.inventory.claims.isUnsaved = s.captureState(fingerprint), false })
	err := s.store.SaveRecord(stateName, signing.Encode(state))
	if err != nil {
		s.withLock(func() { s.inventory.claims.isUnsaved = true })
	}
	return err
}

func (s *Service) captureState(fingerprint signing.Hash) *savedState {
	state := &savedState{Version: stateVersion, ArchiveID: s.config.ArchiveID, Scrub: s.scrubPosition, IsDraining: s.isDraining}
	state.captureClaims(s.inventory.claims)
	if s.claimScanRequestCount > 0 {
		fingerprint = staleFingerprint
	}
	if !s.inventory.claims.isUnconfirmed {
		state.Fingerprint = fingerprint
	}
	if !s.needsRecount && !s.needsRecovery {
		counters := s.store.Counters()
		state.Counters = &counters
	}
	return state
}
