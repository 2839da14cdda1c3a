// Package membership defines who belongs to an archive: its genesis, admins, publishers,
// operators and servers, and the signed changes that edit them.
//
// Invariants: an operator has at most one vote and a network prefix carries at most one;
// operators and servers are never deleted, so their indexes and keys are never reused.
package membership

import (
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on a membership. Removed and excluded entries count, since they keep their indexes.
const (
	MaxOperatorCount  = 4096
	MaxServerCount    = 32768
	MaxPublisherCount = 4096
	MaxAdminCount     = 64
	MaxPurgeCount     = 65536
	MaxNameLength     = 100
	// MaxEncodedBytes bounds the encoding of a membership or a genesis.
	MaxEncodedBytes = 16 << 20
)

// ServerState is the certified state of a server.
type ServerState uint8

// The certified states. Excluded (by evidence) and removed (by decision) are final.
const (
	ServerActive ServerState = iota
	ServerExcluded
	ServerRemoved
)

// Server is one admitted server key.
type Server struct {
	Key           signing.PublicKey `cbor:"1,keyasint"`
	Name          string            `cbor:"2,keyasint"`
	OperatorIndex int               `cbor:"3,keyasint"`
	State         ServerState       `cbor:"4,keyasint,omitempty"`
	// VoteSuspended is set when two incarnations of this key signed conflicting votes.
	VoteSuspended bool `cbor:"5,keyasint,omitempty"`
	// Region is one of [Membership.Regions], or empty if it is unknown.
	Region string `cbor:"6,keyasint,omitempty"`
	// LinkMbit is the rate at which the server can send, in Mbit/s, or 0 if it is unknown.
	LinkMbit int `cbor:"7,keyasint,omitempty"`
	// CapacityBytes sets the server's part of its operator's share. It is 0 if it is unknown.
	CapacityBytes int64 `cbor:"8,keyasint,omitempty"`
	// DoubleVoteApplied is set, from format 3, once a double vote of this key can have no further effect.
	DoubleVoteApplied bool `cbor:"9,keyasint,omitempty"`
	// VoteEndedEpoch is, from format 3, the epoch in which this key last ceased to be a voter, or 0.
	VoteEndedEpoch uint64 `cbor:"10,keyasint,omitempty"`
	// AggregationKey is set once, from format 4, by a claim of the vote.
	AggregationKey aggregate.PublicKey `cbor:"11,keyasint,omitempty"`
}

// Operator is one admitted institution: the unit of every count.
type Operator struct {
	Key  signing.PublicKey `cbor:"1,keyasint"`
	Name string            `cbor:"2,keyasint"`
	// Prefix is the /24 or /48 that the admins certified, in canonical CIDR notation.
	Prefix        string `cbor:"3,keyasint"`
	CapacityBytes int64  `cbor:"4,keyasint"`
	// ServerQuota is the largest number of active servers.
	ServerQuota int `cbor:"5,keyasint"`
	// Voter is the key of the server that casts the operator's vote, or zero if none does.
	Voter signing.PublicKey `cbor:"6,keyasint"`
	// VoterEpoch is the epoch that last changed Voter.
	VoterEpoch uint64 `cbor:"7,keyasint,omitempty"`
	// VoterCandidates lists the servers that may claim the vote, in order of takeover.
	VoterCandidates []signing.PublicKey `cbor:"8,keyasint,omitempty"`
	// Revision counts the decisions about this operator. A change names it, so it applies once.
	Revision uint64 `cbor:"9,keyasint,omitempty"`
	Removed  bool   `cbor:"10,keyasint,omitempty"`
	// NeedsApproval is set by an exclusion: adding a server then needs the admins' signatures.
	NeedsApproval bool `cbor:"11,keyasint,omitempty"`
	// VoteBarred is set by a double vote, until the admins reinstate the operator.
	VoteBarred bool `cbor:"12,keyasint,omitempty"`
	// NonVoting is set for an operator that stores, serves and audits, but does not vote.
	NonVoting bool `cbor:"13,keyasint,omitempty"`
	// GovernanceRevision is, from format 3, the Revision after the last change that the admins signed.
	// A decision of governance may name any revision from it on, so the operator's key cannot invalidate one.
	GovernanceRevision uint64 `cbor:"14,keyasint,omitempty"`
	// FormerKeys lists the keys that were replaced in format 3. No operator may have one of them again.
	FormerKeys []signing.PublicKey `cbor:"15,keyasint,omitempty"`
}

// HasVoter reports whether one of the operator's servers votes.
func (o Operator) HasVoter() bool { return o.Voter != signing.PublicKey{} }

// Purge orders the deletion of an object that was retired at or before Epoch.
type Purge struct {
	ID    signing.Hash `cbor:"1,keyasint"`
	Epoch uint64       `cbor:"2,keyasint"`
}

// Membership is the certified membership of one epoch. It is immutable once any method has
// been called, and then safe for concurrent use. [Editor] derives the next one.
type Membership struct {
	Admins         []signing.PublicKey `cbor:"1,keyasint"`
	AdminThreshold int                 `cbor:"2,keyasint"`
	// AdminRevision counts the changes that name it (see [Change.Revision]), so each applies once.
	AdminRevision uint64      `cbor:"3,keyasint,omitempty"`
	Publishers    []Publisher `cbor:"4,keyasint"`
	Operators     []Operator  `cbor:"5,keyasint"`
	Servers       []Server    `cbor:"6,keyasint"`
	Purges        []Purge     `cbor:"7,keyasint,omitempty"`
	// VoterChangeCount is, from format 3, the number of epochs that have changed the voter set.
	// FirstCountedEpoch is the first of them.
	VoterChangeCount  uint64 `cbor:"16,keyasint,omitempty"`
	FirstCountedEpoch uint64 `cbor:"17,keyasint,omitempty"`
	// Format is the archive's format, or 0 for format 1. Test it with [Membership.HasFormat].
	Format int `cbor:"8,keyasint,omitempty"`
	// Regions lists the regions that a server may name.
	Regions []string `cbor:"9,keyasint,omitempty"`
	// Address is the archive's stable base URL, without a trailing slash, or empty if it has none.
	Address string `cbor:"10,keyasint,omitempty"`
	// PolicySettings overrides part of the genesis policy, unless it is nil. See [Membership.ResolvePolicy].
	PolicySettings *PolicySettings `cbor:"11,keyasint,omitempty"`
	// CancelledLastValidEpoch expires, from format 3, every publication whose last valid epoch is at most this.
	CancelledLastValidEpoch uint64 `cbor:"12,keyasint,omitempty"`
	// BaseEpochs has one element for each recovery.
	BaseEpochs BaseEpochs `cbor:"30,keyasint,omitempty"`
	// Witnesses store the locks of a sole voter, from format 4. A change that makes the list invalid empties it.
	Witnesses []signing.PublicKey `cbor:"35,keyasint,omitempty"`
	// WitnessRevision counts the changes of kind [SetWitnesses], so each applies once.
	WitnessRevision uint64 `cbor:"36,keyasint,omitempty"`

	deriveOnce sync.Once
	derived    derivedIndexes
}

type derivedIndexes struct {
	root                 signing.Hash
	voters               VoterSet
	aggregationKeys      []aggregate.PublicKey
	serverIndexes        map[signing.PublicKey]int32
	activeServers        [][]int
	purgeEpochs          map[signing.Hash]uint64
	storingOperatorCount int
}

func (m *Membership) getIndexes() *derivedIndexes {
	m.deriveOnce.Do(func() {
		d := &m.derived
		d.root = signing.HashValue("membership/1", m)
		d.serverIndexes = make(map[signing.PublicKey]int32, len(m.Servers))
		d.activeServers = make([][]int, len(m.Operators))
		for index, server := range m.Servers {
			d.serverIndexes[server.Key] = int32(index)
			// The range check lets a caller compare the root of unverified bytes without a panic.
			if server.State == ServerActive && server.OperatorIndex >= 0 && server.OperatorIndex < len(m.Operators) {
				d.activeServers[server.OperatorIndex] = append(d.activeServers[server.OperatorIndex], index)
			}
		}
		for index, operator := range m.Operators {
			if operator.HasVoter() {
				d.voters = append(d.voters, operator.Voter)
			}
			if len(d.activeServers[index]) > 0 {
				d.storingOperatorCount++
			}
		}
		d.aggregationKeys = listAggregationKeys(m.Servers, d)
		d.purgeEpochs = make(map[signing.Hash]uint64, len(m.Purges))
		for _, purge := range m.Purges {
			d.purgeEpochs[purge.ID] = purge.Epoch
		}
	})
	return &m.derived
}

// Root returns the hash that an epoch header certifies.
func (m *Membership) Root() signing.Hash { return m.getIndexes().root }

// VoterSet returns the voters of the next epoch. The caller must not modify it.
func (m *Membership) VoterSet() VoterSet { return m.getIndexes().voters }

// OnlyExcludes reports whether m, a successor of previous, has its keys and purges, and no other
// change of a server's state than exclusions. The voters may differ, as they do after one is excluded.
func (m *Membership) OnlyExcludes(previous *Membership) bool {
	if m.Root() == previous.Root() {
		return true
	}
	isKeptOrExcluded := func(now, before Server) bool { return now.State == before.State || now.State == ServerExcluded }
	return m.AdminRevision == previous.AdminRevision && slices.EqualFunc(m.Publishers, previous.Publishers, Publisher.isEqual) &&
		slices.EqualFunc(m.Servers, previous.Servers, isKeptOrExcluded)
}

// FindServer returns the index of the server with key, in any state.
func (m *Membership) FindServer(key signing.PublicKey) (int, bool) {
	index, ok := m.getIndexes().serverIndexes[key]
	return int(index), ok
}

// UnknownOperator is the result of [Membership.FindServerOperator] for a key of no server.
const UnknownOperator = -1

// FindServerOperator returns the operator index of the server with the given key, or [UnknownOperator].
func (m *Membership) FindServerOperator(key signing.PublicKey) int {
	if index, ok := m.FindServer(key); ok {
		return m.Servers[index].OperatorIndex
	}
	return UnknownOperator
}

// FindAccount returns the operator whose budgets a message from key is charged to. A removed or
// excluded key may be stolen, so all such keys share [UnknownOperator] with the keys of no server.
func (m *Membership) FindAccount(key signing.PublicKey) int {
	if index, ok := m.FindServer(key); ok && m.Servers[index].State == ServerActive {
		return m.Servers[index].OperatorIndex
	}
	return UnknownOperator
}

// FindOperator returns the index of the operator with the given name, in any state.
func (m *Membership) FindOperator(name string) (int, bool) {
	index := slices.IndexFunc(m.Operators, func(operator Operator) bool { return operator.Name == name })
	return index, index >= 0
}

// ActiveServers returns the indexes of an operator's active servers. The caller must not modify them.
func (m *Membership) ActiveServers(operatorIndex int) []int {
	return m.getIndexes().activeServers[operatorIndex]
}

// StoringOperatorCount returns the number of operators with an active server.
func (m *Membership) StoringOperatorCount() int { return m.getIndexes().storingOperatorCount }

// IsPurged reports whether the admins ordered the deletion of the object that was retired at retiredEpoch.
func (m *Membership) IsPurged(id signing.Hash, retiredEpoch uint64) bool {
	return m.FindPurgeEpoch(id, retiredEpoch, 0) != 0
}

// IsVoteEligible reports whether the operator may have a voter: it is not removed, barred or
// non-voting, and the vote of its prefix is its own. That vote stays with the operator that holds
// it. While nobody does, it belongs to the earliest member in the prefix that is not non-voting.
func (m *Membership) IsVoteEligible(operatorIndex int) bool {
	operator := m.Operators[operatorIndex]
	if operator.Removed || operator.VoteBarred || operator.NonVoting {
		return false
	}
	if operator.HasVoter() {
		return true
	}
	for index, other := range m.Operators {
		hasPriority := index < operatorIndex && !other.Removed && !other.NonVoting
		if other.Prefix == operator.Prefix && (hasPriority || other.HasVoter()) {
			return false
		}
	}
	return true
}

// VoterSet lists the voting servers' keys, one per operator, in operator order.
type VoterSet []signing.PublicKey

// QuorumSize returns the number of signatures in a certificate of this set.
func (v VoterSet) QuorumSize() int { return QuorumSize(len(v)) }
