package epoch

import (
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Errors that an [Application] returns.
var (
	// ErrPending means that the work runs in the background. The application causes a [Machine.Tick]
	// at its end, and gives the result to the next call with the same arguments.
	ErrPending = errors.New("the work is in progress")
	// ErrNoProposal means that no change is pending.
	ErrNoProposal = errors.New("there is nothing to propose")
)

// Parent describes the certified epoch that a machine builds on.
type Parent struct {
	Epoch uint64
	// Voters and Witnesses are those of the next epoch. Only a sole voter has witnesses.
	Voters    membership.VoterSet
	Witnesses []signing.PublicKey
	// AggregationKeys are those of Voters.
	AggregationKeys []aggregate.PublicKey
	// Age is how long ago the epoch was certified.
	Age time.Duration
	// MaxBuildTime is how long a proposer may need, beyond a few round timeouts, to build on this epoch.
	MaxBuildTime time.Duration
}

// Config holds the fixed inputs of a [Machine].
type Config struct {
	Key signing.PublicKey
	// Incarnation is never shared with another Machine.
	Incarnation signing.Incarnation
	Signatures  Signatures
	Application Application
	// RequiredEpoch is an epoch that is known to be certified, from a source outside the disk of the
	// ledger and the voting state. The machine neither votes nor answers a query until it holds that
	// epoch, since the voters of an earlier one may be long replaced.
	RequiredEpoch uint64
	// RoundTimeout is the timeout of a round that follows no stalled round.
	RoundTimeout time.Duration
	// EpochInterval is the longest time between epochs.
	EpochInterval time.Duration
	// Anchor is the one on disk at the start.
	Anchor Anchor
	// IsStarting, if set, keeps Restart from finishing while it is true. Queries are sent and answered meanwhile.
	IsStarting func() bool
	// IsDisconnected, if set, reports whether the link to voter has failed. A full uplink causes
	// suspicion, but no disconnection. It affects latency only.
	IsDisconnected func(voter signing.PublicKey) bool
	// IsReplicating, if set, reports whether large changes reach the voters before they are proposed.
	// A round then allows no time for the transfer of a missing change set. It affects latency only.
	IsReplicating func() bool
}

// Application supplies the contents of epochs. Change sets are opaque, non-empty byte strings.
type Application interface {
	// BuildProposal returns a child of the last header passed to [Machine.Advance]. It may return
	// [ErrPending], or [ErrNoProposal] unless allowEmpty is set. The change set
	// exceeds targetBytes only if its first change does. The target halves with each stalled round.
	BuildProposal(allowEmpty bool, targetBytes int) (header certificate.Header, changeSet []byte, err error)
	// CheckProposal returns nil if changeSet leads from the parent to header. It uses no clock.
	// It may return [ErrPending].
	CheckProposal(header certificate.Header, changeSet []byte) error
	// IsTimely reports whether the time of a header that is proposed for the first time is plausible.
	IsTimely(header certificate.Header) bool
	// IsRefused reports whether local policy declines a valid change set that is proposed for the first time.
	IsRefused(changeSet []byte) bool
	// IsSuspected reports whether voter is believed to be down. It affects latency only.
	IsSuspected(voter signing.PublicKey) bool
	// IsExcluded reports whether this server holds evidence against server.
	IsExcluded(server signing.PublicKey) bool
	// IsHalted reports whether this server must sign nothing in the current epoch.
	IsHalted() bool
}

func (c Config) isDisconnected(voter signing.PublicKey) bool {
	return c.IsDisconnected != nil && voter != c.Key && c.IsDisconnected(voter)
}

// State is what a voter keeps on disk. Prepares are not part of it: Restart abstains from
// every round in which an earlier process may have prepared.
type State struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// Entry holds the timeouts that opened the current round. It is nil in round 0.
	Entry *certificate.Quorum `cbor:"2,keyasint,omitempty"`
	Lock  *Lock               `cbor:"3,keyasint,omitempty"`
	// ChangeSet belongs to the locked header.
	ChangeSet []byte `cbor:"4,keyasint,omitempty"`
}

// Envelope addresses a message. The caller does not modify To.
type Envelope struct {
	To      []signing.PublicKey
	Message *Message
}

// Decision is an epoch certificate with its change set. Neither has been verified.
type Decision struct {
	// From is the sender, which the caller passes to [Machine.Distrust] if the certificate is invalid.
	From        signing.PublicKey
	Certificate certificate.Certificate
	ChangeSet   []byte
}

// Hint says that Peer claims to hold the certificate of Epoch.
type Hint struct {
	Peer  signing.PublicKey
	Epoch uint64
}

// DoubleVote holds two verified votes of one key for one (epoch, round, type) and different headers.
type DoubleVote struct{ First, Second SignedVote }

// Effects is the output of one step. The caller performs them in the order of the fields.
type Effects struct {
	// Messages depend on no unsaved state.
	Messages []Envelope
	// State and then Anchor, if not nil, are synced to disk next. Until that has succeeded the caller sends
	// and commits nothing that follows, from this step or from a later one.
	State             *State
	Anchor            *Anchor
	MessagesAfterSave []Envelope
	// Decisions are candidates to verify and commit durably, before a call of [Machine.Advance].
	Decisions   []Decision
	EpochHints  []Hint
	DoubleVotes []DoubleVote
	// IsCongested is set if a round with a large proposal has ended without a prepare certificate although its proposer runs.
	IsCongested bool
}
