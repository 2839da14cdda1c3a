package ledger

import (
	"context"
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
// It does nothing for an epoch that is not after the current one. For a manifest of another history
// than the current one's, the error wraps [manifest.ErrNotDescendant].
func (l *Ledger) Import(ctx context.Context, chain certificate.Chain, members *membership.Membership, fetch PageFetcher) error {
	l.importMutex.Lock()
	defer l.importMutex.Unlock()
	base, target := l.Current(), chain.Latest.Header
	if target.Epoch <= base.Header.Epoch {
		return nil
	}
	verified, err := l.VerifyChain(base.Checkpoint(), chain)
	if err == nil && members.Root() != target.MembershipRoot {
		err = fmt.Errorf("the membership has root=%s, expected %s", members.Root(), target.MembershipRoot)
	}
	if err == nil {
		err = checkTransitionsComplete(verified.Chain, base, members)
	}
	download := &pageDownload{ledger: l, fetch: fetch}
	for index, root := range target.ListRoots() {
		if download.base = l.newTree(base.Header.ListRoots()[index]); err == nil {
			err = l.checkMissingPage(base, download.run(ctx, root))
		}
	}
	if err == nil {
		err = l.install(ctx, verified, members, download.garbageKeys)
	}
	if err != nil {
		return fmt.Errorf("import epoch=%d at epoch=%d: %w", target.Epoch, base.Header.Epoch, err)
	}
	return nil
}

// verifiedAdvance is a result of [Ledger.VerifyChain], with the hash of its arguments.
type verifiedAdvance struct {
	argumentsHash signing.Hash
	result        certificate.VerifiedChain
}

// VerifyChain is [certificate.Checkpoint.VerifyChain], and remembers its last success, so that
// [Ledger.Import] does not verify again a chain that its caller has just verified. The result is shared.
func (l *Ledger) VerifyChain(checkpoint certificate.Checkpoint, chain certificate.Chain) (certificate.VerifiedChain, error) {
	argumentsHash := signing.HashValue("advance/1", []any{checkpoint, chain})
	if last := l.lastAdvance.Load(); last != nil && last.argumentsHash == argumentsHash {
		return last.result, nil
	}
	result, err := checkpoint.VerifyChain(l.archiveID, chain)
	if err == nil {
		l.lastAdvance.Store(&verifiedAdvance{argumentsHash, result})
	}
	return result, err
}

// install makes the last epoch of verified current. Every page of its manifest is stored. stagedKeys are
// garbage lists of pages that belong to that manifest.
func (l *Ledger) install(ctx context.Context, verified certificate.VerifiedChain, members *membership.Membership, stagedKeys [][]byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	state, latest := l.Current(), verified.Chain.Latest
	if latest.Header.Epoch <= state.Header.Epoch {
		return nil // Commits overtook the download.
	}
	target := l.newTree(latest.Header.ManifestRoot)
	// A chain omits most headers, so only the manifest shows that the target extends this history.
	if state.Header.Epoch > 0 {
		if err := target.CheckDescent(state.Tree, state.Header.Epoch); err != nil {
			return l.checkMissingPage(state, err)
		}
	}
	obsoletePages, err := findPagesNotIn(l.pages, state.Header, latest.Header)
	if err != nil {
		return l.checkMissingPage(state, err)
	}
	update := l.newIndexUpdate(state.Header, latest.Header)
	changes := newChangeList(l, update, l.pages)
	if err := changes.addAll(); err != nil {
		return l.checkMissingPage(state, err)
	}
	err = changes.writeEpoch(ctx, members, func(writes batch) error {
		for _, transition := range verified.Chain.Transitions {
			writeCertificate(writes, transition)
		}
		writeCertificate(writes, certificate.Transition{Certificate: latest, NextVoters: verified.Checkpoint.Voters})
		writeMembershipRoots(writes, state.Header, latest.Header)
		if err := l.pruneCertificates(writes, state.Header.Epoch, latest.Header.Epoch); err != nil {
			return err
		}
		l.markGarbage(writes, obsoletePages)
		if latest.Header.Epoch > RecentSetCount {
			writes.deleteRange([]byte(setPrefix), makeEpochKey(setPrefix, latest.Header.Epoch-RecentSetCount+1))
		}
		return nil
	})
	if err != nil {
		return l.checkMissingPage(state, err)
	}
	l.finishUpdate(update, latest, members, changes.isComplete() && areAllLive(changes.entries))
	return l.database.write(pebble.NoSync, func(writes batch) error {
		for _, key := range stagedKeys {
			writes.delete(key)
		}
		return nil
	})
}
