package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestImportOverAnotherHistoryReportsAnObsoleteLedger(t *testing.T) {
	t.Parallel()
	save := func(l *ledgertest.Ledger) { publishFiles(l, "saved", 1) }
	saveOther := func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"saved/00000": []byte("other")}) }
	retire := func(l *ledgertest.Ledger) { l.Retire("test", "shared/00007") }
	advance := func(l *ledgertest.Ledger) { l.Advance() }
	for name, edits := range map[string]struct{ local, peer func(*ledgertest.Ledger) }{
		"local save": {save, advance}, "peer's save": {advance, save}, "other bytes": {save, saveOther},
		"local retirement": {retire, advance}, "peer's retirement": {advance, retire},
	} {
		for _, isBehindAnchor := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isBehindAnchor=%t", name, isBehindAnchor), func(t *testing.T) {
				source, fork := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
				source.Followers = []*ledger.Ledger{fork.Ledger}
				publishFiles(source, "shared", 300)
				source.Followers = nil
				edits.local(fork)
				edits.peer(source)
				source.RetireVersion("later", "shared/00008", 1)
				source.Advance() // The header after the fork's last one would show the fork by its parent.
				mesh, expected := newMesh(t), fork.Current()
				peer, forked := joinServer(t, mesh, 1, source, nil), joinServer(t, mesh, 0, fork, nil)
				if isBehindAnchor {
					forked.anchor.save(t.Context(), source.Current().Checkpoint(), nil)
				}
				err := forked.importSnapshot(t.Context(), expected, peer.self)
				if !errors.Is(err, ErrObsoleteLedger) || fork.Current() != expected || len(forked.obsolete) != 1 {
					t.Fatalf("importSnapshot = %v at epoch=%d, expected ErrObsoleteLedger at epoch=%d", err, forked.getEpoch(), expected.Header.Epoch)
				}
				if actual := (<-forked.obsolete).proven.Header; actual != source.Current().Header {
					t.Errorf("the proven checkpoint has epoch=%d, expected the peer's header", actual.Epoch)
				}
			})
		}
	}
}

// changeMembers certifies an epoch with change, at the current revision and with every signature that it may need.
func changeMembers(l *ledgertest.Ledger, change membership.Change) {
	change, _ = l.Current().Members.DraftChange(change, l.Current().Header.Epoch)
	change.LastValidEpoch = 100
	signed := membership.SignedChange{Change: change}.Endorse(archive.ID, archive.AdminKey)
	if change.Operator != "" {
		signed = signed.Endorse(archive.ID, archive.OperatorKeys[3])
	}
	l.Advance(changeset.Change{Membership: &signed})
}

var addressChange = membership.Change{Kind: membership.SetAddress, Address: "https://example.org"}

// importOverLostChange returns the result of an import by a server with lost, from a history with later instead.
// Operator 1 supplies the import, and only certificateOperator has the certificate of the server's epoch.
// No voter answers descentMethod, as in an earlier release.
func importOverLostChange(t *testing.T, certificateOperator int, lost membership.Change, later ...membership.Change) error {
	mesh, source, fork := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	changeMembers(fork, lost)
	for range 3 {
		source.Advance()
	}
	for _, change := range later {
		changeMembers(source, change)
	}
	for operator := 1; operator < 4; operator++ {
		joinServer(t, mesh, operator, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == descentMethod || (method == certificateMethod && operator != certificateOperator) {
				return nil, ledger.ErrNotStored
			}
			return response, nil
		})
	}
	return joinServer(t, mesh, 0, fork, nil).importSnapshot(t.Context(), fork.Current(), archive.Genesis.Members.Operators[1].Voter)
}

func TestImportOverALostChangeOfMembersNeedsNoCertificateOfItsEpoch(t *testing.T) {
	t.Parallel()
	members, newKey := archive.Genesis.Members, membershiptest.DeriveKey("new").Public()
	operator := members.Operators[3]
	unrelated := membership.Change{Kind: membership.AddPublisher, Keys: []signing.PublicKey{membershiptest.DeriveKey("other").Public()}}
	for _, lost := range []membership.Change{
		addressChange,
		{Kind: membership.AddPublisher, Keys: []signing.PublicKey{newKey}},
		{Kind: membership.RevokePublisher, Keys: []signing.PublicKey{members.Publishers[0].Key}},
		{Kind: membership.EditServers, Operator: operator.Name, Keys: operator.VoterCandidates[1:]},
		{Kind: membership.EditServers, Operator: operator.Name, Servers: []membership.NewServer{{Key: newKey, Name: "new"}}},
	} {
		for _, later := range [][]membership.Change{nil, {unrelated}} {
			if err := importOverLostChange(t, membership.UnknownOperator, lost, later...); !errors.Is(err, ErrObsoleteLedger) {
				t.Errorf("kind=%s laterCount=%d: importSnapshot = %v, expected ErrObsoleteLedger", lost.Kind, len(later), err)
			}
		}
	}
}

// regionChanges advance the admin revision past that of addressChange.
var regionChanges = []membership.Change{{Kind: membership.SetRegions, Regions: []string{"eu"}}, {Kind: membership.SetRegions, Regions: []string{"us"}}}

func TestImportOverALostChangeOfMembersReportsAnObsoleteLedger(t *testing.T) {
	t.Parallel()
	for certificateOperator, later := range map[int][]membership.Change{1: regionChanges, 2: regionChanges, membership.UnknownOperator: regionChanges[:1]} {
		if err := importOverLostChange(t, certificateOperator, addressChange, later...); !errors.Is(err, ErrObsoleteLedger) {
			t.Errorf("certificateOperator=%d: importSnapshot = %v, expected ErrObsoleteLedger", certificateOperator, err)
		}
	}
}

// importWithoutCertificate returns the result of an import over addressChange, whose certificate no peer has.
// Of the 3 other voters, recordingCount have committed each epoch, and the rest have imported the last.
func importWithoutCertificate(t *testing.T, isLost bool, recordingCount int) error {
	mesh, source, local := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	if !isLost {
		local.Followers = []*ledger.Ledger{source.Ledger}
	}
	changeMembers(local, addressChange)
	local.Advance()
	for range 3 {
		source.Advance()
	}
	for _, change := range regionChanges {
		changeMembers(source, change)
	}
	imported := ledgertest.Open(t, archive)
	chain, err := source.Chain(0)
	if err := errors.Join(err, imported.Import(t.Context(), chain, source.Current().Members, nil, source.Current().History.ListHeaderHashes)); err != nil {
		t.Fatal(err)
	}
	for operator := 1; operator < 4; operator++ {
		store := imported
		if operator <= recordingCount {
			store = source
		}
		joinServer(t, mesh, operator, store, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == certificateMethod {
				return nil, ledger.ErrNotStored
			}
			return response, nil
		})
	}
	return joinServer(t, mesh, 0, local, nil).importSnapshot(t.Context(), local.Current(), archive.Genesis.Members.Operators[1].Voter)
}

func TestVotersShowALostChangeOfMembersWithoutItsCertificate(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		for recordingCount := 1; recordingCount < 4; recordingCount++ {
			synctest.Test(t, func(t *testing.T) {
				var expected error
				if isLost && recordingCount > 1 { // One of 4 voters may lie.
					expected = ErrObsoleteLedger
				}
				if err := importWithoutCertificate(t, isLost, recordingCount); !errors.Is(err, expected) {
					t.Errorf("isLost=%t recordingCount=%d: importSnapshot = %v, expected %v", isLost, recordingCount, err, expected)
				}
			})
		}
	}
}

func TestVoterOnAnotherHistoryThanTheImportDeniesNoDescent(t *testing.T) {
	t.Parallel()
	source, fork := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	base := source.Advance().Header
	changeMembers(source, regionChanges[0])
	changeMembers(fork, addressChange)
	if _, err := joinServer(t, newMesh(t), 0, fork, nil).answerDescent(descentRequest{base, source.Current().Header}); !errors.Is(err, ledger.ErrNotStored) {
		t.Errorf("answerDescent = %v, expected ErrNotStored", err)
	}
}

func TestKnownIssueImportHidesALostChangeOfMembers(t *testing.T) {
	t.Parallel()
	err := importWithoutCertificate(t, true, 0)
	knownissue.ExpectFailure(t, errors.Is(err, ErrObsoleteLedger), "importSnapshot = %v", err)
}

func TestSoleVoterWithoutAnAnchorKeepsALedgerPastALostCheckpoint(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		founded, path := membershiptest.New(1, 1), filepath.Join(t.TempDir(), "anchor.json")
		restored := ledgertest.Open(t, founded)
		file := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: ledgertest.Open(t, founded).Advance().Checkpoint()}
		publishFiles(restored, "saved", 1)
		state := restored.Advance()
		if isDamaged {
			if err := os.WriteFile(path, []byte("{"), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		s, err := joinServer(t, newMesh(t), 0, restored, nil), error(nil)
		if s.anchor, err = OpenAnchorStore(path, file, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		_, err = s.anchor.AcceptRestoredLedger(state, s.self)
		if err := errors.Join(err, s.checkAnchor()); err != nil {
			t.Errorf("isDamaged=%t: err=%v, expected the ledger to be kept", isDamaged, err)
		}
	}
}

// Release 420af68 ignores an anchor with lost_header_hash, and deletes a ledger that contradicts the archive file.
func TestAnchorOmitsTheLostHeaderOnceItHasThatEpoch(t *testing.T) {
	t.Parallel()
	founded, path := membershiptest.New(1, 1), filepath.Join(t.TempDir(), "anchor.json")
	lost, restored := ledgertest.Open(t, founded), ledgertest.Open(t, founded)
	lost.Advance()
	lost.Advance()
	file := trustfile.File{Genesis: founded.Genesis, ArchiveID: founded.ID, Checkpoint: lost.Advance().Checkpoint()}
	store, err := OpenAnchorStore(path, file, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	publishFiles(restored, "saved", 1)
	if isAccepted, err := store.AcceptRestoredLedger(restored.Current(), restored.Current().Voters[0]); !isAccepted {
		t.Fatalf("AcceptRestoredLedger = false, %v", err)
	}
	for _, expected := range []bool{true, false} {
		checkpoint := restored.Advance().Checkpoint()
		store.save(t.Context(), checkpoint, nil)
		data, err := os.ReadFile(path)
		if actual := strings.Contains(string(data), "lost_header_hash"); err != nil || actual != expected {
			t.Errorf("epoch=%d: hasLostHeader=%t err=%v, expected %t", checkpoint.Header.Epoch, actual, err, expected)
		}
		if reopened, err := OpenAnchorStore(path, file, store.logger); err != nil || reopened.getCheckpoint().Header != checkpoint.Header {
			t.Errorf("epoch=%d: the reopened anchor has another header, or err=%v", checkpoint.Header.Epoch, err)
		}
	}
}
