package voter

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the pool.
const (
	maxPoolBytes          = 8 * changeset.MaxSetBytes
	maxPoolEntryCount     = 4 * changeset.MaxChangeCount
	maxOperatorPoolBytes  = 2 * changeset.MaxSetBytes
	maxOperatorEntryCount = changeset.MaxChangeCount
	maxLocalEntryCount    = 256
	// maxSubmitterCount bounds the servers that are told when one change is decided.
	maxSubmitterCount = 4
	// entryEpochCount is the number of epochs for which a submitted change is kept. Its
	// submitter sends it again before then.
	entryEpochCount = 4
)

// ErrBusy is wrapped by the error for a change that a full pool or too many requests keep out.
var ErrBusy = errors.New("too many pending changes")

// poolEntry is a change that passed its check when it arrived.
type poolEntry struct {
	change     changeset.Change
	hash       signing.Hash
	byteCount  int
	submitters []signing.PublicKey
	// operatorIndex is charged for the entry.
	operatorIndex int
	addedEpoch    uint64
	// lastValidEpoch is that of a publication, and 0 for any other change. The publisher signs it
	// when it drafts the change, so it gives the change's age at every proposer.
	lastValidEpoch uint64
	// isLocal marks a change that reaches every voter by gossip. It stays until it is applied or rejected.
	isLocal bool
}

func newPoolEntry(change changeset.Change, lastValidEpoch uint64, byteCount int, submitter signing.PublicKey, operatorIndex int) *poolEntry {
	return &poolEntry{
		lastValidEpoch: lastValidEpoch, change: change, hash: change.Hash(), byteCount: byteCount,
		submitters: []signing.PublicKey{submitter}, operatorIndex: operatorIndex,
	}
}

type poolUsage struct{ entryCount, byteCount int }

// pool holds pending changes: local ones first, then by last valid epoch, then in order of arrival.
// By arrival alone, the most distant submitter would be last at every proposer. The zero value is empty.
type pool struct {
	entries []*poolEntry
	byHash  map[signing.Hash]*poolEntry
	total   poolUsage
	// usages is by operator index.
	usages map[int]poolUsage
}

// add inserts entry at the certified epoch, or renews an entry for the same change.
func (p *pool) add(entry *poolEntry, epoch uint64) error {
	if existing := p.byHash[entry.hash]; existing != nil {
		existing.addedEpoch, existing.isLocal = epoch, existing.isLocal || entry.isLocal
		for _, submitter := range entry.submitters {
			if len(existing.submitters) < maxSubmitterCount && !slices.Contains(existing.submitters, submitter) {
				existing.submitters = append(existing.submitters, submitter)
			}
		}
		return nil
	}
	usage := p.usages[entry.operatorIndex]
	// Local entries have their own budget, so that no flood keeps evidence out of an epoch.
	isPoolFull := !entry.isLocal && (p.total.entryCount >= maxPoolEntryCount || p.total.byteCount+entry.byteCount > maxPoolBytes)
	if isPoolFull || usage.entryCount >= maxOperatorEntryCount || usage.byteCount+entry.byteCount > maxOperatorPoolBytes {
		return fmt.Errorf("%w: the pool has %d changes of %d bytes, %d of %d bytes from this operator", ErrBusy,
			p.total.entryCount, p.total.byteCount, usage.entryCount, usage.byteCount)
	}
	if p.byHash == nil {
		p.byHash, p.usages = map[signing.Hash]*poolEntry{}, map[int]poolUsage{}
	}
	entry.addedEpoch, p.byHash[entry.hash] = epoch, entry
	position := 0
	if !entry.isLocal {
		position = sort.Search(len(p.entries), func(index int) bool { return p.entries[index].lastValidEpoch > entry.lastValidEpoch })
	}
	p.entries = slices.Insert(p.entries, position, entry)
	p.charge(entry, 1)
	return nil
}

func (p *pool) charge(entry *poolEntry, sign int) {
	usage := p.usages[entry.operatorIndex]
	p.usages[entry.operatorIndex] = poolUsage{usage.entryCount + sign, usage.byteCount + sign*entry.byteCount}
	p.total = poolUsage{p.total.entryCount + sign, p.total.byteCount + sign*entry.byteCount}
}

func (p *pool) removeIf(isRemoved func(*poolEntry) bool) {
	p.entries = slices.DeleteFunc(p.entries, func(entry *poolEntry) bool {
		if !isRemoved(entry) {
			return false
		}
		delete(p.byHash, entry.hash)
		p.charge(entry, -1)
		return true
	})
}

func (p *pool) removeExpired(epoch uint64) {
	p.removeIf(func(entry *poolEntry) bool { return !entry.isLocal && entry.addedEpoch+entryEpochCount <= epoch })
}

// listOldestChanges returns the first change, and each later one that still fits targetBytes.
func (p *pool) listOldestChanges(targetBytes int) (changes []changeset.Change) {
	for _, entry := range p.entries {
		if len(changes) == 0 || entry.byteCount <= targetBytes {
			changes, targetBytes = append(changes, entry.change), targetBytes-entry.byteCount
		}
	}
	return changes
}

func (p *pool) hasLocalEntry() bool {
	return slices.ContainsFunc(p.entries, func(entry *poolEntry) bool { return entry.isLocal })
}

// listSubmitters returns each submitter once.
func (p *pool) listSubmitters() (submitters []signing.PublicKey) {
	isListed := map[signing.PublicKey]bool{}
	for _, entry := range p.entries {
		for _, submitter := range entry.submitters {
			if !isListed[submitter] {
				isListed[submitter], submitters = true, append(submitters, submitter)
			}
		}
	}
	return submitters
}
