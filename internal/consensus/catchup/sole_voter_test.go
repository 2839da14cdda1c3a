package catchup

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
)

// emptiedVoter is a sole voter without a ledger or an anchor. Every other server serves epoch 1, except
// absentKey, which is offline and whose ledger is newest.
type emptiedVoter struct {
	*Service
	t               *testing.T
	mesh            *transporttest.Mesh
	fetched, newest *ledgertest.Ledger
	absentKey       signing.PublicKey
	anchorPath      string
	dataDirectory   string
	stopService     func()
}

func startEmptiedVoter(t *testing.T) *emptiedVoter {
	return startEmptiedVoterWithAnchor(t, "anchor.json")
}

func startEmptiedVoterWithAnchor(t *testing.T, anchorName string) *emptiedVoter {
	founded := membershiptest.New(1, 3)
	stale, operator := ledgertest.Open(t, founded), founded.Genesis.Members.Operators[0]
	v := &emptiedVoter{
		t: t, mesh: newMesh(t), fetched: ledgertest.Open(t, founded), newest: ledgertest.Open(t, founded),
		absentKey: operator.VoterCandidates[1], anchorPath: filepath.Join(t.TempDir(), anchorName), dataDirectory: t.TempDir(), stopService: func() {},
	}
	stale.Followers = append(stale.Followers, v.newest.Ledger)
	stale.Advance()
	for _, server := range founded.Genesis.Members.Servers {
		if server.Key != operator.Voter && server.Key != v.absentKey {
			v.serveLedger(server.Key, stale, nil)
		}
	}
	v.restartService()
	return v
}

func (v *emptiedVoter) serveLedger(key signing.PublicKey, l *ledgertest.Ledger, anchor *AnchorStore) *Service {
	service, err := New(Config{Self: key, Ledger: l.Ledger, Network: v.mesh.Join(key), Anchor: anchor, Downtime: time.Hour, DataDirectory: v.dataDirectory})
	if err != nil {
		v.t.Fatal(err)
	}
	return service
}

func (v *emptiedVoter) restartService() {
	v.stopService()
	genesis := v.fetched.Archive.Genesis
	file := trustfile.File{Genesis: genesis, ArchiveID: v.fetched.Archive.ID, Checkpoint: certificate.GenesisCheckpoint(genesis)}
	anchor, err := OpenAnchorStore(v.anchorPath, file, slog.New(slog.DiscardHandler))
	if err != nil {
		v.t.Fatal(err)
	}
	service := v.serveLedger(genesis.Members.Operators[0].Voter, v.fetched, anchor)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(v.t.Context())
	running.Go(func() { _ = service.Run(ctx) })
	v.Service, v.stopService = service, func() { cancel(); running.Wait() }
	v.t.Cleanup(v.stopService)
}

func (v *emptiedVoter) checkStateAfter(delay time.Duration, isReadyExpected bool, expectedEpoch uint64) {
	v.t.Helper()
	time.Sleep(delay)
	if v.isReady() != isReadyExpected || v.getEpoch() != expectedEpoch {
		v.t.Fatalf("isReady=%t at epoch=%d, expected %t at %d", v.isReady(), v.getEpoch(), isReadyExpected, expectedEpoch)
	}
}

// checkAuthority compares with isExpected whether the sole voter may certify, and whether it confirms its epoch.
func (v *emptiedVoter) checkAuthority(isExpected bool) {
	v.t.Helper()
	_, isConfirmed, err := v.ConfirmEpoch(v.t.Context())
	if voteErr := v.CheckSoleVote(); err != nil || isConfirmed != isExpected || (voteErr == nil) != isExpected {
		v.t.Fatalf("isConfirmed=%t err=%v CheckSoleVote=%v, isExpected=%t", isConfirmed, err, voteErr, isExpected)
	}
}

func TestEmptiedSoleVoterWaitsForEveryServerAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoter(t)
		v.newest.Advance()
		v.checkStateAfter(5*time.Minute, false, 1)
		v.restartService()
		v.checkStateAfter(5*time.Minute, false, 1)
		if actual := v.ListAwaitedServers(); !slices.Equal(actual, []signing.PublicKey{v.absentKey}) {
			t.Errorf("ListAwaitedServers = %v, expected %v", actual, v.absentKey)
		}
		v.serveLedger(v.absentKey, v.newest, nil)
		v.checkStateAfter(10*time.Second, true, 2)
		<-v.ReadyToVote()
		if awaited := v.ListAwaitedServers(); len(awaited) > 0 {
			t.Errorf("ListAwaitedServers = %v, expected none", awaited)
		}
		// An unknown server may hold a later epoch, so the marker remains until the operator deletes it.
		v.checkStateAfter(time.Minute, true, 2)
		v.checkAuthority(false)
		if err := os.Remove(v.anchor.GetEmptiedMarkerPath()); err != nil {
			t.Fatal(err)
		}
		v.restartService()
		v.checkStateAfter(time.Minute, true, 2)
		<-v.ReadyToVote()
		v.checkAuthority(true)
	})
}

func TestEmptiedSoleVoterWaitsForTheWholeRestoreDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoter(t)
		v.serveLedger(v.absentKey, v.newest, nil)
		v.checkStateAfter(29*time.Second, false, 1)
		v.checkStateAfter(5*time.Second, true, 1)
	})
}

func TestEmptiedFormerVoterWaitsOnlyForTheChangeOfVoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoter(t)
		founded := v.newest.Archive
		claim := membership.NewVoteClaim(founded.ID, founded.FindServerKey(v.absentKey), founded.Genesis.Members.Operators[0].Name, 1)
		v.newest.Advance(changeset.Change{Membership: &claim})
		v.checkStateAfter(10*time.Second, false, 1)
		successor, markerPath := v.serveLedger(v.absentKey, v.newest, nil), v.anchor.GetEmptiedMarkerPath()
		v.checkStateAfter(10*time.Second, true, 2)
		// A later epoch may have returned the vote.
		if !v.anchor.IsEmptied() {
			t.Error("IsEmptied = false before the other voter has confirmed the ledger")
		}
		close(successor.ready)
		time.Sleep(2 * time.Minute)
		if _, err := os.Stat(markerPath); err == nil || v.anchor.IsEmptied() {
			t.Errorf("Stat of the marker = %v and IsEmptied = %t after a confirmation", err, v.anchor.IsEmptied())
		}
	})
}

func TestDeletedMarkerEndsTheWaitForALostServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoter(t)
		v.checkStateAfter(time.Minute, false, 1)
		if err := os.Remove(v.anchor.GetEmptiedMarkerPath()); err != nil {
			t.Fatal(err)
		}
		v.restartService()
		v.checkStateAfter(time.Minute, true, 1)
		<-v.ReadyToVote()
		v.checkAuthority(true)
	})
}

func TestEmptiedSoleVoterWithAnUnwritableAnchorStaysEmptiedAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoterWithAnchor(t, "absent/anchor/key.json")
		v.serveLedger(v.absentKey, v.newest, nil)
		v.checkStateAfter(time.Minute, true, 1)
		v.restartService()
		v.checkStateAfter(time.Minute, true, 1)
		v.checkAuthority(false)
	})
}

func TestEmptiedSoleVoterAwaitsAServerWithAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoter(t)
		v.checkStateAfter(time.Minute, false, 1)
		other := ledgertest.Open(t, v.newest.Archive)
		publishFiles(other, "saved", 1)
		v.serveLedger(v.absentKey, other, nil)
		v.checkStateAfter(time.Minute, false, 1)
	})
}

func TestEmptiedSoleVoterLosesNoEpochOfAnUnknownServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := startEmptiedVoter(t)
		founded, operatorKey, serverKey := v.newest.Archive, membershiptest.DeriveKey("new operator"), membershiptest.DeriveKey("new server")
		admission := membership.Admission{
			Key: operatorKey.Public(), Name: "new", Prefix: "192.0.2.0/24", CapacityBytes: 1, ServerQuota: 1, NonVoting: true,
			Servers: []membership.NewServer{{Key: serverKey.Public(), Name: "new"}},
		}
		change := membership.Change{Kind: membership.AdmitOperator, Admission: &admission, LastValidEpoch: 10}
		signed := membership.SignedChange{Change: change}.Endorse(founded.ID, founded.AdminKey, founded.OperatorKeys[0], operatorKey)
		v.newest.Advance(changeset.Change{Membership: &signed})
		v.serveLedger(v.absentKey, v.fetched, nil) // Only the new server, which is offline, has epoch 2.
		v.checkStateAfter(10*time.Minute, true, 1)
		v.checkAuthority(false)
		v.ComparePeer(t.Context(), v.serveLedger(serverKey.Public(), v.newest, nil).self)
		v.checkStateAfter(time.Minute, true, 2)
	})
}
