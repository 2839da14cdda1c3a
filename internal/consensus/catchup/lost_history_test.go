package catchup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/lease"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
)

// createHistories returns two ledgers that differ in the files of epoch 1. lost ends at epoch 2, and restored at restoredEpoch.
func createHistories(t *testing.T, restoredEpoch uint64) (lost, restored *ledgertest.Ledger) {
	lost, restored = ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	publishFiles(lost, "lost", 1)
	lost.Advance()
	publishFiles(restored, "saved", 1)
	for restored.Current().Header.Epoch < restoredEpoch {
		restored.Advance()
	}
	return lost, restored
}

// joinMirror is joinServer for a server of operator that does not vote.
func joinMirror(t *testing.T, mesh *transporttest.Mesh, operator int, l *ledgertest.Ledger) server {
	t.Helper()
	key := l.Archive.Genesis.Members.Operators[operator].VoterCandidates[1]
	node := mesh.Join(key)
	service, err := New(Config{Self: key, Ledger: l.Ledger, Network: node})
	if err != nil {
		t.Fatal(err)
	}
	return server{service, l, node}
}

// fetchFromPeer runs one attempt of s with the true epoch of peer.
func (s server) fetchFromPeer(t *testing.T, peer server) error {
	_, err := s.fetchNewerEpoch(t.Context(), s.ledger.Current(), hint{peer: peer.self, epoch: peer.getEpoch()})
	return err
}

func TestMirrorLeavesALostHistoryOnceAVoterIsAhead(t *testing.T) {
	t.Parallel()
	for _, restoredEpoch := range []uint64{3, 2 + maxReplayedEpochCount} {
		mesh := newMesh(t)
		lost, restored := createHistories(t, restoredEpoch)
		mirror := joinMirror(t, mesh, 0, lost)
		if err := mirror.fetchFromPeer(t, joinServer(t, mesh, 1, restored, nil)); !errors.Is(err, ErrObsoleteLedger) || len(mirror.obsolete) != 1 {
			t.Errorf("restoredEpoch=%d: fetchNewerEpoch = %v, expected ErrObsoleteLedger", restoredEpoch, err)
		}
	}
}

func TestLedgerIsKeptWithoutAVotersProofOfAnotherHistory(t *testing.T) {
	t.Parallel()
	forgeParent := func(_ context.Context, method string, data []byte) ([]byte, error) {
		if method != epochMethod {
			return data, nil
		}
		response, err := signing.Decode[epochResponse[changeset.Set]](data)
		response.Certificate.Header.ParentHash[0]++
		return signing.Encode(response), err
	}
	for name, joinPeer := range map[string]func(*transporttest.Mesh, *ledgertest.Ledger) server{
		"the peer does not vote": func(mesh *transporttest.Mesh, l *ledgertest.Ledger) server { return joinMirror(t, mesh, 1, l) },
		"the certificate is invalid": func(mesh *transporttest.Mesh, l *ledgertest.Ledger) server {
			return joinServer(t, mesh, 1, l, forgeParent)
		},
	} {
		mesh := newMesh(t)
		local, other := createHistories(t, 3)
		mirror, expected := joinMirror(t, mesh, 0, local), local.Current()
		if err := mirror.fetchFromPeer(t, joinPeer(mesh, other)); err == nil || len(mirror.obsolete) != 0 || local.Current() != expected {
			t.Errorf("%s: fetchNewerEpoch = %v, expected a failure that keeps the ledger", name, err)
		}
	}
}

func TestVoterLeavesALostHistoryOnlyForAQuorumThatIsAhead(t *testing.T) {
	t.Parallel()
	for restoredCount := 1; restoredCount <= 3; restoredCount++ {
		mesh := newMesh(t)
		lost, restored := createHistories(t, 3)
		var peer server
		for operator := 1; operator <= 3; operator++ {
			if operator <= restoredCount {
				peer = joinServer(t, mesh, operator, restored, nil)
			} else {
				joinServer(t, mesh, operator, lost, nil)
			}
			joinMirror(t, mesh, operator, restored)
		}
		voter, expected := joinServer(t, mesh, 0, lost, nil), restoredCount == 3
		if err := voter.fetchFromPeer(t, peer); err == nil || errors.Is(err, ErrObsoleteLedger) != expected || (len(voter.obsolete) == 1) != expected {
			t.Errorf("restoredCount=%d: fetchNewerEpoch = %v, expected isObsolete=%t", restoredCount, err, expected)
		}
	}
}

func TestMirrorDoesNotFollowOneVoterToALongerLostHistory(t *testing.T) {
	t.Parallel()
	mesh := newMesh(t)
	current, longer := createHistories(t, 3)
	joinServer(t, mesh, 1, current, nil)
	joinServer(t, mesh, 2, current, nil)
	mirror := joinMirror(t, mesh, 1, current)
	if err := mirror.fetchFromPeer(t, joinServer(t, mesh, 0, longer, nil)); err == nil || len(mirror.obsolete) != 0 {
		t.Errorf("fetchNewerEpoch = %v, expected a failure that keeps the ledger", err)
	}
}

func TestVotersOnAnotherHistoryConfirmNoMiss(t *testing.T) {
	t.Parallel()
	for _, restoredEpoch := range []uint64{1, 2} {
		for _, isSameHistory := range []bool{false, true} {
			t.Run(fmt.Sprintf("restoredEpoch=%d/isSameHistory=%t", restoredEpoch, isSameHistory), func(t *testing.T) {
				t.Parallel()
				mesh := newMesh(t)
				local, restored := createHistories(t, restoredEpoch)
				if isSameHistory {
					local, restored = ledgertest.Open(t, archive), ledgertest.Open(t, archive)
					local.Followers = []*ledger.Ledger{restored.Ledger}
					for range restoredEpoch {
						local.Advance()
					}
					local.Followers = nil
					for local.Current().Header.Epoch < 2 {
						local.Advance()
					}
				}
				for operator := range archive.Genesis.Members.Operators {
					close(joinServer(t, mesh, operator, restored, nil).ready)
				}
				mirror := joinMirror(t, mesh, 0, local).startWithoutInitialPoll(t)
				for range 2 * missBurstCount {
					if _, isConfirmed, err := mirror.ConfirmEpoch(t.Context()); err != nil || isConfirmed != isSameHistory {
						t.Fatalf("ConfirmEpoch: isConfirmed=%t err=%v, expected %t", isConfirmed, err, isSameHistory)
					}
				}
				if !isSameHistory && (mirror.leases.lastMissAt.Load() != nil || mirror.IsUnchangedSince(t.Context(), lease.ComputePathKey("saved/00000"), 2)) {
					t.Error("unconfirmed misses started leases")
				}
				if len(mirror.obsolete) != 0 {
					t.Error("a status answer made the ledger obsolete")
				}
			})
		}
	}
}

func TestMirrorThatSkippedEpochsConfirmsNoLostHistory(t *testing.T) {
	for _, isSameHistory := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, behind, imported := ledgertest.Open(t, archive), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			if isSameHistory {
				source.Followers = []*ledger.Ledger{behind.Ledger}
			}
			publishFiles(source, "first", 1)
			source.Followers = nil
			time.Sleep(time.Minute)
			source.Advance()
			if err := imported.ImportLedger(t.Context(), source.Ledger); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute)
			if !isSameHistory {
				publishFiles(behind, "saved", 1)
			}
			mesh := newMesh(t)
			for operator := range archive.Genesis.Members.Operators {
				close(joinRecoveredVoter(t, mesh, operator, behind).ready)
			}
			mirror, state := joinMirror(t, mesh, 0, imported), imported.Current()
			answers := mirror.pollForStart(t.Context(), state.Voters)
			isConfirmed, isObsolete := mirror.isNextEpochRuledOut(state, answers), mirror.detectLostHistory(t.Context(), state, answers)
			if isConfirmed != isSameHistory || isObsolete == isSameHistory {
				t.Errorf("isSameHistory=%t: isConfirmed=%t isObsolete=%t", isSameHistory, isConfirmed, isObsolete)
			}
		})
	}
}
