package epoch

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// These tests drive one machine with real signatures. Package simulation runs whole meshes.

var (
	testArchive = membershiptest.NewFormat1(4, 4)
	testVoters  = testArchive.Genesis.Members.VoterSet()
)

// testEpoch is the first in which a voter that started at genesis does not abstain. Its
// proposers are voters 1, 0 and 3, and the machine under test is voter 2.
const testEpoch, testVoter = 3, 2

// refusedVariant is the change set that testApplication finds valid and declines.
const refusedVariant = 9

type testApplication struct{}

func (testApplication) BuildProposal(bool, int) (certificate.Header, []byte, error) {
	return certificate.Header{}, nil, ErrNoProposal
}
func (testApplication) IsHalted() bool                     { return false }
func (testApplication) IsExcluded(signing.PublicKey) bool  { return false }
func (testApplication) IsTimely(certificate.Header) bool   { return true }
func (testApplication) IsRefused(changeSet []byte) bool    { return changeSet[0] == refusedVariant }
func (testApplication) IsSuspected(signing.PublicKey) bool { return false }
func (testApplication) CheckProposal(header certificate.Header, changeSet []byte) error {
	if !bytes.Equal(changeSet, header.ChangeSetHash[:1]) {
		return errors.New("wrong change set")
	}
	return nil
}

func newReadyMachine(t testing.TB) *Machine {
	key := testArchive.ServerKeys[testVoter]
	m := New(Config{
		Key: key.Public(), Incarnation: signing.Incarnation{9}, Signatures: NewSignatures(testArchive.ID, key),
		Application: testApplication{}, RoundTimeout: time.Second, EpochInterval: time.Minute,
	}, State{})
	m.Advance(0, Parent{Epoch: 0, Voters: testVoters})
	for sequence := range uint64(2) {
		for _, voter := range []int{0, 1} {
			receive(t, m, voter, &Message{Kind: KindAnswer, Epoch: 1, Nonce: &Nonce{signing.Incarnation{9}, sequence + 1}, Incarnation: &signing.Incarnation{}})
		}
	}
	m.Advance(0, Parent{Epoch: 1, Voters: testVoters})
	m.Advance(0, Parent{Epoch: testEpoch - 1, Voters: testVoters})
	if m.Status().Phase != PhaseIdle {
		t.Fatalf("phase=%q, expected %q", m.Status().Phase, PhaseIdle)
	}
	return m
}

func receive(t testing.TB, m *Machine, voter int, message *Message) Effects {
	t.Helper()
	effects, err := m.Receive(0, testVoters[voter], message)
	require.NoError(t, err)
	return effects
}

func newHeader(variant byte) certificate.Header {
	return certificate.Header{Epoch: testEpoch, ChangeSetHash: signing.Hash{variant}}
}

func signVote(voter int, vote certificate.Vote) *SignedVote {
	return &SignedVote{Voter: testVoters[voter], Vote: vote, Signature: signing.Sign(testArchive.ServerKeys[voter], testArchive.ID, vote).Signature}
}

func newLock(variant byte, round uint64) *Lock {
	vote := certificate.Vote{Type: certificate.Prepare, Epoch: testEpoch, Round: round, HeaderHash: newHeader(variant).Hash()}
	return &Lock{Header: newHeader(variant), Prepares: certificatetest.SignQuorum(testArchive, membership.VoterKeys{Voters: testVoters}, vote)}
}

func newProposal(variant byte, round uint64, lock *Lock) (proposer int, message *Message) {
	proposer, header := ProposerIndex(testEpoch, round, len(testVoters)), newHeader(variant)
	message = &Message{
		Kind: KindProposal, Epoch: testEpoch, Round: round, Header: &header, Lock: lock, ChangeSet: []byte{variant},
		Vote: signVote(proposer, certificate.Vote{Type: certificate.Proposal, Epoch: testEpoch, Round: round, HeaderHash: header.Hash()}),
	}
	if round > 0 {
		message.Entry = new(certificatetest.SignQuorum(testArchive, membership.VoterKeys{Voters: testVoters}, certificate.Vote{Type: certificate.Timeout, Epoch: testEpoch, Round: round - 1}))
	}
	return proposer, message
}

func propose(t *testing.T, m *Machine, variant byte, round uint64, lock *Lock) Effects {
	t.Helper()
	proposer, message := newProposal(variant, round, lock)
	return receive(t, m, proposer, message)
}

func hasVote(envelopes []Envelope, voteType certificate.VoteType) bool {
	return slices.ContainsFunc(envelopes, func(envelope Envelope) bool { return envelope.Message.hasVote(voteType) })
}

func TestLockYieldsOnlyToAHigherPrepareCertificate(t *testing.T) {
	for name, testCase := range map[string]struct {
		variant    byte
		lock       *Lock
		isPrepared bool
	}{
		"the locked header":                  {1, nil, true},
		"another header":                     {2, nil, false},
		"another header with an equal round": {2, newLock(2, 0), false},
		"another header with a higher round": {2, newLock(2, 1), true},
		"a higher round of a third header":   {2, newLock(3, 1), false},
	} {
		m := newReadyMachine(t)
		propose(t, m, 1, 0, nil)
		locked := receive(t, m, 1, &Message{Kind: KindPrepared, Epoch: testEpoch, Lock: newLock(1, 0)})
		if locked.State == nil || locked.State.Lock == nil || hasVote(locked.Messages, certificate.Commit) || !hasVote(locked.MessagesAfterSave, certificate.Commit) {
			t.Fatalf("effects=%+v, expected the commit after the save of the lock", locked)
		}
		if actual := hasVote(propose(t, m, testCase.variant, 2, testCase.lock).MessagesAfterSave, certificate.Prepare); actual != testCase.isPrepared {
			t.Errorf("%s: isPrepared=%v, expected %v", name, actual, testCase.isPrepared)
		}
	}
}

func TestSecondProposalIsReportedAndNotPrepared(t *testing.T) {
	m := newReadyMachine(t)
	first, second := propose(t, m, 1, 0, nil), propose(t, m, 2, 0, nil)
	if !hasVote(first.Messages, certificate.Prepare) || len(second.Messages) != 0 || len(second.DoubleVotes) != 1 {
		t.Fatalf("effects=%+v and %+v, expected one prepare and one double vote", first, second)
	}
	for _, vote := range []SignedVote{second.DoubleVotes[0].First, second.DoubleVotes[0].Second} {
		if _, err := vote.Assemble().Verify(testArchive.ID); err != nil {
			t.Error(err)
		}
	}
}

func TestInvalidChangeSetTimesTheRoundOutAtOnce(t *testing.T) {
	proposer, message := newProposal(1, 0, nil)
	message.ChangeSet = []byte{2}
	if effects := receive(t, newReadyMachine(t), proposer, message); hasVote(effects.Messages, certificate.Prepare) || !hasVote(effects.Messages, certificate.Timeout) {
		t.Errorf("effects=%+v, expected a timeout and no prepare", effects)
	}
}

func TestForgedMessageIsRefusedAndItsSenderIgnored(t *testing.T) {
	for name, forge := range map[string]func(*Message){
		"proposal signature": func(message *Message) { message.Vote.Signature[0] ^= 1 },
		"another proposer":   func(message *Message) { message.Vote = signVote(0, message.Vote.Vote) },
		"another header":     func(message *Message) { message.Header.FileCount++ },
		"timeout signature":  func(message *Message) { message.Entry.Signatures[2].Signature[0] ^= 1 },
		"too few timeouts":   func(message *Message) { message.Entry.Signatures = message.Entry.Signatures[:2] },
		"repeated signer":    func(message *Message) { message.Lock.Prepares.Signatures[1] = message.Lock.Prepares.Signatures[0] },
		"voter out of range": func(message *Message) { message.Lock.Prepares.Signatures[2].VoterIndex = 4 },
	} {
		m := newReadyMachine(t)
		proposer, message := newProposal(1, 2, newLock(1, 1))
		forge(message)
		if _, err := m.Receive(0, testVoters[proposer], message); !errors.Is(err, ErrInvalidMessage) {
			t.Errorf("%s: error=%v, expected %v", name, err, ErrInvalidMessage)
		}
		if effects := propose(t, m, 1, 2, nil); len(effects.Messages)+len(effects.MessagesAfterSave) != 0 {
			t.Errorf("%s: effects=%+v after a valid message of the same sender, expected none", name, effects)
		}
	}
}

func TestEarlyProposalSurvivesAFloodOfEarlyMessages(t *testing.T) {
	m, header := newReadyMachine(t), certificate.Header{Epoch: testEpoch + 1, ChangeSetHash: signing.Hash{1}}
	junk := make([]byte, MaxChangeSetBytes)
	receive(t, m, 3, &Message{Kind: KindChangeSet, Epoch: header.Epoch, Header: &header, ChangeSet: junk})
	receive(t, m, 3, &Message{Kind: KindPosition, Epoch: header.Epoch, ChangeSet: junk})
	if len(m.deferred.entries) != 0 {
		t.Errorf("deferredCount=%d, expected messages above the sender's budget to be dropped", len(m.deferred.entries))
	}
	proposer := ProposerIndex(header.Epoch, 0, len(testVoters))
	vote := signVote(proposer, certificate.Vote{Type: certificate.Proposal, Epoch: header.Epoch, HeaderHash: header.Hash()})
	receive(t, m, proposer, &Message{Kind: KindProposal, Epoch: header.Epoch, Header: &header, Vote: vote, ChangeSet: []byte{1}})
	if effects := m.Advance(0, Parent{Epoch: testEpoch, Voters: testVoters}); !hasVote(effects.Messages, certificate.Prepare) {
		t.Errorf("effects=%+v, expected a prepare of the deferred proposal", effects)
	}
}

func TestEachVoterProposesOncePerRotation(t *testing.T) {
	for voterCount := 1; voterCount <= 300; voterCount++ {
		isSeen := make([]bool, voterCount)
		for round := range uint64(voterCount) {
			isSeen[ProposerIndex(1<<62, round, voterCount)] = true
		}
		if slices.Contains(isSeen, false) {
			t.Errorf("voterCount=%d: a voter never proposes", voterCount)
		}
	}
}

func listSampleMessages() []*Message {
	_, proposal := newProposal(1, 2, newLock(1, 1))
	header, lock := newHeader(1), newLock(1, 0)
	timeout := signVote(3, certificate.Vote{Type: certificate.Timeout, Epoch: testEpoch})
	messages := []*Message{
		proposal,
		{Kind: KindVote, Vote: signVote(3, certificate.Vote{Type: certificate.Prepare, Epoch: testEpoch, HeaderHash: header.Hash()})},
		{Kind: KindTimeout, Vote: timeout, Observed: proposal.Vote, IsResent: true, IsBroadcast: true},
		{Kind: KindTimeouts, Round: 1, Quorum: proposal.Entry},
		{Kind: KindPrepared, Lock: lock},
		{Kind: KindDecision, Header: &header, Quorum: &lock.Prepares, ChangeSet: []byte{1}},
		{Kind: KindPosition, Round: 2, Entry: proposal.Entry},
		{Kind: KindLockReport, Round: 3, Lock: lock},
		{Kind: KindFetch, Header: &header},
		{Kind: KindChangeSet, Header: &header, ChangeSet: []byte{1}},
		{Kind: KindQuery, Nonce: &Nonce{Sequence: 1}, LockRank: 1},
		{Kind: KindAnswer, Nonce: &Nonce{Sequence: 1}, Incarnation: &signing.Incarnation{1}, Lock: lock},
		{Kind: KindObserved, Observed: proposal.Vote},
	}
	for _, message := range messages {
		message.Epoch = testEpoch
	}
	return messages
}

func TestMessageEncodingsAreStable(t *testing.T) {
	var encodings []byte
	for _, message := range listSampleMessages() {
		if _, err := ParseMessage(signing.Encode(message)); err != nil {
			t.Errorf("kind=%d: %v", message.Kind, err)
		}
		encodings = fmt.Appendf(encodings, "%x\n", signing.Encode(message))
	}
	golden.Check(t, "testdata/messages.golden", encodings)
}

// FuzzReceive feeds two messages of one voter to a machine, which must not panic, must emit only
// valid messages, and cannot be made to commit, since no input holds a valid quorum of round 2.
func FuzzReceive(f *testing.F) {
	samples := listSampleMessages()
	for _, message := range samples {
		f.Add(signing.Encode(samples[0]), signing.Encode(message))
		f.Add(signing.Encode(message), signing.Encode(message))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		m := newReadyMachine(t)
		for _, data := range [][]byte{first, second} {
			message, err := ParseMessage(data)
			if err != nil {
				continue
			}
			if !bytes.Equal(signing.Encode(message), data) {
				t.Fatalf("%x was accepted and encodes differently", data)
			}
			received, _ := m.Receive(time.Second, testVoters[3], message)
			ticked := m.Tick(time.Second)
			for _, envelope := range slices.Concat(received.Messages, received.MessagesAfterSave, ticked.Messages, ticked.MessagesAfterSave) {
				if err := envelope.Message.Validate(); err != nil || envelope.Message.hasVote(certificate.Commit) {
					t.Fatalf("the machine sent %+v: %v", envelope.Message, err)
				}
			}
		}
	})
}

func TestRefusalAppliesOnlyToANewHeader(t *testing.T) {
	m := newReadyMachine(t)
	if effects := propose(t, m, refusedVariant, 0, nil); hasVote(effects.Messages, certificate.Prepare) || !hasVote(effects.Messages, certificate.Timeout) {
		t.Errorf("effects=%+v, expected a timeout and no prepare", effects)
	}
	if effects := propose(t, m, refusedVariant, 2, newLock(refusedVariant, 0)); !hasVote(effects.MessagesAfterSave, certificate.Prepare) {
		t.Errorf("effects=%+v, expected a prepare of the locked header", effects)
	}
}
