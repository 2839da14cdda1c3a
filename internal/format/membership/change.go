package membership

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ChangeKind selects what a [Change] does, which fields it uses and who must sign it.
type ChangeKind string

// The kinds of change. "Governance" is the admin threshold plus two other operators (fewer where fewer exist).
const (
	// AdmitOperator uses Admission. Signers: governance and the new operator.
	AdmitOperator ChangeKind = "admit-operator"
	// RemoveOperator removes an operator and its servers. Signers: the operator, or governance.
	RemoveOperator ChangeKind = "remove-operator"
	// SetOperatorLimits uses CapacityBytes and ServerQuota. Signers: the admins and the operator.
	SetOperatorLimits ChangeKind = "set-operator-limits"
	// RotateOperatorKey uses Keys[0]. Signers: the new key, and the old key or governance.
	RotateOperatorKey ChangeKind = "rotate-operator-key"
	// ReinstateOperator lifts the restrictions that an exclusion set. Signers: the admins.
	ReinstateOperator ChangeKind = "reinstate-operator"
	// EditServers removes the servers in Keys and adds Servers. Signers: the operator, plus the
	// admins to add one after an exclusion, beyond its allowance of keys, or with a region or rate
	// that none of its servers has. Governance may remove servers without the operator.
	EditServers ChangeKind = "edit-servers"
	// SetVoterCandidates uses Keys as the standby list. Signers: the operator.
	SetVoterCandidates ChangeKind = "set-voter-candidates"
	// ClaimVote makes the candidate Keys[0] the operator's voter. It states that the server
	// holds the epoch in CaughtUpEpoch. From format 4 it may have Registration. Signers: that server.
	ClaimVote ChangeKind = "claim-vote"
	// SetAdmins uses Keys and Threshold. Signers: the current admins, and the new admins.
	SetAdmins ChangeKind = "set-admins"
	// AddPublisher uses Keys[0] and, from format 4, PublisherName and PathPrefixes. Signers: the admins.
	AddPublisher ChangeKind = "add-publisher"
	// RevokePublisher uses Keys[0]. Signers: the admins.
	RevokePublisher ChangeKind = "revoke-publisher"
	// PurgeObjects uses Versions or, in format 1, IDs. Signers: the admins.
	PurgeObjects ChangeKind = "purge-objects"
	// UpgradeFormat raises the archive's format to Format. Signers: the admins.
	UpgradeFormat ChangeKind = "upgrade-format"
)

// The kinds of change that require format 2.
const (
	// SetRegions replaces the region list with Regions, and sets the region and link rate of each
	// of Servers, which may belong to any operators. Signers: the admins.
	SetRegions ChangeKind = "set-regions"
	// SetAddress uses Address. Signers: the admins.
	SetAddress ChangeKind = "set-address"
	// SetPolicy uses Policy. Signers: the admins.
	SetPolicy ChangeKind = "set-policy"
	// UpdateServers sets the region, link rate and capacity of each of Servers. Signers: the operator,
	// plus the admins for a region or rate that none of its servers has.
	UpdateServers ChangeKind = "update-servers"
	// SetVoting uses NonVoting. Signers: the operator or governance to end the voting, the operator
	// and the admins to start it.
	SetVoting ChangeKind = "set-voting"
	// SetOperatorPrefix uses Prefix. Signers: governance.
	SetOperatorPrefix ChangeKind = "set-operator-prefix"
)

// UpdatePublisher gives the publisher Keys[0] the PublisherName and PathPrefixes. It requires format 4. Signers: the admins.
const UpdatePublisher ChangeKind = "update-publisher"

// usesAdminRevision reports whether a change of this kind names [Membership.AdminRevision].
func (k ChangeKind) usesAdminRevision() bool {
	return slices.Contains([]ChangeKind{SetAdmins, PurgeObjects, UpgradeFormat, SetRegions, SetAddress, SetPolicy, UpdatePublisher}, k)
}

// MaxEndorsementCount bounds the signatures on one change.
const MaxEndorsementCount = 2*MaxAdminCount + 8

// VoteClaimEpochCount is the number of epochs by which a server that claims a vote may lag.
const VoteClaimEpochCount = 64

// NewServer names a server key that an operator certifies.
type NewServer struct {
	Key  signing.PublicKey `cbor:"1,keyasint" json:"id"`
	Name string            `cbor:"2,keyasint" json:"name"`
	// Region, LinkMbit and CapacityBytes are as in [Server]. They require format 2.
	Region        string `cbor:"3,keyasint,omitempty" json:"region,omitempty"`
	LinkMbit      int    `cbor:"4,keyasint,omitempty" json:"link_mbit_s,omitempty"`
	CapacityBytes int64  `cbor:"5,keyasint,omitempty" json:"capacity_bytes,omitempty"`
}

// Admission describes a new operator. Its servers become its voter candidates, in order.
type Admission struct {
	Key           signing.PublicKey `cbor:"1,keyasint" json:"key"`
	Name          string            `cbor:"2,keyasint" json:"name"`
	Prefix        string            `cbor:"3,keyasint" json:"prefix"`
	CapacityBytes int64             `cbor:"4,keyasint" json:"capacity_bytes"`
	ServerQuota   int               `cbor:"5,keyasint" json:"server_quota"`
	Servers       []NewServer       `cbor:"6,keyasint" json:"servers"`
	// NonVoting requires format 2.
	NonVoting bool `cbor:"7,keyasint,omitempty" json:"non_voting,omitempty"`
}

// Change is one edit of the membership.
type Change struct {
	Kind           ChangeKind `cbor:"1,keyasint" json:"kind"`
	LastValidEpoch uint64     `cbor:"2,keyasint" json:"last_valid_epoch"`
	// Operator names the operator that the change is about, for the kinds that edit one.
	Operator string `cbor:"3,keyasint,omitempty" json:"operator,omitempty"`
	// Revision is that operator's Revision or, for a change of the admins, the purges or the
	// archive's settings, the AdminRevision.
	// RemoveOperator may name an earlier one, and so may a decision of governance: see [Operator.GovernanceRevision].
	Revision      uint64                  `cbor:"4,keyasint,omitempty" json:"revision,omitempty"`
	Admission     *Admission              `cbor:"5,keyasint,omitempty" json:"admission,omitempty"`
	Servers       []NewServer             `cbor:"6,keyasint,omitempty" json:"servers,omitempty"`
	Keys          []signing.PublicKey     `cbor:"7,keyasint,omitempty" json:"keys,omitempty"`
	Threshold     int                     `cbor:"8,keyasint,omitempty" json:"threshold,omitempty"`
	CapacityBytes int64                   `cbor:"9,keyasint,omitempty" json:"capacity_bytes,omitempty"`
	ServerQuota   int                     `cbor:"10,keyasint,omitempty" json:"server_quota,omitempty"`
	CaughtUpEpoch uint64                  `cbor:"11,keyasint,omitempty" json:"caught_up_epoch,omitempty"`
	IDs           []signing.Hash          `cbor:"12,keyasint,omitempty" json:"ids,omitempty"`
	Format        int                     `cbor:"13,keyasint,omitempty" json:"format,omitempty"`
	Regions       []string                `cbor:"14,keyasint,omitempty" json:"regions,omitempty"`
	Address       string                  `cbor:"15,keyasint,omitempty" json:"address,omitempty"`
	Policy        *PolicySettings         `cbor:"16,keyasint,omitempty" json:"policy,omitempty"`
	NonVoting     bool                    `cbor:"17,keyasint,omitempty" json:"non_voting,omitempty"`
	Prefix        string                  `cbor:"18,keyasint,omitempty" json:"prefix,omitempty"`
	PublisherName string                  `cbor:"19,keyasint,omitempty" json:"publisher_name,omitempty"`
	PathPrefixes  []string                `cbor:"20,keyasint,omitempty" json:"path_prefixes,omitempty"`
	Versions      []PurgedVersion         `cbor:"24,keyasint,omitempty" json:"versions,omitempty"`
	Registration  *aggregate.Registration `cbor:"25,keyasint,omitempty" json:"registration,omitempty"`
}

// MessageType implements [signing.Message].
func (Change) MessageType() string { return "membership-change/1" }

// isGovernable reports whether governance may make c, a change of an operator, without that operator's key.
func (c Change) isGovernable() bool {
	return slices.Contains([]ChangeKind{RemoveOperator, RotateOperatorKey, ReinstateOperator, SetOperatorPrefix}, c.Kind) ||
		(c.Kind == EditServers && len(c.Servers) == 0) || (c.Kind == SetVoting && c.NonVoting)
}

// Subject identifies what the change edits. Changes with equal subjects conflict.
func (c Change) Subject() string {
	switch {
	case c.Admission != nil:
		return "operator " + c.Admission.Name
	case c.Operator != "":
		return "operator " + c.Operator
	case (c.Kind == AddPublisher || c.Kind == RevokePublisher) && len(c.Keys) > 0:
		return "publisher " + c.Keys[0].String()
	case c.Kind == SetWitnesses:
		return "witnesses"
	default:
		return "admins"
	}
}

// Endorsement is one detached signature of a [Change].
type Endorsement struct {
	Signer    signing.PublicKey `cbor:"1,keyasint" json:"signer"`
	Signature signing.Signature `cbor:"2,keyasint" json:"signature"`
}

// SignedChange is a change with the signatures collected so far.
type SignedChange struct {
	Change       Change        `cbor:"1,keyasint" json:"change"`
	Endorsements []Endorsement `cbor:"2,keyasint" json:"endorsements"`
}

// Endorse returns s with the signatures of keys added. A repeated key signs once.
func (s SignedChange) Endorse(archiveID signing.Hash, keys ...signing.PrivateKey) SignedChange {
	s.Endorsements = slices.Clone(s.Endorsements)
	for _, key := range keys {
		s.Endorsements = slices.DeleteFunc(s.Endorsements, func(e Endorsement) bool { return e.Signer == key.Public() })
		s.Endorsements = append(s.Endorsements, Endorsement{key.Public(), signing.Sign(key, archiveID, s.Change).Signature})
	}
	return s
}

// NewVoteClaim returns the change by which a server that holds caughtUpEpoch becomes the
// voter of the named operator, either as its first voter or as a standby.
func NewVoteClaim(archiveID signing.Hash, serverKey signing.PrivateKey, operatorName string, caughtUpEpoch uint64) SignedChange {
	return SignedChange{Change: Change{
		Kind: ClaimVote, LastValidEpoch: caughtUpEpoch + VoteClaimEpochCount, Operator: operatorName,
		Keys: []signing.PublicKey{serverKey.Public()}, CaughtUpEpoch: caughtUpEpoch,
	}}.Endorse(archiveID, serverKey)
}
