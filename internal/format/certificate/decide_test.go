package certificate_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestRecoveryNeedsTheAdminsAndAFullQuorumOfOperators(t *testing.T) {
	founded := membershiptest.New(4, 8)
	base := ledgertest.Open(t, founded).Advance()
	unsigned, _, err := base.History.DraftRecovery(certificate.Record{Generation: 1})
	require.NoError(t, err)
	admin, operators := founded.AdminKey, founded.OperatorKeys
	voter := func(index int) signing.PrivateKey { return founded.FindServerKey(base.Voters[index]) }
	for name, testCase := range map[string]struct {
		keys     []signing.PrivateKey
		expected error
	}{
		"voters":                   {[]signing.PrivateKey{admin, voter(0), voter(1), voter(3)}, nil},
		"voters and an operator":   {[]signing.PrivateKey{admin, voter(0), voter(1), operators[2]}, nil},
		"no signature":             {nil, membership.ErrUnauthorized},
		"no admin":                 {operators, membership.ErrUnauthorized},
		"f + 1 voters":             {[]signing.PrivateKey{admin, voter(0), voter(1)}, membership.ErrUnauthorized},
		"a voter and its operator": {[]signing.PrivateKey{admin, voter(0), voter(1), operators[1]}, membership.ErrUnauthorized},
		"a standby":                {[]signing.PrivateKey{admin, voter(0), voter(1), founded.ServerKeys[7]}, membership.ErrUnauthorized},
	} {
		first := certificate.EndorseRecovery(founded.ID, unsigned, testCase.keys...)
		_, err := base.Checkpoint().Advance(founded.ID, certificate.Chain{Transitions: []certificate.Transition{first}, Latest: first.Certificate})
		if !errors.Is(err, testCase.expected) {
			t.Errorf("%s: Advance = %v, expected %v", name, err, testCase.expected)
		}
	}
}

func TestInvalidRecordIsNotDrafted(t *testing.T) {
	founded := membershiptest.New(1, 1)
	l := ledgertest.Open(t, founded)
	l.Advance()
	state := l.Recover(certificate.Record{Generation: 2})
	superseded := []signing.Hash{state.Header.RecordHash}
	for name, record := range map[string]certificate.Record{
		"same generation":       {Generation: 2, Superseded: superseded},
		"generation over limit": {Generation: membership.MaxGeneration + 1, Superseded: superseded},
		"base not superseded":   {Generation: 3},
		"unknown server":        {Generation: 3, Superseded: superseded, RemovedServers: []signing.PublicKey{founded.AdminKey.Public()}},
		"last voter":            {Generation: 3, Superseded: superseded, RemovedServers: state.Voters},
	} {
		if _, _, err := state.History.DraftRecovery(record); err == nil {
			t.Errorf("%s: DraftRecovery = nil, expected an error", name)
		}
	}
}

func TestLaterEpochOfTheOwnVotersWithAnotherAncestorHalts(t *testing.T) {
	founded := membershiptest.New(1, 3)
	moveVote := func(l *ledgertest.Ledger, serverIndex int) {
		claim := membership.NewVoteClaim(founded.ID, founded.ServerKeys[serverIndex], "operator-0", l.Current().Header.Epoch)
		l.Advance(changeset.Change{Membership: &claim})
	}
	own, fork := ledgertest.Open(t, founded), ledgertest.Open(t, founded)
	moveVote(own, 1)
	fork.Advance()
	fork.Advance()
	moveVote(fork, 2)
	moveVote(fork, 1)
	fork.Advance()
	chain, err := fork.Chain(own.Current().Header.Epoch)
	require.NoError(t, err)
	if actual, err := certificate.Decide(founded.ID, certificate.Position{Checkpoint: own.Current().Checkpoint()}, chain); actual.Action != certificate.Halt {
		t.Errorf("Decide = %q, %v, expected halt", actual.Action, err)
	}
}

// FuzzDecide alters the chain of a recovery. No other bytes may move or halt a server on the lost history.
func FuzzDecide(f *testing.F) {
	founded := membershiptest.New(4, 8)
	lost := ledgertest.Open(f, founded)
	lost.Advance()
	recovered := lost.Fork()
	own := certificate.Position{Checkpoint: lost.Advance().Checkpoint()}
	recovered.Recover(certificate.Record{Generation: 1})
	recovered.Advance()
	signed, err := recovered.Chain(0)
	require.NoError(f, err)
	f.Add(signing.Encode(signed))
	f.Fuzz(func(t *testing.T, data []byte) {
		chain, err := signing.Decode[certificate.Chain](data)
		if err != nil {
			return
		}
		// The headers' times differ between the processes of one fuzz run.
		decision, _ := certificate.Decide(founded.ID, own, chain)
		isRecovered := decision.Action == certificate.Follow && membership.GetGeneration(decision.Verified.Checkpoint.Header.Epoch) == 1
		if !isRecovered && (decision.Action == certificate.Import || decision.Action == certificate.Follow || bytes.Equal(data, signing.Encode(signed))) {
			t.Errorf("action=%q to epoch=%d, expected to follow only the signed recovery", decision.Action, decision.Verified.Checkpoint.Header.Epoch)
		}
	})
}
