package epoch

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

func TestRelayForwardsOnlyVerifiedFields(t *testing.T) {
	const round = 2
	for name, corruptField := range map[string]func(*Message){
		"lock":  func(message *Message) { message.Lock = &Lock{Header: *message.Header} },
		"entry": func(message *Message) { message.Entry = &certificate.Quorum{Round: round - 1} },
		"observed": func(message *Message) {
			vote := certificate.Vote{Type: certificate.Proposal, Epoch: testEpoch, Round: round + voteWindow + 1}
			message.Observed = &SignedVote{Voter: testVoters[0], Vote: vote}
		},
	} {
		relay := newReadyMachine(t)
		proposer, message := newProposal(1, round, nil)
		receive(t, relay, 0, &Message{Kind: KindPosition, Epoch: testEpoch, Round: round, Entry: message.Entry})
		message.RelayTo = []uint32{0}
		corruptField(message)
		effects, _ := relay.Receive(0, testVoters[proposer], message) // The error describes the proposer.
		index := slices.IndexFunc(effects.Messages, func(envelope Envelope) bool { return envelope.Message.Kind == KindProposal })
		if index < 0 {
			t.Fatalf("%s: effects=%+v, expected a relayed proposal", name, effects)
		}
		relayed := effects.Messages[index].Message
		received, err := newReadyMachine(t).Receive(0, testVoters[0], relayed)
		if err != nil || relayed.Observed != nil || !hasVote(received.MessagesAfterSave, certificate.Prepare) {
			t.Errorf("%s: error=%v for relayed=%+v, expected a prepare and no observed vote", name, err, relayed)
		}
	}
}

func TestDistrustExpiresWithinTheEpoch(t *testing.T) {
	m := newReadyMachine(t)
	proposer, message := newProposal(1, 0, nil)
	m.Distrust(testVoters[proposer])
	for _, step := range []struct {
		now        time.Duration
		isPrepared bool
	}{{7 * time.Second, false}, {8 * time.Second, true}} {
		effects, err := m.Receive(step.now, testVoters[proposer], message)
		if actual := hasVote(effects.Messages, certificate.Prepare); err != nil || actual != step.isPrepared {
			t.Errorf("now=%v: isPrepared=%v error=%v, expected %v", step.now, actual, err, step.isPrepared)
		}
	}
}
