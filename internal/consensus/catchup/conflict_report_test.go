package catchup

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
)

// createConflict returns the former voter of operator 3 on a lost history, and a later ledger. It requires a synctest bubble.
func createConflict(t *testing.T, mesh *transporttest.Mesh) (holder server, recovered *ledgertest.Ledger) {
	lost, recovered := newBranches(t, 8)
	time.Sleep(time.Minute)
	recovered.Advance()
	return joinServer(t, mesh, 3, lost, nil), recovered
}

func joinRecoveredVoter(t *testing.T, mesh *transporttest.Mesh, operator int, recovered *ledgertest.Ledger) server {
	voter := joinServer(t, mesh, operator, recovered, nil)
	voter.anchor.recordReset(time.Now())
	return voter
}

func TestProofOfALostHistoryReachesEveryVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newMesh(t)
		holder, recovered := createConflict(t, mesh)
		reporter := joinRecoveredVoter(t, mesh, 0, recovered)
		// Operator 2 is offline during the first report.
		for operator := 1; operator <= 2; operator++ {
			voter := joinRecoveredVoter(t, mesh, operator, recovered)
			reporter.ComparePeer(t.Context(), holder.self)
			time.Sleep(comparisonIntervalPerVoter)
			if actual := voter.anchor.listConflicts(); !slices.Equal(actual, []signing.PublicKey{holder.self}) || len(voter.obsolete) > 0 {
				t.Errorf("operator=%d: conflicts=%v isObsolete=%t, expected the holder and false", operator, actual, len(voter.obsolete) > 0)
			}
		}
	})
}

func TestConflictEndsOnlyOnceItsHolderIsEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newMesh(t)
		holder, recovered := createConflict(t, mesh)
		voter := joinRecoveredVoter(t, mesh, 0, recovered)
		voter.ComparePeer(t.Context(), holder.self)
		// The lost history is shorter than the ledger, so it proves nothing to an import either.
		if err := voter.importSnapshot(t.Context(), recovered.Current(), holder.self); !errors.Is(err, errNoProof) {
			t.Fatalf("importSnapshot = %v, expected errNoProof", err)
		}
		mesh.Leave(holder.self)
		voter.ComparePeer(t.Context(), holder.self)
		if len(voter.anchor.listConflicts()) == 0 {
			t.Fatal("no conflict is recorded while the holder has the lost history")
		}
		voter.ComparePeer(t.Context(), joinServer(t, mesh, 3, ledgertest.Open(t, archive), nil).self)
		if conflicts := voter.anchor.listConflicts(); len(conflicts) > 0 {
			t.Errorf("conflicts=%v after the holder was emptied", conflicts)
		}
	})
}

// listConflictsAfterEmptying returns the conflicts of the voter of operator 1, after the emptied holder has
// been connected only during one call to the voter of each of witnessOperators.
func listConflictsAfterEmptying(t *testing.T, witnessOperators ...int) []signing.PublicKey {
	mesh := newMesh(t)
	holder, recovered := createConflict(t, mesh)
	other := joinRecoveredVoter(t, mesh, 1, recovered).start(t)
	var witnesses []server
	for _, operator := range witnessOperators {
		witness := joinRecoveredVoter(t, mesh, operator, recovered)
		witness.ComparePeer(t.Context(), holder.self)
		witnesses = append(witnesses, witness)
	}
	time.Sleep(time.Second)
	mesh.Leave(holder.self)
	time.Sleep(time.Minute)
	if len(other.anchor.listConflicts()) == 0 {
		t.Fatal("the other voter has no conflict while the holder is only offline")
	}
	emptied := joinServer(t, mesh, 3, ledgertest.Open(t, archive), nil)
	for _, witness := range witnesses {
		witness.ComparePeer(t.Context(), emptied.self)
	}
	mesh.Leave(holder.self)
	time.Sleep(time.Minute)
	return other.anchor.listConflicts()
}

func TestConflictEndsOnceEnoughVotersSawItsHolderEmptied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if conflicts := listConflictsAfterEmptying(t, 0, 2); len(conflicts) > 0 {
			t.Errorf("conflicts=%v after two of four voters saw the emptied holder", conflicts)
		}
	})
}

func TestConflictReportIsVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newMesh(t)
		holder, recovered := createConflict(t, mesh)
		mesh.Leave(holder.self) // The report must suffice.
		currentMirror := joinMirror(t, mesh, 1, recovered)
		lost, _ := holder.serveSnapshot(snapshotRequest{})
		current, _ := currentMirror.serveSnapshot(snapshotRequest{})
		forgedChain := lost.Chain
		forgedChain.Latest.Header.FileCount++
		voter := joinRecoveredVoter(t, mesh, 0, recovered)
		for name, report := range map[string]conflictReport{
			"valid":                 {holder.self, lost.Chain, lost.Members},
			"forged chain":          {holder.self, forgedChain, lost.Members},
			"current chain":         {holder.self, current.Chain, current.Members},
			"other members":         {holder.self, lost.Chain, current.Members},
			"no members":            {holder.self, lost.Chain, nil},
			"holder is no member":   {membershiptest.DeriveKey("other").Public(), lost.Chain, lost.Members},
			"holder has the ledger": {currentMirror.self, lost.Chain, lost.Members},
		} {
			_, err := voter.handleConflictReport(t.Context(), currentMirror.self, signing.Encode(report))
			if isRecorded := len(voter.anchor.listConflicts()) > 0; isRecorded != (name == "valid") {
				t.Errorf("%s: isRecorded=%t err=%v", name, isRecorded, err)
			}
			voter.anchor.clearConflicts(report.Holder)
		}
	})
}
