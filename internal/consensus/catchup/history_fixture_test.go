package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// joinMirror connects the standby of operator, which does not vote.
func joinMirror(t *testing.T, mesh *transporttest.Mesh, operator int, l *ledgertest.Ledger) server {
	t.Helper()
	key := l.Archive.Genesis.Members.Operators[operator].VoterCandidates[1]
	node := mesh.Join(key)
	service, err := New(Config{Self: key, Ledger: l.Ledger, Network: node})
	require.NoError(t, err)
	return server{service, l, node}
}

func (s server) fetchFromPeer(t *testing.T, peer server) error {
	_, err := s.fetchNewerEpoch(t.Context(), s.ledger.Current(), hint{peer: peer.self, epoch: peer.getEpoch()})
	return err
}

func (s server) importFromPeer(ctx context.Context, peer server) error {
	state := s.ledger.Current()
	return s.importSnapshot(ctx, state, s.buildPosition(state), peer.self)
}

// moveAnchor puts the anchor at the epoch of source.
func (s server) moveAnchor(t *testing.T, source *ledgertest.Ledger) {
	require.NoError(t, s.anchor.SaveCheckpoint(source.Current().Checkpoint(), certificate.Quorum{}, nil))
}

// compareWith returns the action that s has taken after a comparison with peer. It imports nothing.
func (s server) compareWith(t *testing.T, peer server) certificate.Action {
	provenEpoch := s.compareHistories(t.Context(), peer.self)
	switch halt := s.halts.get(); {
	case s.isChangingHistory.Load():
		return certificate.Follow
	case halt.isHalted(s.getEpoch()) && halt.AwaitsAcceptance:
		return certificate.AwaitAcceptance
	case halt.isHalted(s.getEpoch()):
		return certificate.Halt
	case len(s.DescribeConflicts()) > 0:
		return certificate.Report
	case provenEpoch > 0:
		return certificate.Import
	default:
		return certificate.Ignore
	}
}

func (s server) requireAction(t *testing.T, peer server, expected certificate.Action) {
	t.Helper()
	if actual := s.compareWith(t, peer); actual != expected {
		t.Fatalf("action=%q at epoch=%d for a peer at epoch=%d, expected %q", actual, s.getEpoch(), peer.getEpoch(), expected)
	}
}

func advanceEpochs(l *ledgertest.Ledger, epochCount int) {
	for range epochCount {
		l.Advance()
	}
}

// createRecovery returns a history that went on after a backup, and the recovery of that backup with a later save.
func createRecovery(t *testing.T, founded membershiptest.Archive) (lost, recovered *ledgertest.Ledger) {
	lost = ledgertest.Open(t, founded)
	publishFiles(lost, "shared", 1)
	recovered = lost.Fork()
	publishFiles(lost, "lost", 1)
	advanceEpochs(lost, 2*maxReplayedEpochCount)
	recovered.Recover(certificate.Record{Generation: 1})
	publishFiles(recovered, "recovered", 1)
	return lost, recovered
}

// replaceVoter certifies an epoch in which the standby of operator takes its vote.
func replaceVoter(l *ledgertest.Ledger, operator int) {
	members := l.Current().Members
	standby := l.Archive.ServerKeys[members.ActiveServers(operator)[1]]
	claim := membership.NewVoteClaim(l.Archive.ID, standby, members.Operators[operator].Name, l.Current().Header.Epoch)
	l.Advance(changeset.Change{Membership: &claim})
}

// changeMembers certifies an epoch with change, at the current revision and with every signature that it may need.
func changeMembers(l *ledgertest.Ledger, change membership.Change) {
	change, _ = l.Current().Members.DraftChange(change, l.Current().Header.Epoch)
	signed := membership.SignedChange{Change: change}.Endorse(l.Archive.ID, l.Archive.AdminKey)
	if change.Operator != "" {
		signed = signed.Endorse(l.Archive.ID, l.Archive.OperatorKeys[3])
	}
	l.Advance(changeset.Change{Membership: &signed})
}

// advanceAt certifies an empty epoch whose proposer's clock shows now.
func advanceAt(t *testing.T, l *ledgertest.Ledger, now time.Time) {
	t.Helper()
	proposal, err := l.BuildProposal(nil, now)
	if err == nil {
		err = l.Commit(certificatetest.Certify(l.Archive, l.Current().Checkpoint().VoterKeys, proposal.Header), proposal.Set)
	}
	require.NoError(t, err)
}
