package catchup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// createRecovery returns a lost history and a shorter one that began after resetAt. It requires a synctest bubble.
func createRecovery(t *testing.T, hasSave bool) (lost, recovered *ledgertest.Ledger, resetAt time.Time) {
	lost, recovered = ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	publishFiles(lost, "lost", 1)
	for range 2 * maxReplayedEpochCount {
		lost.Advance()
	}
	time.Sleep(time.Minute)
	resetAt = time.Now()
	if hasSave {
		publishFiles(recovered, "saved", 1)
	}
	recovered.Advance()
	recovered.Advance()
	return lost, recovered, resetAt
}

func TestReturningServerUndoesNoSaveOfARecovery(t *testing.T) {
	for _, hasSave := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			lost, recovered, resetAt := createRecovery(t, hasSave)
			mesh := newMesh(t)
			sender, voter := joinMirror(t, mesh, 1, lost), joinServer(t, mesh, 0, recovered, nil)
			voter.anchor.recordReset(resetAt)
			if err := voter.fetchFromPeer(t, sender); (len(voter.obsolete) == 0) != hasSave {
				t.Errorf("hasSave=%t: fetchNewerEpoch = %v", hasSave, err)
			}
			if voter.refuteClaim(t.Context(), peerStatus{sender.getStatus(), sender.self}); hasSave && voter.NewerEpoch() != nil {
				t.Error("NewerEpoch is that of the lost history")
			}
		})
	}
}

func TestVoterWithALockedSaveRefusesTheLostHistory(t *testing.T) {
	for _, lostEpochCount := range []int{1, 2 * maxReplayedEpochCount} {
		for _, hasSave := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				lost, proposer, restored := ledgertest.Open(t, archive), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
				lost.Followers = append(lost.Followers, proposer.Ledger, restored.Ledger)
				lost.Advance()
				lost.Followers = nil
				for range lostEpochCount {
					lost.Advance()
				}
				time.Sleep(time.Minute)
				mesh := newMesh(t)
				voter := joinRecoveredVoter(t, mesh, 0, restored)
				if hasSave {
					publishFiles(proposer, "saved", 1)
				} else {
					proposer.Advance()
				}
				restored.RecordLock(proposer.Current().Header)
				if err := voter.fetchFromPeer(t, joinMirror(t, mesh, 1, lost)); (voter.getEpoch() == 1) != hasSave {
					t.Errorf("lostEpochCount=%d hasSave=%t: fetchNewerEpoch = %v at epoch=%d", lostEpochCount, hasSave, err, voter.getEpoch())
				}
			})
		}
	}
}

func TestRevertedVoterChangeUndoesNoSaveOfARecovery(t *testing.T) {
	for _, test := range []struct{ hasReset, hasSave, isObsolete bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			lost, recovered := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
			publishFiles(lost, "lost", 1)
			replaceVoter(lost, 3)
			operator := archive.Genesis.Members.Operators[3]
			claim := membership.NewVoteClaim(archive.ID, archive.FindServerKey(operator.Voter), operator.Name, lost.Current().Header.Epoch)
			lost.Advance(changeset.Change{Membership: &claim})
			time.Sleep(time.Minute)
			if test.hasSave {
				publishFiles(recovered, "saved", 1)
			}
			for recovered.Current().Header.Epoch <= lost.Current().Header.Epoch {
				recovered.Advance()
			}
			mesh := newMesh(t)
			mirror, voter := joinMirror(t, mesh, 1, lost), joinServer(t, mesh, 0, recovered, nil)
			if test.hasReset {
				voter.anchor.recordReset(time.Now())
			}
			voter.ComparePeer(t.Context(), mirror.self)
			if isObsolete := len(voter.obsolete) > 0; isObsolete != test.isObsolete || len(voter.anchor.listConflicts()) > 0 {
				t.Errorf("%+v: isObsolete=%t conflicts=%v", test, isObsolete, voter.anchor.listConflicts())
			}
			if err := mirror.fetchFromPeer(t, voter); !test.isObsolete && !errors.Is(err, ErrObsoleteLedger) {
				t.Errorf("%+v: fetchNewerEpoch = %v on the mirror, expected ErrObsoleteLedger", test, err)
			}
		})
	}
}

func TestServerLeavesALongerHistoryOnlyIfEveryQuorumRefusesIt(t *testing.T) {
	for _, test := range []struct {
		resetCount                   int
		hasSave, isVoter, isObsolete bool
	}{{2, true, false, true}, {2, true, true, true}, {1, true, false, false}, {1, true, true, false}, {3, false, false, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lost, recovered, resetAt := createRecovery(t, test.hasSave)
				mesh := newMesh(t)
				for operator := range 3 {
					voter := joinServer(t, mesh, operator, recovered, nil)
					close(voter.ready)
					if operator < test.resetCount {
						voter.anchor.recordReset(resetAt)
					}
				}
				returning := joinMirror(t, mesh, 3, lost)
				if test.isVoter {
					returning = joinServer(t, mesh, 3, lost, nil)
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := returning.Run(ctx); errors.Is(err, ErrObsoleteLedger) != test.isObsolete || returning.isReady() == test.isObsolete {
					t.Fatalf("Run = %v with isReady=%t", err, returning.isReady())
				}
				if !test.isObsolete {
					return
				}
				restarted := joinMirror(t, mesh, 2, recovered)
				restarted.anchor = returning.anchor
				if err := restarted.fetchFromPeer(t, joinMirror(t, mesh, 1, lost)); !errors.Is(err, errNoProof) {
					t.Errorf("fetchNewerEpoch = %v from a second holder, expected errNoProof", err)
				}
			})
		})
	}
}

func TestReadsConsultNoNextEpochWithAnotherParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, longer := createHistories(t, 3)
		mesh := newMesh(t)
		mesh.SetDelay(slowFetchDelay)
		voter := joinServer(t, mesh, 0, current, nil)
		if err := voter.fetchFromPeer(t, joinServer(t, mesh, 1, longer, nil)); err == nil || voter.NewerEpoch() != nil {
			t.Errorf("fetchNewerEpoch = %v with hasNewerEpoch=%t, expected an error and false", err, voter.NewerEpoch() != nil)
		}
	})
}
