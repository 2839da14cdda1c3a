package ledger_test

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// claimVote makes the second server of operator its voter.
func claimVote(l *ledgertest.Ledger, operator int) *ledger.State {
	members := l.Current().Members
	standby := archive.FindServerKey(members.Operators[operator].VoterCandidates[1])
	claim := membership.NewVoteClaim(archive.ID, standby, members.Operators[operator].Name, l.Current().Header.Epoch)
	return l.Advance(changeset.Change{Membership: &claim})
}

func TestReopenKeepsStateAndRefusesAnotherArchive(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "ledger")
	l := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{})
	l.Publish(makeFiles("a", 100))
	expected := claimVote(l, 1)
	if _, err := ledger.Open(directory, archive.Genesis, ledger.Options{}); err == nil || errors.Is(err, ledger.ErrCorrupt) {
		t.Errorf("second Open: err=%v, expected a lock error that is not ErrCorrupt", err)
	}
	require.NoError(t, l.Close())
	if _, _, err := l.LookupID(signing.Hash{}); !errors.Is(err, ledger.ErrClosed) {
		t.Errorf("LookupID after Close: err=%v, expected ErrClosed", err)
	}
	if _, err := ledger.Open(directory, membershiptest.New(1, 1).Genesis, ledger.Options{}); err == nil || !strings.Contains(err.Error(), "belongs to archive") {
		t.Errorf("Open with another genesis: err=%v, expected one that names both archives", err)
	}
	l = ledgertest.OpenDirectory(t, archive, directory, ledger.Options{})
	if actual := l.Current(); actual.Header != expected.Header || actual.Checkpoint().HashVoters() != expected.Checkpoint().HashVoters() {
		t.Errorf("reopened header=%+v, expected %+v", actual.Header, expected.Header)
	}
	require.NoError(t, errors.Join(verifyIndex(t, l.Ledger), l.Close(), ledger.Discard(directory)))
	if epoch := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{}).Current().Header.Epoch; epoch != 0 {
		t.Errorf("epoch=%d after Discard, expected 0", epoch)
	}
}

func TestOpenNeverCreatesTheParentDirectory(t *testing.T) {
	_, err := ledger.Open(filepath.Join(t.TempDir(), "unmounted", "ledger"), archive.Genesis, ledger.Options{})
	if !errors.Is(err, fs.ErrNotExist) || errors.Is(err, ledger.ErrCorrupt) {
		t.Errorf("err=%v, expected fs.ErrNotExist", err)
	}
}

func TestCommitRefusesAnythingButTheCertifiedNextEpoch(t *testing.T) {
	source, l := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	first, set := source.Certify(changesettest.Sign(archive, changesettest.Add("a", nil)))
	require.NoError(t, source.Commit(first, set))
	second, _ := source.Certify()
	withoutQuorum := first
	withoutQuorum.Commits.Signatures = first.Commits.Signatures[1:]
	otherSet := changeset.Set{changesettest.Sign(archive, changesettest.Add("b", nil))}
	changed := l.Changed()
	for expected, err := range map[error]error{
		certificate.ErrInvalid: l.Commit(withoutQuorum, set), changeset.ErrHeaderMismatch: l.Commit(first, otherSet), ledger.ErrWrongEpoch: l.Commit(second, nil),
	} {
		if !errors.Is(err, expected) || l.Current().Header.Epoch != 0 {
			t.Errorf("err=%v at epoch=%d, expected %v at epoch 0", err, l.Current().Header.Epoch, expected)
		}
	}
	require.NoError(t, errors.Join(l.Commit(first, set), l.Commit(first, set), l.WaitForEpoch(t.Context(), 1)))
	<-changed
	if stored, err := l.ChangeSet(1); err != nil || stored.Hash() != set.Hash() {
		t.Errorf("ChangeSet(1) has hash=%s err=%v, expected %s", stored.Hash(), err, set.Hash())
	}
}

func TestProposalThatOmitsASavedFileIsRefused(t *testing.T) {
	l, forgetful := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	l.Publish(map[string][]byte{"saved": {1}, "other": {2}})
	omitting := forgetful.Publish(map[string][]byte{"other": {2}}).Header
	proposal, err := l.BuildProposal(nil, time.Now())
	require.NoError(t, errors.Join(err, l.CheckProposal(proposal.Header, proposal.Set)))
	if err := l.CheckProposal(proposal.Header, changeset.Set{changesettest.Sign(archive, changesettest.Add("b", nil))}); !errors.Is(err, changeset.ErrHeaderMismatch) {
		t.Errorf("cached header with another set: err=%v, expected ErrHeaderMismatch", err)
	}
	header := proposal.Header
	header.ManifestRoot, header.FileCount, header.ByteCount = omitting.ManifestRoot, omitting.FileCount, omitting.ByteCount
	if err := l.CheckProposal(header, proposal.Set); !errors.Is(err, changeset.ErrHeaderMismatch) {
		t.Errorf("root without the saved file: err=%v, expected ErrHeaderMismatch", err)
	}
}

func TestOnlyRecentChangeSetsAreKept(t *testing.T) {
	l := ledgertest.Open(t, archive)
	l.Publish(makeFiles("a", 1))
	l.Publish(makeFiles("b", 1))
	for range ledger.RecentSetCount - 1 {
		l.Advance()
	}
	for epoch, expected := range map[uint64]error{1: ledger.ErrNotStored, 2: nil, 3: nil, 100: ledger.ErrNotStored} {
		if _, err := l.ChangeSet(epoch); !errors.Is(err, expected) {
			t.Errorf("ChangeSet(%d): err=%v, expected %v", epoch, err, expected)
		}
	}
	if stored, err := l.Certificate(1); err != nil || stored.Header.Epoch != 1 {
		t.Errorf("Certificate(1) has epoch=%d err=%v, expected epoch 1", stored.Header.Epoch, err)
	}
}

// countPages counts the pages of the manifest and the table of state.
func countPages(t *testing.T, state *ledger.State) (pageCount int) {
	t.Helper()
	for _, tree := range []manifest.Tree{state.Tree, manifest.Tree(state.Table)} {
		hashes, err := tree.FindPagesNotIn(manifest.Tree{})
		require.NoError(t, err)
		pageCount += len(hashes)
	}
	return pageCount
}

func TestUnreferencedPagesAreDeletedAfterRetention(t *testing.T) {
	now := time.Now()
	l := ledgertest.OpenDirectory(t, archive, "/ledger", ledger.Options{FileSystem: vfs.NewMem(), CacheBytes: 4, Now: func() time.Time { return now }})
	source := ledgertest.Open(t, archive)
	source.Followers = append(source.Followers, l.Ledger)
	source.Publish(makeFiles("a", 500))
	old := l.Tree()
	source.Retire("test", "a/00100", "a/00400")
	// An interrupted import stages pages that the next one makes current, and pages that stay garbage.
	source.Followers = nil
	source.Publish(makeFiles("b", 500))
	var callCount atomic.Int32
	err := importFrom(t.Context(), l.Ledger, source.Ledger, func(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
		if callCount.Add(1) > 2 {
			return nil, context.Canceled
		}
		return fetchFrom(source.Ledger)(ctx, hashes)
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("interrupted import: err=%v, expected context.Canceled", err)
	}
	source.Retire("test", "b/00499")
	require.NoError(t, importFrom(t.Context(), l.Ledger, source.Ledger, fetchFrom(source.Ledger)))
	now = now.Add(ledger.PageRetention - time.Second)
	l.Advance()
	require.NoError(t, old.Scan("", manifest.Key{}, func(manifest.Entry) bool { return true }))
	now = now.Add(time.Minute)
	l.Advance()
	if _, _, err := old.Latest("a/00100"); !errors.Is(err, manifest.ErrMissingPage) {
		t.Errorf("expired root: err=%v, expected ErrMissingPage", err)
	}
	if actual, expected := l.CountKeys(t, ledger.PagePrefix), countPages(t, l.Current()); actual != expected || l.CountKeys(t, ledger.GarbagePrefix) != 0 {
		t.Errorf("pageCount=%d garbageListCount=%d, expected %d and 0", actual, l.CountKeys(t, ledger.GarbagePrefix), expected)
	}
	require.NoError(t, verifyIndex(t, l.Ledger))
}

func TestInterruptedImportFetchesNoPageTwice(t *testing.T) {
	t.Parallel()
	source, l := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	source.Publish(makeFiles("a", 5000))
	l.SetMaxIncrementalEntryCount(100)
	var pageCount, callCount atomic.Int64
	attemptCount := 0
	for ; l.Current().Header.Epoch == 0 && attemptCount < 20; attemptCount++ {
		callCount.Store(0)
		_ = importFrom(t.Context(), l.Ledger, source.Ledger, func(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
			if callCount.Add(1) > 1 {
				return nil, context.Canceled
			}
			pageCount.Add(int64(len(hashes)))
			return fetchFrom(source.Ledger)(ctx, hashes)
		})
	}
	if actual, expected := int(pageCount.Load()), countPages(t, source.Current()); actual != expected || attemptCount < 4 || l.Current().Header.Epoch != 1 {
		t.Errorf("fetched %d pages in %d attempts to epoch=%d, expected %d in at least 4 to epoch 1", actual, attemptCount, l.Current().Header.Epoch, expected)
	}
	require.NoError(t, verifyIndex(t, l.Ledger))
}

// Each fetch takes longer than the interval between checkpoints.
func TestImportResumesFromItsCheckpointAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	source, memory := ledgertest.Open(t, archive), vfs.NewCrashableMem()
	source.Publish(makeFiles("a", 5000))
	var fetchCount, pageCount atomic.Int64
	l := ledgertest.OpenDirectory(t, archive, "/ledger", ledger.Options{FileSystem: memory, Now: func() time.Time { return time.Unix(180*fetchCount.Load(), 0) }})
	l.SetMaxIncrementalEntryCount(0)
	var crashed *vfs.MemFS
	require.NoError(t, importFrom(t.Context(), l.Ledger, source.Ledger, func(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
		if fetchCount.Add(1) == 3 {
			crashed = memory.CrashClone(vfs.CrashCloneCfg{})
		}
		return fetchFrom(source.Ledger)(ctx, hashes)
	}))
	restarted := ledgertest.OpenDirectory(t, archive, "/ledger", ledger.Options{FileSystem: crashed})
	require.NoError(t, importFrom(t.Context(), restarted.Ledger, source.Ledger, func(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
		pageCount.Add(int64(len(hashes)))
		return fetchFrom(source.Ledger)(ctx, hashes)
	}))
	if actual, total := int(pageCount.Load()), countPages(t, source.Current()); actual >= total {
		t.Errorf("fetched %d of %d pages after the power loss, expected fewer", actual, total)
	}
	require.NoError(t, errors.Join(verifyIndex(t, l.Ledger), verifyIndex(t, restarted.Ledger)))
}

func TestImportStoresOnlyVerifiedData(t *testing.T) {
	source, l := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	first := source.Publish(makeFiles("a", 50))
	claimVote(source, 0)
	third := source.Advance()
	claimVote(source, 1)
	chain, err := source.Chain(0)
	require.NoError(t, err)
	members, fetch, fetchHashes := source.Current().Members, fetchFrom(source.Ledger), source.Current().History.ListHeaderHashes
	wrongHashes := func(_ context.Context, _, count uint64) ([]signing.Hash, error) {
		return make([]signing.Hash, count), nil
	}
	wrongPages := func(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
		return fetch(ctx, slices.Repeat([]signing.Hash{first.Header.ManifestRoot}, len(hashes)))
	}
	for name, err := range map[string]error{
		"missing transition": l.Import(t.Context(), certificate.Chain{Latest: chain.Latest}, members, fetch, fetchHashes),
		"wrong membership":   l.Import(t.Context(), chain, first.Members, fetch, fetchHashes),
		"wrong pages":        l.Import(t.Context(), chain, members, wrongPages, fetchHashes),
		"wrong ancestors":    l.Import(t.Context(), chain, members, fetch, wrongHashes),
	} {
		if err == nil || l.Current().Header.Epoch != 0 {
			t.Fatalf("%s: err=%v at epoch=%d, expected an error at epoch 0", name, err, l.Current().Header.Epoch)
		}
	}
	// Advance verifies neither an out-of-order transition nor one that repeats Latest.
	chain.Transitions = append(chain.Transitions, certificate.Transition{Certificate: certificate.Certificate{Header: first.Header}})
	chain.Transitions[1].Certificate.Commits = certificate.Quorum{}
	require.NoError(t, l.Import(t.Context(), chain, members, fetch, fetchHashes))
	require.NoError(t, l.Current().Certificate.Verify(archive.ID, third.Checkpoint().VoterKeys))
	if _, err := l.Certificate(1); !errors.Is(err, ledger.ErrNotStored) {
		t.Errorf("Certificate(1): err=%v, expected ErrNotStored", err)
	}
	served, err := l.Chain(0)
	require.NoError(t, err)
	_, err = certificate.GenesisCheckpoint(archive.Genesis).Advance(archive.ID, served)
	require.NoError(t, errors.Join(err, l.AddCertificate(first.Certificate), l.AddCertificate(third.Certificate)))
	forged := third.Header
	forged.VoterSetHash = first.Checkpoint().HashVoters()
	if err := l.AddCertificate(certificatetest.Certify(archive, first.Checkpoint().VoterKeys, forged)); !errors.Is(err, certificate.ErrInvalid) {
		t.Errorf("certificate of former voters: err=%v, expected ErrInvalid", err)
	}
	if stored, err := l.Certificate(3); err != nil || stored.Header != third.Header {
		t.Errorf("Certificate(3) = %+v, %v, expected %+v", stored.Header, err, third.Header)
	}
}
