package catchup

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// answerSnapshots makes a server answer successive snapshot requests with parts, and then repeat the last.
func answerSnapshots(parts ...snapshotResponse) tamperer {
	var requestCount atomic.Int64
	return func(_ context.Context, method string, response []byte) ([]byte, error) {
		if method != snapshotMethod {
			return response, nil
		}
		return signing.Encode(parts[min(int(requestCount.Add(1)), len(parts))-1]), nil
	}
}

func TestUnsignedTransitionIsDropped(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	earlier, later := source.Advance().Certificate, source.Advance().Certificate
	forged := certificate.Certificate{Header: earlier.Header}
	forged.Header.NextVoterSetHash[0]++
	peer := joinServer(t, mesh, 1, source, answerSnapshots(
		snapshotResponse{Chain: certificate.Chain{Transitions: []certificate.Transition{{Certificate: forged}}, Latest: earlier}, IsPartial: true},
		snapshotResponse{Chain: certificate.Chain{Latest: later}},
	))
	s := joinServer(t, mesh, 0, source, nil)
	chain, err := s.fetchWholeChain(t.Context(), 0, peer.self)
	if err != nil || len(chain.Transitions) > 0 {
		t.Errorf("fetchWholeChain = %v with transitionCount=%d, expected nil and 0", err, len(chain.Transitions))
	}
}

func TestUnverifiedCommitsOfTheLastPartAreNotStored(t *testing.T) {
	t.Parallel()
	threeVoters := membershiptest.New(3, 3)
	mesh, source := newMesh(t), ledgertest.Open(t, threeVoters)
	source.Advance()
	latest := source.Advance().Certificate
	forged := certificate.Certificate{Header: latest.Header, Commits: certificate.Quorum{Signatures: []certificate.VoteSignature{{VoterIndex: 99}}}}
	peer := joinServer(t, mesh, 1, source, answerSnapshots(
		snapshotResponse{Chain: certificate.Chain{Latest: latest}, IsPartial: true},
		snapshotResponse{Chain: certificate.Chain{Latest: forged}},
	))
	s := joinServer(t, mesh, 0, ledgertest.Open(t, threeVoters), nil)
	if err := s.importFromPeer(t.Context(), peer); err == nil || s.getEpoch() != 0 {
		t.Errorf("importSnapshot = %v at epoch=%d, expected an error at epoch 0", err, s.getEpoch())
	}
}

func TestChainWithoutAChangeOfVotersAndItsReversalIsNotImported(t *testing.T) {
	t.Parallel()
	mesh, source := newMesh(t), ledgertest.Open(t, archive)
	source.Advance()
	replaceVoter(source, 3)
	operator := archive.Genesis.Members.Operators[3]
	claim := membership.NewVoteClaim(archive.ID, archive.FindServerKey(operator.Voter), operator.Name, source.Current().Header.Epoch)
	source.Advance(changeset.Change{Membership: &claim})
	state := source.Advance()
	peer := joinServer(t, mesh, 1, source, answerSnapshots(snapshotResponse{Chain: certificate.Chain{Latest: state.Certificate}, Members: state.Members}))
	s := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil)
	if err := s.importFromPeer(t.Context(), peer); err == nil || s.getEpoch() != 0 {
		t.Fatalf("importSnapshot = %v at epoch=%d, expected an error at epoch 0", err, s.getEpoch())
	}
	if err := s.importFromPeer(t.Context(), joinServer(t, mesh, 2, source, nil)); err != nil {
		t.Fatalf("importSnapshot of the complete chain = %v", err)
	}
}

// setVoting certifies an epoch that ends the vote of operator 3, or lets it claim one.
func setVoting(l *ledgertest.Ledger, isVoting bool) {
	operator := l.Current().Members.Operators[3]
	change := membership.SignedChange{Change: membership.Change{
		Kind: membership.SetVoting, LastValidEpoch: 100, Operator: operator.Name, Revision: operator.Revision, NonVoting: !isVoting,
	}}.Endorse(l.Archive.ID, l.Archive.AdminKey).Endorse(l.Archive.ID, l.Archive.OperatorKeys[3])
	l.Advance(changeset.Change{Membership: &change})
}

// addTemporaryVoter certifies epochs in which operator 3, which is non-voting, gains a vote and loses it.
func addTemporaryVoter(l *ledgertest.Ledger) {
	setVoting(l, true)
	replaceVoter(l, 3)
	setVoting(l, false)
}

func TestChainWithoutATemporaryVoterIsNotImported(t *testing.T) {
	t.Parallel()
	for name, founded := range map[string]membershiptest.Archive{"format 3": archive, "upgraded": membershiptest.NewFormat2(4, 8)} {
		mesh, source, imported := newMesh(t), ledgertest.Open(t, founded), ledgertest.Open(t, founded)
		source.Followers = []*ledger.Ledger{imported.Ledger}
		setVoting(source, false)
		source.Followers = nil
		addTemporaryVoter(source) // Its transitions must not substitute for the omitted ones.
		if !source.Current().Members.HasFormat(3) {
			upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 3, LastValidEpoch: 100}}
			source.Advance(changeset.Change{Membership: new(upgrade.Endorse(founded.ID, founded.AdminKey))})
		}
		chain, err := source.Chain(imported.Current().Header.Epoch)
		require.NoError(t, err)
		addTemporaryVoter(source)
		state := source.Advance()
		chain.Latest = state.Certificate
		if chain.Ancestry, err = state.History.Prove(1, state.Header); err != nil {
			t.Fatal(err)
		}
		omitting := joinServer(t, mesh, 1, source, answerSnapshots(snapshotResponse{Chain: chain, Members: state.Members}))
		s := joinServer(t, mesh, 3, imported, nil)
		if err := s.importFromPeer(t.Context(), omitting); err == nil || s.getEpoch() != 1 || s.CheckHalted() != nil {
			t.Errorf("%s: importSnapshot = %v at epoch=%d, expected an error that keeps epoch 1", name, err, s.getEpoch())
		} else if err := s.importFromPeer(t.Context(), joinServer(t, mesh, 2, source, nil)); err != nil {
			t.Errorf("%s: importSnapshot of the complete chain = %v", name, err)
		}
	}
}

// A membership of format 2 does not prove that an operator without a vote has had one, so such a chain is imported.
func TestOmittedChangeOfVotersIsNoFork(t *testing.T) {
	t.Parallel()
	founded := membershiptest.NewFormat2(4, 8)
	mesh, source, imported := newMesh(t), ledgertest.Open(t, founded), ledgertest.Open(t, founded)
	source.Followers = []*ledger.Ledger{imported.Ledger}
	setVoting(source, false)
	source.Followers = nil
	addTemporaryVoter(source)
	state := source.Advance()
	omitting := joinServer(t, mesh, 1, source, answerSnapshots(snapshotResponse{Chain: certificate.Chain{Latest: state.Certificate}, Members: state.Members}))
	s := joinServer(t, mesh, 3, imported, nil)
	require.NoError(t, s.importFromPeer(t.Context(), omitting))
	s.ComparePeer(t.Context(), joinServer(t, mesh, 2, source, nil).self)
	if err := s.CheckHalted(); err != nil {
		t.Errorf("CheckHalted = %v, expected nil", err)
	}
}
