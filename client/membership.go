package client

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Membership lists the members and settings of an archive in one epoch. Only a [Client] creates
// one. It must not be modified, and is safe for concurrent use.
type Membership struct {
	// AdminThreshold of the Admins must sign a decision of the admins.
	Admins         []PublicKey
	AdminThreshold int
	// AdminRevision counts the changes of the admins, the purges and the settings.
	AdminRevision uint64
	// Publishers, Operators and Servers include the former ones, so that an index never changes.
	Publishers []PublisherKey
	Operators  []Operator
	Servers    []Server
	// Purges lists the purges of format 1. Later ones are in [File.PurgedEpoch].
	Purges []Purge
	// VoterChangeCount is, from format 3, the number of epochs that have changed the voters.
	// FirstCountedEpoch is the first of them.
	VoterChangeCount  uint64
	FirstCountedEpoch uint64
	// Format is the archive's format, or 0 for format 1. Test it with [Membership.HasFormat].
	Format int
	// Regions lists the regions that a server may name.
	Regions []string
	// Address is the archive's stable base URL, without a trailing slash, or empty if it has none.
	Address string
	// PolicySettings is nil until the admins change the policy. See [Client.GetPolicySettings].
	PolicySettings *PolicySettings
	// CancelledLastValidEpoch is the last valid epoch up to which publishers have cancelled undecided changes of files.
	CancelledLastValidEpoch uint64
	// BaseEpochs lists the last epoch before each recovery.
	BaseEpochs []uint64
	// Witnesses are the servers that a sole voter needs a majority of to save. WitnessRevision counts their changes.
	Witnesses       []ServerID
	WitnessRevision uint64

	certified *membership.Membership
}

// PublisherKey is a key that may publish and retire files, unless it is revoked.
type PublisherKey struct {
	Key     PublicKey
	Revoked bool
	// Name is optional. Prefixes lists the directories that the key may change, or is empty for all.
	Name     string
	Prefixes []string
}

// Operator is an admitted institution.
type Operator struct {
	Key  PublicKey
	Name string
	// Prefix is the /24 or /48 that the admins certified, in CIDR notation.
	Prefix        string
	CapacityBytes int64
	// ServerQuota is the largest number of active servers.
	ServerQuota int
	// Voter is the server that casts the operator's vote since VoterEpoch, or zero if none does.
	Voter      ServerID
	VoterEpoch uint64
	// VoterCandidates lists the servers that may claim the vote, in order of takeover.
	VoterCandidates []ServerID
	// Revision counts the changes of this operator.
	Revision uint64
	Removed  bool
	// NeedsApproval is set by an exclusion: adding a server then needs the admins' signatures.
	NeedsApproval bool
	// VoteBarred is set by a double vote, until the admins reinstate the operator.
	VoteBarred bool
	// NonVoting is set for an operator that stores, serves and audits, but does not vote.
	NonVoting bool
	// GovernanceRevision is, from format 3, the Revision after the last change that the admins signed.
	GovernanceRevision uint64
	// FormerKeys lists the keys that were replaced in format 3.
	FormerKeys []PublicKey
}

// HasVoter reports whether a server casts the operator's vote.
func (o Operator) HasVoter() bool { return membership.Operator(o).HasVoter() }

// ServerState is the certified state of a [Server].
type ServerState uint8

// The states. Excluded (by evidence) and removed (by decision) are final.
const (
	ServerActive   = ServerState(membership.ServerActive)
	ServerExcluded = ServerState(membership.ServerExcluded)
	ServerRemoved  = ServerState(membership.ServerRemoved)
)

// Server is an admitted server. [Client.FetchServers] returns the results of its audits.
type Server struct {
	Key  ServerID
	Name string
	// OperatorIndex is an index of [Membership.Operators].
	OperatorIndex int
	State         ServerState
	// VoteSuspended is set when two runs of the server signed conflicting votes.
	VoteSuspended bool
	// Region, LinkMbit and CapacityBytes are as in [ServerProfile].
	Region        string
	LinkMbit      int
	CapacityBytes int64
	// DoubleVoteApplied is set, from format 3, once a double vote of the server can have no further effect.
	DoubleVoteApplied bool
	// VoteEndedEpoch is, from format 3, the epoch in which the server last ceased to be a voter, or 0.
	VoteEndedEpoch uint64
	// AggregationKey is, from format 4, the key for aggregate signatures that the server has registered as a voter, in base64, or empty.
	AggregationKey string
}

// Purge orders the deletion of the content with the BLAKE3 hash ID, if it was retired at or before Epoch.
type Purge struct {
	ID    Hash
	Epoch uint64
}

// FindServer returns the index in m.Servers of the server with id, in any state.
func (m *Membership) FindServer(id ServerID) (int, bool) { return m.certified.FindServer(id) }

// FindOperator returns the index in m.Operators of the operator with name, in any state.
func (m *Membership) FindOperator(name string) (int, bool) { return m.certified.FindOperator(name) }

// ActiveServers returns the indexes in m.Servers of an operator's active servers.
func (m *Membership) ActiveServers(operatorIndex int) []int {
	return slices.Clone(m.certified.ActiveServers(operatorIndex))
}

// HasFormat reports whether the archive has format or a later one.
func (m *Membership) HasFormat(format int) bool { return m.certified.HasFormat(format) }

// IsPublisher reports whether key may publish.
func (m *Membership) IsPublisher(key PublicKey) bool { return m.certified.IsPublisher(key) }

// IsPurged reports whether one of m.Purges covers the content id that was retired in retiredEpoch.
func (m *Membership) IsPurged(id Hash, retiredEpoch uint64) bool {
	return m.certified.IsPurged(id, retiredEpoch)
}

// Root returns the hash by which an epoch's header names m.
func (m *Membership) Root() Hash { return m.certified.Root() }

// Encode returns the canonical encoding of docs/design/formats/membership.md.
func (m *Membership) Encode() []byte { return signing.Encode(m.certified) }

// FetchMembership returns the verified membership of the epoch that [Client.FindNewestEpoch] finds.
func (c *Client) FetchMembership(ctx context.Context) (*Membership, error) {
	members, err := c.session.FetchNewestMembership(ctx)
	if err != nil {
		return nil, err
	}
	return newMembership(members), nil
}

// PolicySettings holds the policy parameters that the admins may change. docs/manual/settings.md has their defaults.
type PolicySettings struct {
	// HolderCount is the number of distinct operators that hold each file.
	HolderCount int `json:"holder_count"`
	// ReceiptCount is the number of distinct operators that must store a file before it is saved.
	ReceiptCount int `json:"receipt_count"`
	// RepairThreshold is the audited holder count below which repair starts at once. At that count, it waits out a short outage.
	RepairThreshold int `json:"repair_threshold"`
	// RankedHolderCount is the number of best-ranked operators whose claims count for repair.
	RankedHolderCount int `json:"ranked_holder_count"`
	// ConcurrentRepairCount is the number of shards that one server repairs at a time.
	ConcurrentRepairCount int `json:"concurrent_repair_count"`
	// RoundTimeout is the timeout of an epoch's first round.
	RoundTimeout time.Duration `json:"round_timeout_ns"`
	// UnavailableDelay is how long a server is unverified before its shards are reassigned.
	UnavailableDelay time.Duration `json:"unavailable_delay_ns"`
	// SurplusDelay is how long an upload protects its shard from eviction, and the unit of a surplus copy's lifetime.
	SurplusDelay time.Duration `json:"surplus_delay_ns"`
	// RetentionPeriod is how long the bytes of a retired file are kept.
	RetentionPeriod time.Duration `json:"retention_period_ns"`
	// TakeoverDelay is how long a voter is unverified before a standby claims its vote.
	TakeoverDelay time.Duration `json:"takeover_delay_ns"`
}

// GetPolicySettings returns the settings that are in force with members.
func (c *Client) GetPolicySettings(members *Membership) PolicySettings {
	return PolicySettings(members.certified.ResolvePolicy(c.session.Genesis.Policy).Settings())
}
