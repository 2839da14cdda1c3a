package ledger

import (
	"bytes"
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// RecentSetCount is the number of most recent epochs whose change sets are kept.
const RecentSetCount = 32

// Commit verifies next, a certificate of the next epoch, applies set and makes the result current.
// The epoch is synced to disk, with one fsync, before any reader sees it. If the header was built or
// checked as a proposal, that result is reused and set is ignored. For an epoch that is not after
// the current one it does nothing; for a later one the error wraps [ErrWrongEpoch]. While the disk
// is full it blocks, until there is space or the ledger is closed.
func (l *Ledger) Commit(next certificate.Certificate, set changeset.Set) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state := l.Current()
	if next.Header.Epoch <= state.Header.Epoch {
		return nil
	}
	if err := l.database.use(func() error { return l.commit(state, next, set) }); err != nil {
		return fmt.Errorf("commit epoch=%d at epoch=%d: %w", next.Header.Epoch, state.Header.Epoch, l.checkMissingPage(state, err))
	}
	if err := l.collectGarbage(); err != nil {
		l.options.Logger.Warn("cannot delete unreferenced manifest pages", "error", err)
	}
	return nil
}

func (l *Ledger) commit(state *State, next certificate.Certificate, set changeset.Set) error {
	header := next.Header
	if header.Epoch != state.Header.Epoch+1 {
		return ErrWrongEpoch
	}
	err := next.Verify(l.archiveID, state.Checkpoint().VoterKeys)
	result := l.proposals.find(header)
	if err == nil && result == nil {
		result, err = l.newRules(state).ApplyCertified(header, set)
	}
	if err != nil {
		return err
	}
	update := l.newIndexUpdate(state.Header, header)
	added := make(manifest.PageSet, len(result.NewPages))
	added.Add(result.NewPages...)
	changes := newChangeList(l, update, manifest.LayeredPages{Added: added, Source: l.pages})
	defer changes.close()
	if err := changes.addResult(result); err != nil {
		return err
	}
	var ancestors certificate.Ancestors
	byteCount := measureStoredPages(result.NewPages) + hashBytes*(len(result.ObsoletePages)+len(result.DeletedPages)) + len(result.EncodedSet)
	err = changes.writeEpoch(context.Background(), result.Members, byteCount, func(writes batch) error {
		if header.AncestorCount > 0 {
			ancestors = state.ancestors.Append([]signing.Hash{state.HeaderHash}, writeAncestorNodes(writes))
		}
		for _, page := range result.NewPages {
			writes.set(makeHashKey(pagePrefix, page.Hash()), page.Bytes())
		}
		l.markGarbage(writes, result.ObsoletePages)
		if err := l.pruneCertificates(writes, state.Header.Epoch, header.Epoch); err != nil {
			return err
		}
		if len(result.Set) > 0 {
			writes.set(makeEpochKey(setPrefix, header.Epoch), result.EncodedSet)
		}
		if header.Epoch > RecentSetCount {
			writes.delete(makeEpochKey(setPrefix, header.Epoch-RecentSetCount))
		}
		return nil
	}, func(writer keyWriter) {
		l.markDeleted(writer, result.DeletedPages)
		writeCertificate(writer, certificate.NewTransition(next, membership.GetVoterKeys(result.Members)))
	})
	if err != nil {
		return err
	}
	l.pages.add(result.NewPages...)
	if len(result.EncodedSet) >= minRecentSetBytes {
		l.pages.bulk.addSet(recentSet{header.Epoch, result.Set, result.EncodedSet, result.ChangeHashes})
	}
	l.finishUpdate(update, next, ancestors, result.Members, changes.isAddOnly)
	return nil
}

// writeHead writes, in key order, what makes update.target current.
func (l *Ledger) writeHead(writer keyWriter, update *indexUpdate, members *membership.Membership) {
	version := max(1, members.Format)
	if !update.stages.isEmpty() {
		version += stageNumbersVersion
	}
	if !update.stages.equals(update.baseStages) {
		writer.set(stagesKey, signing.Encode(update.stages))
	}
	writeShards(writer, update.shards)
	writer.set(headKey, signing.Encode(head{version, l.archiveID, update.target.Epoch}))
	if members.Root() != update.base.MembershipRoot {
		writer.set(membersKey, signing.Encode(members))
	}
}

// finishUpdate publishes an epoch that is durable.
func (l *Ledger) finishUpdate(update *indexUpdate, latest certificate.Certificate, ancestors certificate.Ancestors, members *membership.Membership, isAddOnly bool) {
	l.database.stages.Store(new(update.stages)) // It precedes the shards, so that loadSegments keeps no outdated scan.
	l.shards.store(update)
	previous, addOnlyEpochCount := l.Current(), uint64(0)
	if isAddOnly && latest.Header.RecordHash == previous.Header.RecordHash && members.OnlyExcludes(previous.Members) {
		addOnlyEpochCount = previous.AddOnlyEpochCount + latest.Header.Epoch - previous.Header.Epoch
	}
	l.publishState(latest, ancestors, members, addOnlyEpochCount)
	l.proposals.clear()
}

// ChangeSet returns the set that led to epoch. The error wraps [ErrNotStored] unless the set is
// empty and the certificate stored, or this server applied it within the last [RecentSetCount] epochs. The caller must not modify it.
func (l *Ledger) ChangeSet(epoch uint64) (changeset.Set, error) {
	if recent, ok := l.pages.bulk.findSet(epoch); ok {
		return recent.set, nil
	}
	encoded, err := l.EncodedChangeSet(epoch)
	if err != nil {
		return nil, err
	}
	set, err := signing.Decode[changeset.Set](encoded)
	if err != nil {
		return nil, l.database.reportCorruption("change set of epoch=%d: %w", epoch, err)
	}
	return set, nil
}

// ListChangeHashes returns the hash of each change of [Ledger.ChangeSet]. The caller must not modify them.
func (l *Ledger) ListChangeHashes(epoch uint64) (hashes []signing.Hash, _ error) {
	if recent, ok := l.pages.bulk.findSet(epoch); ok {
		return recent.hashes, nil
	}
	set, err := l.ChangeSet(epoch)
	for _, change := range set {
		hashes = append(hashes, change.Hash())
	}
	return hashes, err
}

// EncodedChangeSet returns the encoding of the result of [Ledger.ChangeSet].
func (l *Ledger) EncodedChangeSet(epoch uint64) (encoded []byte, err error) {
	if recent, ok := l.pages.bulk.findSet(epoch); ok {
		return recent.encoded, nil
	}
	ok, err := l.database.get(makeEpochKey(setPrefix, epoch), func(value []byte) error { encoded = bytes.Clone(value); return nil })
	if ok || err != nil {
		return encoded, err
	}
	stored, err := l.Certificate(epoch)
	if err != nil {
		return nil, err
	}
	if stored.Header.ChangeSetHash == emptySetHash {
		return signing.Encode(changeset.Set{}), nil
	}
	return nil, fmt.Errorf("change set of epoch=%d: %w", epoch, ErrNotStored)
}
