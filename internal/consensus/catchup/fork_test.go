package catchup

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// newBranches returns two ledgers that share epoch 1. The first replaces a voter in epoch 4, and
// ends at epoch 5. The former voters have extended the second to forkEpoch.
func newBranches(t *testing.T, founded membershiptest.Archive, forkEpoch uint64) (original, fork *ledgertest.Ledger) {
	original = ledgertest.Open(t, founded)
	publishFiles(original, "shared", 1)
	fork = original.Fork()
	publishFiles(original, "original", 1)
	original.Advance()
	replaceVoter(original, len(original.Current().Voters)-1)
	original.Advance()
	publishFiles(fork, "fork", 1)
	advanceEpochs(fork, int(forkEpoch)-2)
	return original, fork
}

func TestForkOfAnyLengthHaltsAtContactAndKeepsItsLedger(t *testing.T) {
	t.Parallel()
	for _, forkEpoch := range []uint64{2, 3, 4, 5, 20} {
		original, fork := newBranches(t, archive, forkEpoch)
		mesh := newMesh(t)
		peer, forked := joinServer(t, mesh, 1, original, nil), joinServer(t, mesh, 0, fork, nil)
		forked.requireAction(t, peer, certificate.Halt)
		if err := forked.fetchFromPeer(t, peer); err == nil || forked.getEpoch() != forkEpoch {
			t.Errorf("forkEpoch=%d: fetchNewerEpoch = %v at epoch=%d, expected an error", forkEpoch, err, forked.getEpoch())
		}
	}
}

// Only the first server runs, so the others make no comparison of their own.
func TestHaltedServerHaltsTheOtherSideOfItsFork(t *testing.T) {
	t.Parallel()
	original, mesh := ledgertest.Open(t, archive), newMesh(t)
	publishFiles(original, "shared", 1)
	fork := original.Fork()
	publishFiles(original, "original", 1)
	publishFiles(fork, "fork", 1)
	others := []server{joinServer(t, mesh, 1, original, nil), joinServer(t, mesh, 2, original.Fork(), nil), joinServer(t, mesh, 3, original.Fork(), nil)}
	joinServer(t, mesh, 0, fork, nil).start(t).requireAction(t, others[0], certificate.Halt)
	for _, other := range others {
		require.WaitUntil(t, testTimeout, "the other side halts", func() bool { return errors.Is(other.CheckHalted(), ErrHalted) })
	}
}

func TestForkWithNewVotersOutlastsContact(t *testing.T) {
	t.Parallel()
	original, fork := newBranches(t, archive, 2)
	replaceVoter(fork, 2)
	fork.Advance()
	mesh := newMesh(t)
	peer, forked := joinServer(t, mesh, 1, original, nil), joinServer(t, mesh, 0, fork, nil)
	forked.requireAction(t, peer, certificate.Halt)
	peer.requireAction(t, forked, certificate.Halt)
}

// Each side sees only former voters sign the other. A rule that stopped one would let former keys stop the archive.
func TestLimitForksWithDisjointVotersOutlastContactUntilARecovery(t *testing.T) {
	t.Parallel()
	founded := membershiptest.New(1, 3)
	original, fork := newBranches(t, founded, 2)
	claim := membership.NewVoteClaim(founded.ID, founded.ServerKeys[2], "operator-0", 2)
	fork.Advance(changeset.Change{Membership: &claim})
	advanceEpochs(fork, 2)
	mesh := newMesh(t)
	left, right := joinMirror(t, mesh, 0, original), joinServer(t, mesh, 0, fork, nil)
	left.requireAction(t, right, certificate.Report)
	right.requireAction(t, left, certificate.Report)
	original.Recover(certificate.Record{Generation: 1})
	right.requireAction(t, left, certificate.Follow)
}

func TestEmptyLedgerImportsOnlyTheBranchOfItsAnchor(t *testing.T) {
	t.Parallel()
	original, fork := newBranches(t, archive, 7)
	mesh := newMesh(t)
	empty := joinServer(t, mesh, 2, ledgertest.Open(t, archive), nil)
	empty.moveAnchor(t, original)
	for operator, source := range []*ledgertest.Ledger{fork, original} {
		if err := empty.fetchFromPeer(t, joinServer(t, mesh, operator, source, nil)); (err == nil) != (source == original) {
			t.Fatalf("fetchNewerEpoch(isOriginal=%v) = %v", source == original, err)
		}
	}
	forked := joinServer(t, mesh, 3, fork.Fork(), nil) // The import skips the anchor's epoch.
	forked.moveAnchor(t, original)
	if forked.checkAnchor(); !errors.Is(forked.CheckHalted(), ErrHalted) {
		t.Errorf("CheckHalted = %v on the other branch, expected ErrHalted", forked.CheckHalted())
	}
}

func TestPeerThatWithholdsOrAltersTheAncestryHaltsNobody(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*certificate.Chain){
		"absent":     func(chain *certificate.Chain) { chain.Ancestry = nil },
		"other hash": func(chain *certificate.Chain) { chain.Ancestry.HeaderHash[0]++ },
		"other path": func(chain *certificate.Chain) { chain.Ancestry.Path[0][0]++ },
	} {
		source, mesh := ledgertest.Open(t, archive), newMesh(t)
		advanceEpochs(source, 3)
		s := joinServer(t, mesh, 0, source.Fork(), nil)
		advanceEpochs(source, 2*maxReplayedEpochCount)
		chain, err := source.Chain(s.getEpoch())
		require.NoError(t, err)
		alter(&chain)
		peer := joinServer(t, mesh, 1, source, answerSnapshots(snapshotResponse{Chain: chain}))
		if action, err := s.compareWith(t, peer), s.fetchFromPeer(t, peer); action != certificate.Ignore || err == nil {
			t.Errorf("%s: action=%q fetchNewerEpoch = %v, expected ignore and an error", name, action, err)
		}
	}
}

// requireHaltAfterImport checks that a server at fork refuses source, which has the same voters, and halts.
func requireHaltAfterImport(t *testing.T, source, fork *ledgertest.Ledger, isBehindAnchor bool) {
	t.Helper()
	mesh, expected := newMesh(t), fork.Current()
	peer, forked := joinServer(t, mesh, 1, source.Fork(), nil), joinServer(t, mesh, 0, fork, nil) // The peer has only its last certificate.
	if isBehindAnchor {
		forked.moveAnchor(t, source)
	}
	if err := forked.importFromPeer(t.Context(), peer); err == nil || fork.Current() != expected {
		t.Fatalf("importSnapshot = %v at epoch=%d, expected an error at epoch=%d", err, forked.getEpoch(), expected.Header.Epoch)
	}
	forked.requireAction(t, peer, certificate.Halt)
}

func TestImportOverAnotherHistoryHalts(t *testing.T) {
	t.Parallel()
	save := func(l *ledgertest.Ledger) { publishFiles(l, "saved", 1) }
	saveOther := func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"saved/00000": []byte("other")}) }
	retire := func(l *ledgertest.Ledger) { l.Retire("test", "shared/00007") }
	advance := func(l *ledgertest.Ledger) { l.Advance() }
	for name, edits := range map[string]struct{ local, peer func(*ledgertest.Ledger) }{
		"local save": {save, advance}, "peer's save": {advance, save}, "other bytes": {save, saveOther},
		"local retirement": {retire, advance}, "peer's retirement": {advance, retire},
	} {
		for _, founded := range []membershiptest.Archive{archive, membershiptest.NewFormat2(4, 8)} {
			for _, isBehindAnchor := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/format=%d/isBehindAnchor=%t", name, founded.Genesis.Members.Format, isBehindAnchor), func(t *testing.T) {
					source := ledgertest.Open(t, founded)
					publishFiles(source, "shared", 300)
					fork := source.Fork()
					edits.local(fork)
					edits.peer(source)
					source.RetireVersion("later", "shared/00008", 1)
					source.Advance() // The header after the fork's last one would show the fork by its parent.
					requireHaltAfterImport(t, source, fork, isBehindAnchor)
				})
			}
		}
	}
}

var addressChange = membership.Change{Kind: membership.SetAddress, Address: "https://example.org"}

func TestImportOverALostChangeOfMembersHalts(t *testing.T) {
	t.Parallel()
	members, newKey := archive.Genesis.Members, membershiptest.DeriveKey("new").Public()
	operator := members.Operators[3]
	for _, lost := range []membership.Change{
		addressChange,
		{Kind: membership.AddPublisher, Keys: []signing.PublicKey{newKey}},
		{Kind: membership.RevokePublisher, Keys: []signing.PublicKey{members.Publishers[0].Key}},
		{Kind: membership.EditServers, Operator: operator.Name, Keys: operator.VoterCandidates[1:]},
		{Kind: membership.EditServers, Operator: operator.Name, Servers: []membership.NewServer{{Key: newKey, Name: "new"}}},
	} {
		for _, founded := range []membershiptest.Archive{archive, membershiptest.NewFormat2(4, 8)} {
			source, fork := ledgertest.Open(t, founded), ledgertest.Open(t, founded)
			changeMembers(fork, lost)
			advanceEpochs(source, 3)
			changeMembers(source, membership.Change{Kind: membership.AddPublisher, Keys: []signing.PublicKey{membershiptest.DeriveKey("other").Public()}})
			requireHaltAfterImport(t, source, fork, false)
		}
	}
}

func TestImportHidesALostChangeOfMembers(t *testing.T) {
	t.Parallel()
	source, fork := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	changeMembers(fork, addressChange)
	fork.Advance()
	advanceEpochs(source, 3)
	for _, region := range []string{"eu", "us"} { // These advance the admin revision past that of the lost change.
		changeMembers(source, membership.Change{Kind: membership.SetRegions, Regions: []string{region}})
	}
	requireHaltAfterImport(t, source, fork, false)
}

func TestReadsConsultNoEpochOfAnotherHistory(t *testing.T) {
	for _, gap := range []int{1, 2 * maxReplayedEpochCount} {
		synctest.Test(t, func(t *testing.T) {
			current, longer, mesh := ledgertest.Open(t, archive), ledgertest.Open(t, archive), newMesh(t)
			publishFiles(current, "current", 1)
			advanceEpochs(longer, int(current.Current().Header.Epoch)+gap)
			mesh.SetDelay(slowFetchDelay)
			voter := joinServer(t, mesh, 0, current, nil)
			if err := voter.fetchFromPeer(t, joinServer(t, mesh, 1, longer, nil)); err == nil || voter.NewerEpoch() != nil {
				t.Errorf("gap=%d: fetchNewerEpoch = %v with hasNewerEpoch=%t, expected an error and false", gap, err, voter.NewerEpoch() != nil)
			}
		})
	}
}
