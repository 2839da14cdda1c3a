package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var format1Archive = membershiptest.NewCustom(4, 4, archive.Genesis.Policy, func(founding *membership.Founding) { founding.Format = 1 })

func upgradeFormat(l *ledgertest.Ledger) {
	change := membership.Change{Kind: membership.UpgradeFormat, Format: 2, LastValidEpoch: changesettest.NeverExpires}
	signed := membership.SignedChange{Change: change}.Endorse(l.Archive.ID, l.Archive.AdminKey)
	l.Advance(changeset.Change{Membership: &signed})
}

func listEntries(t *testing.T, l *ledgertest.Ledger) (entries []manifest.Entry) {
	require.NoError(t, l.Tree().Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
		entries = append(entries, entry)
		return true
	}))
	return entries
}

// applyRandomVersionChanges changes a few versions of 6 paths, which share 8 contents, in every way that the format allows.
func applyRandomVersionChanges(t *testing.T, l *ledgertest.Ledger, random *rand.Rand) {
	entries := listEntries(t, l)
	changes := []changeset.Change{changesettest.Sign(l.Archive, changesettest.Put(l.Tree(), fmt.Sprint(random.IntN(6)), make([]byte, random.IntN(8))))}
	for range min(len(entries), 20) {
		entry := entries[random.IntN(len(entries))]
		operations := []changeset.Operation{changesettest.Delete(l.Tree(), entry.Path), changesettest.Restore(entry), changesettest.RetireVersion(entry, "test")}
		if !entry.IsLive() || random.IntN(8) == 0 {
			changes = append(changes, changesettest.Sign(l.Archive, operations[min(2, random.IntN(8))]))
		}
	}
	if len(entries) > 0 && random.IntN(4) == 0 {
		entry := entries[random.IntN(len(entries))]
		changes = append(changes, l.NewPurge(entry.Path, entry.AddedEpoch))
	}
	proposal, err := l.BuildProposal(changes, time.Now())
	require.NoError(t, err)
	l.Advance(proposal.Set...)
}

func TestIndexOfOldVersionsIsTheSameAfterCommitsImportsAndRebuilds(t *testing.T) {
	var restoredCount, purgedCount int
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, follower := ledgertest.Open(t, format1Archive), ledgertest.Open(t, format1Archive)
		importer, rebuilder := ledgertest.Open(t, format1Archive), ledgertest.Open(t, format1Archive)
		source.Followers = []*ledger.Ledger{follower.Ledger}
		rebuilder.SetMaxIncrementalEntryCount(0)
		for step := range 50 {
			if step == 20 {
				upgradeFormat(source)
			}
			applyRandomVersionChanges(t, source, random)
			for _, l := range []*ledgertest.Ledger{follower, importer, rebuilder} {
				if random.IntN(5) == 0 {
					require.NoError(t, importFrom(t.Context(), l.Ledger, source.Ledger, fetchFrom(source.Ledger)))
				}
				require.NoError(t, verifyIndex(t, l.Ledger))
				verifyAliasCount(t, l)
			}
		}
		for _, entry := range listEntries(t, source) {
			restoredCount += int(min(1, entry.RestoredEpoch))
			purgedCount += int(min(1, entry.PurgedEpoch))
		}
	}
	if restoredCount == 0 || purgedCount == 0 {
		t.Errorf("restoredCount=%d purgedCount=%d, expected that the changes cover both", restoredCount, purgedCount)
	}
}

func verifyAliasCount(t *testing.T, l *ledgertest.Ledger) {
	readable, ids := slices.DeleteFunc(listEntries(t, l), manifest.Entry.IsRetired), map[content.ID]bool{}
	for _, entry := range readable {
		ids[entry.Object.ID] = true
	}
	if actual, expected := l.CountKeys(t, ledger.AliasPrefix), len(readable)-len(ids); actual != expected {
		t.Fatalf("epoch=%d: aliasCount=%d, expected %d", l.Current().Header.Epoch, actual, expected)
	}
}

func TestOnlyAFormat1ReplacementIsRestoredAndNoReplayUndoesARetirement(t *testing.T) {
	l := ledgertest.Open(t, format1Archive)
	requireRejection := func(change changeset.Change, expected changeset.Code) {
		t.Helper()
		if rejection, ok := errors.AsType[*changeset.Rejection](l.CheckChange(change)); !ok || rejection.Code != expected {
			t.Errorf("rejection=%v, expected code=%s", rejection, expected)
		}
	}
	sign := func(operation changeset.Operation) changeset.Change { return changesettest.Sign(l.Archive, operation) }
	l.Publish(map[string][]byte{"replaced": {1}, "retired": {2}})
	l.Publish(map[string][]byte{"replaced": {3}})
	l.Retire("replaced by a newer version", "retired")
	entries := listEntries(t, l)
	replaced, retired := entries[0], entries[2]
	requireRejection(sign(changesettest.Restore(replaced)), changeset.CodeInvalid)
	requireRejection(sign(changesettest.RetireVersion(replaced, "test")), changeset.CodeInvalid)
	requireRejection(sign(changesettest.Delete(l.Tree(), "replaced")), changeset.CodeInvalid)
	requireRejection(l.NewPurge("retired", 1), changeset.CodeInvalid)

	upgradeFormat(l)
	requireRejection(sign(changesettest.Restore(retired)), changeset.CodeStale)
	withoutReceipts := sign(changesettest.Restore(replaced))
	withoutReceipts.Files.Receipts = nil
	requireRejection(withoutReceipts, changeset.CodeReceipts)
	l.Apply(changesettest.Restore(replaced))
	requireRejection(l.NewPurge("replaced", 1), changeset.CodeInvalid)
	l.RetireVersion("personal data", "replaced", 1)
	requireRejection(sign(changesettest.Restore(replaced)), changeset.CodeStale)
	requireRejection(sign(changesettest.RetireVersion(replaced, "other reason")), changeset.CodeApplied)
	children, err := l.Tree().List("", "", 2, 10)
	if err != nil || len(children) != 2 || children[0].Entry.AddedEpoch != 2 {
		t.Errorf("List(epoch=2) = %+v, %v; expected the second version and the retired file", children, err)
	}
}
