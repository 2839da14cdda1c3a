package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// PageFetcher returns the pages with the given hashes, in the same order. It is called concurrently.
type PageFetcher func(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error)

// Import moves to the epoch that chain proves, however far ahead it is. members is that epoch's
// membership. It fetches only the pages that the current manifest lacks, and keeps them if it is
// interrupted, so that another call resumes. Until it succeeds the current epoch stays readable.
// It does nothing for an epoch that is not after the current one. chain.Ancestry is not needed, since it
// fetches every ancestor. For an epoch of another history, the error may wrap [ErrNotDescendant].
func (l *Ledger) Import(ctx context.Context, chain certificate.Chain, members *membership.Membership, fetch PageFetcher, fetchHashes AncestorFetcher) error {
	l.importMutex.Lock()
	defer l.importMutex.Unlock()
	base, target := l.Current(), chain.Latest.Header
	if target.Epoch <= base.Header.Epoch {
		return nil
	}
	verified, err := l.verifyCertificates(base.Checkpoint(), chain)
	if err == nil && members.Root() != target.MembershipRoot {
		err = fmt.Errorf("the membership has root=%s, expected %s", members.Root(), target.MembershipRoot)
	}
	if err == nil {
		err = checkTransitionsComplete(verified.Chain, base, members)
	}
	var ancestors ancestorUpdate
	if err == nil {
		ancestors, err = fetchAncestors(ctx, base, verified.Chain, fetchHashes)
	}
	if err == nil {
		err = downloadAndInstall(ctx, l, base, verified, ancestors, members, fetch)
	}
	if err != nil {
		return fmt.Errorf("import epoch=%d at epoch=%d: %w", target.Epoch, base.Header.Epoch, err)
	}
	return nil
}

func downloadAndInstall(ctx context.Context, l *Ledger, base *State, verified certificate.VerifiedChain, ancestors ancestorUpdate, members *membership.Membership, fetch PageFetcher) error {
	db, target := l.database, verified.Chain.Latest.Header
	spool := &pageSpool{ledger: l, directory: db.fileSystem.PathJoin(db.directory, importDirectoryName), flushedAt: l.options.Now()}
	defer func() { _ = db.use(func() error { return db.fileSystem.RemoveAll(spool.directory) }) }() // The next Open removes what remains.
	// A first synchronization sees every entry, and sorts them at once. A later scan would read the pages in random order.
	var entries *changeSorter
	if base.Header.ManifestRoot == (signing.Hash{}) && !db.options.ReadOnly && target.FileCount > uint64(l.maxIncrementalEntryCount) {
		entries = newChangeSorter(db, spool.directory)
		defer entries.sorter.close()
	}
	err := (&pageDownload{l, l.newTree(base.Header.ManifestRoot), fetch, spool, entries}).run(ctx, target.ManifestRoot)
	if err == nil {
		err = (&pageDownload{l, l.newTree(base.Header.TableRoot), fetch, spool, nil}).run(ctx, target.TableRoot)
	}
	if err := cmp.Or(l.checkMissingPage(base, err), spool.flush(ctx)); err != nil {
		return err
	}
	return db.use(func() error { return l.install(ctx, verified, ancestors, members, spool.garbageKeys, entries) })
}

// verifiedAdvance is a result of [certificate.VerifyCertificates], with the hash of its arguments.
type verifiedAdvance struct {
	argumentsHash signing.Hash
	result        certificate.VerifiedChain
}

func hashAdvance(base certificate.Checkpoint, chain certificate.Chain) signing.Hash {
	return signing.HashValue("advance/1", []any{base, chain})
}

// Decide is [certificate.Decide]. It remembers a descendant, so that [Ledger.Import] does not verify its chain again.
func (l *Ledger) Decide(own certificate.Position, chain certificate.Chain) (certificate.Decision, error) {
	decision, err := certificate.Decide(l.archiveID, own, chain)
	if decision.Action == certificate.Import {
		l.lastAdvance.Store(&verifiedAdvance{hashAdvance(own.Checkpoint, chain), decision.Verified})
	}
	return decision, err
}

func (l *Ledger) verifyCertificates(base certificate.Checkpoint, chain certificate.Chain) (certificate.VerifiedChain, error) {
	if last := l.lastAdvance.Load(); last != nil && last.argumentsHash == hashAdvance(base, chain) {
		return last.result, nil
	}
	return certificate.VerifyCertificates(l.archiveID, base, chain)
}

// checkEarlyDescent replaces the proof of ancestry for a state of formats 1 to 3: the manifest and the membership must be able to descend from it.
func checkEarlyDescent(state *State, target manifest.Tree, members *membership.Membership) error {
	epoch := state.Header.Epoch
	if epoch == 0 || certificate.HasAncestry(state.Header) {
		return nil
	}
	if !members.MayDescendFrom(state.Members, epoch) {
		return fmt.Errorf("%w: it lacks a change of members up to epoch=%d", ErrNotDescendant, epoch)
	}
	err := target.CheckDescent(state.Tree, epoch)
	if errors.Is(err, manifest.ErrNotDescendant) {
		return fmt.Errorf("%w: %w", ErrNotDescendant, err)
	}
	return err
}

// install makes the last epoch of verified current. Every page of its manifest is stored. stagedKeys are
// garbage lists of pages that belong to that manifest. entries, unless it is nil, has every entry of it.
func (l *Ledger) install(ctx context.Context, verified certificate.VerifiedChain, newAncestors ancestorUpdate, members *membership.Membership, stagedKeys [][]byte, entries *changeSorter) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state, latest := l.Current(), verified.Chain.Latest
	if latest.Header.Epoch <= state.Header.Epoch {
		return nil // Commits overtook the download.
	}
	target := l.newTree(latest.Header.ManifestRoot)
	if err := checkEarlyDescent(state, target, members); err != nil {
		return l.checkMissingPage(state, err)
	}
	ancestors, err := newAncestors.write(l.database, state)
	if err != nil {
		return err
	}
	obsoletePages, err := findPagesNotIn(l.pages, state.Header, latest.Header)
	if err != nil {
		return l.checkMissingPage(state, err)
	}
	update := l.newIndexUpdate(state.Header, latest.Header)
	changes := newChangeList(l, update, l.pages)
	defer changes.close()
	if err := changes.addImport(entries); err != nil {
		return l.checkMissingPage(state, err)
	}
	err = changes.writeEpoch(ctx, members, hashBytes*len(obsoletePages), func(writes batch) error {
		if err := l.pruneCertificates(writes, state.Header.Epoch, latest.Header.Epoch); err != nil {
			return err
		}
		l.markGarbage(writes, obsoletePages)
		if latest.Header.Epoch > RecentSetCount {
			writes.deleteRange([]byte(setPrefix), makeEpochKey(setPrefix, latest.Header.Epoch-RecentSetCount+1))
		}
		return nil
	}, func(writer keyWriter) {
		for _, transition := range verified.Chain.Transitions {
			writeCertificate(writer, transition)
		}
		if !latest.Header.ChangesVoters() {
			writeCertificate(writer, certificate.Transition{Certificate: latest})
		}
	})
	if err != nil {
		return l.checkMissingPage(state, err)
	}
	l.finishUpdate(update, latest, ancestors, members, changes.isAddOnly)
	return l.database.write(pebble.NoSync, func(writes batch) error {
		for _, key := range stagedKeys {
			writes.delete(key)
		}
		return nil
	})
}
