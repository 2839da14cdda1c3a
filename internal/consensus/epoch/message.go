package epoch

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on a [Message].
const (
	// MaxChangeSetBytes bounds an encoded change set.
	MaxChangeSetBytes = 4 << 20
	// MaxInlineBytes is the largest change set that is sent in the first copy of a proposal.
	MaxInlineBytes = 32 << 10
	// MaxControlBytes bounds an encoded message whose change set is at most MaxInlineBytes:
	// two quorums of membership.MaxOperatorCount voters fit.
	MaxControlBytes = 1 << 20
)

// ErrInvalidMessage is wrapped by the error for a message that no honest server sends.
var ErrInvalidMessage = errors.New("invalid epoch message")

// Kind selects the meaning of a [Message] and the fields that it requires.
type Kind uint8

// The kinds of message.
const (
	// KindProposal has Vote, Header and ChangeSetBytes, and may have Lock, ChangeSet and RelayTo.
	KindProposal Kind = iota + 1
	// KindVote has the sender's prepare or commit in Vote.
	KindVote
	// KindTimeout has the sender's timeout in Vote, and the round's proposal, if any, in Observed.
	KindTimeout
	// KindTimeouts has enough timeouts of Round in Quorum to include an honest voter's.
	KindTimeouts
	// KindPrepared has the prepare certificate of Round in Lock.
	KindPrepared
	// KindDecision has an epoch certificate in Header and Quorum, and may have ChangeSet.
	KindDecision
	// KindPosition states the sender's Epoch and Round.
	KindPosition
	// KindLockReport tells the proposer of Round the sender's Lock, if it has one, and every voter if the proposal has missed it.
	KindLockReport
	// KindFetch asks for the change set of Header.
	KindFetch
	// KindChangeSet has Header and its ChangeSet.
	KindChangeSet
	// KindQuery asks for the receiver's position and lock. It has Nonce and LockRank.
	KindQuery
	// KindAnswer answers a query. It has the query's Nonce and the sender's Incarnation, and may have Lock and IsIncomplete.
	KindAnswer
	// KindObserved forwards another voter's vote in Observed, to expose a double vote.
	KindObserved
	// KindBuilding says that the proposer of Round is still building its proposal.
	KindBuilding
	// KindStore asks a witness to store Lock. It has ChangeSetBytes, and may have ChangeSet.
	KindStore
	// KindStored has the Lock that a witness stores in Epoch.
	KindStored
)

// SignedVote is a vote with its voter's detached signature.
type SignedVote struct {
	Voter     signing.PublicKey `cbor:"1,keyasint"`
	Vote      certificate.Vote  `cbor:"2,keyasint"`
	Signature signing.Signature `cbor:"3,keyasint"`
	// Share signs Vote with a zero incarnation, if Voter has an aggregation key. A proposal has none.
	Share aggregate.Share `cbor:"4,keyasint,omitempty"`
}

// Assemble returns the envelope that evidence holds.
func (v SignedVote) Assemble() signing.Signed[certificate.Vote] {
	return signing.Assemble(v.Voter, v.Vote, v.Signature)
}

// Lock is a header with its prepare certificate.
type Lock struct {
	Header   certificate.Header `cbor:"1,keyasint"`
	Prepares certificate.Quorum `cbor:"2,keyasint"`
}

// Rank orders locks: 0 for nil, otherwise the round plus 1.
func (l *Lock) Rank() uint64 {
	if l == nil {
		return 0
	}
	return l.Prepares.Round + 1
}

// Nonce identifies one Restart query.
type Nonce struct {
	Incarnation signing.Incarnation `cbor:"1,keyasint"`
	Sequence    uint64              `cbor:"2,keyasint"`
}

// Message is what voters exchange. The transport authenticates the sender. A message is
// immutable once it has been passed to or returned by a [Machine].
type Message struct {
	Kind Kind `cbor:"1,keyasint"`
	// Epoch and Round are the sender's position: the epoch that it is deciding, and its round.
	Epoch uint64 `cbor:"2,keyasint"`
	Round uint64 `cbor:"3,keyasint,omitempty"`
	// Entry holds the timeouts of round Round-1, which prove Round. Any kind may have it.
	Entry     *certificate.Quorum `cbor:"4,keyasint,omitempty"`
	Vote      *SignedVote         `cbor:"5,keyasint,omitempty"`
	Observed  *SignedVote         `cbor:"6,keyasint,omitempty"`
	Header    *certificate.Header `cbor:"7,keyasint,omitempty"`
	Lock      *Lock               `cbor:"8,keyasint,omitempty"`
	Quorum    *certificate.Quorum `cbor:"9,keyasint,omitempty"`
	ChangeSet []byte              `cbor:"10,keyasint,omitempty"`
	// ChangeSetBytes is the size of the proposal's change set. It extends the round's timeout.
	ChangeSetBytes uint32 `cbor:"11,keyasint,omitempty"`
	// RelayTo lists the indexes of the voters that the receiver forwards the proposal to.
	RelayTo []uint32 `cbor:"12,keyasint,omitempty"`
	// IsResent marks a repeated timeout, query or request to a witness. It asks for the receiver's position.
	IsResent bool `cbor:"13,keyasint,omitempty"`
	// IsBroadcast marks a timeout that every voter receives, so that none forwards the result.
	IsBroadcast bool                 `cbor:"14,keyasint,omitempty"`
	Nonce       *Nonce               `cbor:"15,keyasint,omitempty"`
	Incarnation *signing.Incarnation `cbor:"16,keyasint,omitempty"`
	// LockRank is the [Lock.Rank] of the sender's lock.
	LockRank uint64 `cbor:"17,keyasint,omitempty"`
	// IsIncomplete marks the answer of a server that may have lost a lock.
	IsIncomplete bool `cbor:"18,keyasint,omitempty"`
}

// ParseMessage decodes a message and checks its structure. The caller bounds len(data).
func ParseMessage(data []byte) (*Message, error) {
	message, err := signing.Decode[Message](data)
	if err != nil {
		return nil, err
	}
	if err := message.Validate(); err != nil {
		return nil, err
	}
	return &message, nil
}

// Validate checks that m has the fields that its kind requires, and that they agree with its
// position. It verifies no signature.
func (m *Message) Validate() error {
	const maxPosition = 1 << 62 // Keeps epoch and round arithmetic from overflowing.
	switch {
	case m.Epoch > maxPosition || m.Round > maxPosition:
		return fmt.Errorf("%w: epoch=%d and round=%d must be at most %d", ErrInvalidMessage, m.Epoch, m.Round, uint64(maxPosition))
	case len(m.ChangeSet) > MaxChangeSetBytes || m.ChangeSetBytes > MaxChangeSetBytes || len(m.RelayTo) > membership.MaxOperatorCount:
		return fmt.Errorf("%w: changeSetBytes=%d must be at most %d, and relayCount=%d at most %d", ErrInvalidMessage,
			max(len(m.ChangeSet), int(m.ChangeSetBytes)), MaxChangeSetBytes, len(m.RelayTo), membership.MaxOperatorCount)
	case m.Entry != nil && (m.Round == 0 || m.Entry.Round != m.Round-1):
		return fmt.Errorf("%w: timeouts of round=%d do not open round=%d", ErrInvalidMessage, m.Entry.Round, m.Round)
	case m.Vote != nil && (m.Vote.Vote.Epoch != m.Epoch || m.Vote.Vote.Round != m.Round),
		m.Observed != nil && m.Observed.Vote.Epoch != m.Epoch,
		m.Header != nil && m.Header.Epoch != m.Epoch,
		m.Lock != nil && (m.Lock.Header.Epoch != m.Epoch || m.Lock.Prepares.Round > m.Round):
		return fmt.Errorf("%w: a vote, header or lock does not belong to epoch=%d round=%d", ErrInvalidMessage, m.Epoch, m.Round)
	case m.Vote != nil && len(m.Vote.Share) > aggregate.ShareBytes, m.Observed != nil && len(m.Observed.Share) > aggregate.ShareBytes:
		return fmt.Errorf("%w: a share exceeds %d bytes", ErrInvalidMessage, aggregate.ShareBytes)
	case !m.hasRequiredFields():
		return fmt.Errorf("%w: kind=%d is unknown or lacks a required field", ErrInvalidMessage, m.Kind)
	}
	return nil
}

func (m *Message) hasRequiredFields() bool {
	switch m.Kind {
	case KindProposal:
		return m.hasVote(certificate.Proposal) && m.Header != nil
	case KindVote:
		return m.hasVote(certificate.Prepare) || m.hasVote(certificate.Commit)
	case KindTimeout:
		return m.hasVote(certificate.Timeout) && m.Vote.Vote.HeaderHash == signing.Hash{}
	case KindTimeouts:
		return m.Quorum != nil && m.Quorum.Round == m.Round
	case KindPrepared:
		return m.Lock != nil && m.Lock.Prepares.Round == m.Round
	case KindDecision:
		return m.Header != nil && m.Quorum != nil
	case KindPosition, KindLockReport, KindBuilding:
		return true
	case KindStore, KindStored:
		return m.Lock != nil
	case KindFetch:
		return m.Header != nil
	case KindChangeSet:
		return m.Header != nil && len(m.ChangeSet) > 0
	case KindQuery:
		return m.Nonce != nil
	case KindAnswer:
		return m.Nonce != nil && m.Incarnation != nil
	case KindObserved:
		return m.Observed != nil
	default:
		return false
	}
}

func (m *Message) hasVote(voteType certificate.VoteType) bool {
	return m.Vote != nil && m.Vote.Vote.Type == voteType
}
