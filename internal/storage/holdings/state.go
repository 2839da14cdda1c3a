package holdings

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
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
	// DiskCounters is Counters for the further disks, by directory.
	DiskCounters map[string]objectstore.Counters `cbor:"12,keyasint,omitempty"`
}

// stateFile saves the claims, the space counters and its own fields, and loads them at a start.
type stateFile struct {
	*environment
	inventory *inventoryKeeper
	links     *linkGuard
	losses    *lossTracker

	// saveMutex serializes the writes.
	saveMutex sync.Mutex

	// inventory.mutex guards the fields below, which are saved together with the claims.
	scrubPosition scrubPosition
	isDraining    bool
	needsRecount  bool
	needsRecovery bool // It lasts from a start without saved counters until checkAtStart has finished.
}

// loadState starts without claims if the file is absent or damaged: scans then restore them.
func (f *stateFile) loadState() (isIntact bool, _ error) {
	f.needsRecount, f.needsRecovery = true, true
	// A random first scrub keeps servers that start together from reading their disks together.
	f.scrubPosition.StartUnix = time.Now().Add(rand.N(f.getScrubInterval())).Unix()
	data, err := f.store.LoadRecord(stateName)
	if objectstore.IsLost(err) {
		if !errors.Is(err, objectstore.ErrNotFound) {
			f.logger.Warn("storage state is damaged and will be rebuilt", "error", err)
		}
		return false, nil
	} else if err != nil {
		return false, err
	}
	state, err := signing.Decode[savedState](data)
	if err != nil || state.Version != stateVersion {
		return false, fmt.Errorf("load %s: format is not version %d; a newer release may have written it", stateName, stateVersion)
	}
	if state.ArchiveID != f.config.ArchiveID || len(state.Shards) != len(f.inventory.claims.shards) {
		return false, fmt.Errorf("data directory %s belongs to archive=%s, not archive=%s", f.config.DataDirectory, state.ArchiveID, f.config.ArchiveID)
	}
	state.restoreClaims(f.inventory.claims, f.links.mayHaveLinks())
	// A ledger that is behind the state may continue with another history, and then passes its epoch unnoticed.
	// So does one of a later generation, which lacks the retirements of the lost history.
	ledgerEpoch := f.getLedgerEpoch()
	if state.Epoch > ledgerEpoch || membership.GetGeneration(state.Epoch) != membership.GetGeneration(ledgerEpoch) || state.Fingerprint == (signing.Hash{}) {
		f.inventory.claims.isUnconfirmed, f.inventory.claims.isUnsaved = true, true
	}
	f.scrubPosition, f.isDraining, f.needsRecount = state.Scrub, state.IsDraining, state.Counters == nil
	f.needsRecovery = f.needsRecount
	if state.Fingerprint != f.store.Fingerprint() {
		f.losses.claimScanRequestCount++
	}
	if state.Counters == nil {
		return true, nil
	}
	return true, f.store.RestoreCounters(*state.Counters, state.DiskCounters)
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
func (f *stateFile) saveState() error {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	var isUnsaved bool
	f.inventory.update(func(c *claims) { isUnsaved = c.isUnsaved })
	if !isUnsaved {
		return nil
	}
	fingerprint := f.store.Fingerprint()
	var state *savedState
	f.inventory.update(func(c *claims) { state, c.isUnsaved = f.captureState(fingerprint), false })
	err := f.store.SaveRecord(stateName, signing.Encode(state))
	if err != nil {
		f.inventory.update(func(c *claims) { c.isUnsaved = true })
	}
	return err
}

func (f *stateFile) captureState(fingerprint signing.Hash) *savedState {
	state := &savedState{Version: stateVersion, ArchiveID: f.config.ArchiveID, Scrub: f.scrubPosition, IsDraining: f.isDraining}
	state.captureClaims(f.inventory.claims)
	if f.losses.claimScanRequestCount > 0 {
		fingerprint = staleFingerprint
	}
	if !f.inventory.claims.isUnconfirmed {
		state.Fingerprint = fingerprint
	}
	if !f.needsRecount && !f.needsRecovery {
		state.Counters = new(objectstore.Counters)
		*state.Counters, state.DiskCounters = f.store.Counters()
	}
	return state
}
