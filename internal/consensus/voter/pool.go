package voter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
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
	// maxSubjectEntryCount bounds the submitted changes of one subject and priority. They conflict with each other.
	maxSubjectEntryCount = 8
	// maxSubmitterCount bounds the servers that are told when one change is decided.
	maxSubmitterCount = 4
	// entryEpochCount is the number of epochs for which a submitted change is kept. Its
	// submitter sends it again before then.
	entryEpochCount = 4
	// entryTimeout bounds that time while no epoch is certified. A client that waits submits again after requestTimeout.
	entryTimeout = 3 * requestTimeout
)

// ErrBusy is wrapped by the error for a change that a full pool or too many requests keep out.
var ErrBusy = publicerror.Errorf("too many pending changes")

// errDuplicatePublication refuses a screened copy, with other receipts, of a publication in the pool.
var errDuplicatePublication = errors.New("the pool has the publication with other receipts")

// poolEntry is a change that passed its check when it arrived.
type poolEntry struct {
	change     changeset.Change
	hash       signing.Hash
	byteCount  int
	submitters []signing.PublicKey
	// operatorIndex is the account of the submitter, which is charged for a publication or a local entry.
	operatorIndex int
	priority      priority
	// subject is what the change edits in the membership. It is empty for a publication.
	subject    string
	addedEpoch uint64
	// submittedAt is the service's elapsed time at the latest submission.
	submittedAt time.Duration
	// lastValidEpoch is that of a publication, and 0 for any other change. The publisher signs it
	// when it drafts the change, so it gives the change's age at every proposer.
	lastValidEpoch uint64
	// checkedEpoch is the epoch in which the submitter ran checkRemainingQuorum. That judges one change, so
	// a proposal has at most one with endsVote.
	checkedEpoch uint64
	endsVote     bool
	// endsStage marks a publication that needs an epoch of its own, which may take many seconds.
	endsStage bool
	// isScreened marks a publication that has passed only [changeset.State.Screen].
	isScreened bool
	// isLocal marks a change that reaches every voter by gossip. It stays until it is applied or rejected.
	isLocal bool
}

func newPoolEntry(change changeset.Change, byteCount int, submitter signing.PublicKey, operatorIndex int) *poolEntry {
	entry := &poolEntry{change: change, hash: change.Hash(), byteCount: byteCount, submitters: []signing.PublicKey{submitter}, operatorIndex: operatorIndex}
	if change.Files != nil {
		entry.lastValidEpoch, entry.endsStage = change.Files.GetLastValidEpoch(), change.Files.EndsStage()
	}
	return entry
}

type poolUsage struct{ entryCount, byteCount int }

// pool holds pending changes: local ones first, then by priority, then by last valid epoch, then in order of arrival.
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
	if existing := p.byHash[entry.hash]; existing != nil && entry.isLocal && !existing.isLocal {
		entry.submitters = existing.submitters
		p.removeIf(func(other *poolEntry) bool { return other == existing })
	} else if existing != nil {
		existing.addedEpoch, existing.checkedEpoch = epoch, max(existing.checkedEpoch, entry.checkedEpoch)
		existing.endsVote, existing.submittedAt = existing.endsVote || entry.endsVote, entry.submittedAt
		for _, submitter := range entry.submitters {
			if len(existing.submitters) < maxSubmitterCount && !slices.Contains(existing.submitters, submitter) {
				existing.submitters = append(existing.submitters, submitter)
			}
		}
		return nil
	}
	if entry.isScreened && slices.ContainsFunc(p.entries, entry.hasSamePublication) {
		return errDuplicatePublication
	}
	usage := p.usages[entry.operatorIndex]
	isAccountFull := entry.isCharged() && (usage.entryCount >= maxOperatorEntryCount || usage.byteCount+entry.byteCount > maxOperatorPoolBytes)
	// Local entries have their own budget, so that no flood keeps evidence out of an epoch.
	if isAccountFull || (!entry.isLocal && !p.evictFor(entry)) {
		return fmt.Errorf("%w: the pool has %d changes of %d bytes, %d of %d bytes from this operator", ErrBusy,
			p.total.entryCount, p.total.byteCount, usage.entryCount, usage.byteCount)
	}
	if p.byHash == nil {
		p.byHash, p.usages = map[signing.Hash]*poolEntry{}, map[int]poolUsage{}
	}
	entry.addedEpoch, p.byHash[entry.hash] = epoch, entry
	position := 0
	if !entry.isLocal {
		position = sort.Search(len(p.entries), func(index int) bool {
			other := p.entries[index]
			return cmp.Or(cmp.Compare(other.priority, entry.priority), cmp.Compare(other.lastValidEpoch, entry.lastValidEpoch)) > 0
		})
	}
	p.entries = slices.Insert(p.entries, position, entry)
	p.charge(entry, 1)
	return nil
}

// hasSamePublication compares the signatures, since only its publisher can give a publication another base epoch.
func (e *poolEntry) hasSamePublication(other *poolEntry) bool {
	return other.change.Files != nil && e.change.Files.Publication.Signature == other.change.Files.Publication.Signature
}

// isCharged is false for a submitted change of the membership. Any server forwards those for anyone,
// so their signer could otherwise use up the budget of an honest operator.
func (e *poolEntry) isCharged() bool { return e.isLocal || e.subject == "" }

// evictFor removes the entries that added displaces, and reports whether it then fits the pool: the
// oldest of too many with its subject and priority, and large edits if its own priority is higher.
func (p *pool) evictFor(added *poolEntry) bool {
	isRival := func(entry *poolEntry) bool {
		return !entry.isLocal && entry.subject == added.subject && entry.priority == added.priority
	}
	if added.subject != "" {
		if rivals := slices.DeleteFunc(slices.Clone(p.entries), func(entry *poolEntry) bool { return !isRival(entry) }); len(rivals) >= maxSubjectEntryCount {
			p.removeIf(func(entry *poolEntry) bool { return entry == rivals[0] })
		}
	}
	for p.total.entryCount >= maxPoolEntryCount || p.total.byteCount+added.byteCount > maxPoolBytes {
		last := p.entries[len(p.entries)-1]
		if last.priority != priorityLargeEdit || added.priority == priorityLargeEdit {
			return false
		}
		p.removeIf(func(entry *poolEntry) bool { return entry == last })
	}
	return true
}

func (p *pool) charge(entry *poolEntry, sign int) {
	if usage := p.usages[entry.operatorIndex]; entry.isCharged() {
		p.usages[entry.operatorIndex] = poolUsage{usage.entryCount + sign, usage.byteCount + sign*entry.byteCount}
	}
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
