package client

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// MembershipEdit says what a [MembershipChange] does. Set Kind, and the fields that its constant names.
type MembershipEdit struct {
	Kind EditKind `json:"kind"`
	// LastValidEpoch is the last epoch that may certify the edit. [Client.DraftMembershipChange] sets it.
	LastValidEpoch uint64 `json:"last_valid_epoch"`
	// Operator is the name of the operator to edit.
	Operator string `json:"operator,omitempty"`
	// Revision makes the edit apply only once. [Client.DraftMembershipChange] sets it.
	Revision  uint64          `json:"revision,omitempty"`
	Admission *Admission      `json:"admission,omitempty"`
	Servers   []ServerProfile `json:"servers,omitempty"`
	Keys      []PublicKey     `json:"keys,omitempty"`
	// Threshold is the new [Membership.AdminThreshold].
	Threshold int `json:"threshold,omitempty"`
	// CapacityBytes and ServerQuota are the operator's new limits.
	CapacityBytes int64 `json:"capacity_bytes,omitempty"`
	ServerQuota   int   `json:"server_quota,omitempty"`
	// CaughtUpEpoch is set only by a server that claims its operator's vote.
	CaughtUpEpoch uint64 `json:"caught_up_epoch,omitempty"`
	// IDs are the BLAKE3 hashes of the contents to purge.
	IDs []Hash `json:"ids,omitempty"`
	// Format, Regions, Address and Policy replace those settings of the [Membership].
	Format  int             `json:"format,omitempty"`
	Regions []string        `json:"regions,omitempty"`
	Address string          `json:"address,omitempty"`
	Policy  *PolicySettings `json:"policy,omitempty"`
	// NonVoting and Prefix replace those fields of the [Operator].
	NonVoting bool   `json:"non_voting,omitempty"`
	Prefix    string `json:"prefix,omitempty"`
	// PublisherName and PathPrefixes are the Name and Prefixes of a [PublisherKey].
	PublisherName string          `json:"publisher_name,omitempty"`
	PathPrefixes  []string        `json:"path_prefixes,omitempty"`
	Versions      []PurgedVersion `json:"versions,omitempty"`
	// Registration is set only in a server's own claim of a vote.
	Registration *KeyRegistration `json:"registration,omitempty"`
}

// KeyRegistration is a server's key for aggregate signatures, with its proof of possession.
type KeyRegistration struct {
	Key   []byte `json:"key"`
	Proof []byte `json:"proof"`
}

// EditKind is the type of MembershipEdit.Kind.
type EditKind string

// The kinds of edit, each with the fields that it uses. docs/design/formats/membership.md lists who signs each.
const (
	EditAdmitOperator     = EditKind(membership.AdmitOperator)      // Admission
	EditRemoveOperator    = EditKind(membership.RemoveOperator)     // Operator
	EditReinstateOperator = EditKind(membership.ReinstateOperator)  // Operator
	EditOperatorLimits    = EditKind(membership.SetOperatorLimits)  // Operator, CapacityBytes, ServerQuota
	EditOperatorKey       = EditKind(membership.RotateOperatorKey)  // Operator, Keys[0]
	EditOperatorPrefix    = EditKind(membership.SetOperatorPrefix)  // Operator, Prefix
	EditVoting            = EditKind(membership.SetVoting)          // Operator, NonVoting
	EditVoterCandidates   = EditKind(membership.SetVoterCandidates) // Operator, Keys
	EditServers           = EditKind(membership.EditServers)        // Operator, Keys to remove, Servers to add
	EditServerProfiles    = EditKind(membership.UpdateServers)      // Operator, Servers
	EditAdmins            = EditKind(membership.SetAdmins)          // Keys, Threshold
	EditAddPublisher      = EditKind(membership.AddPublisher)       // Keys[0], PublisherName, PathPrefixes
	EditUpdatePublisher   = EditKind(membership.UpdatePublisher)    // Keys[0], PublisherName, PathPrefixes
	EditRevokePublisher   = EditKind(membership.RevokePublisher)    // Keys[0]
	EditPurge             = EditKind(membership.PurgeObjects)       // Versions, or IDs in format 1
	EditRegions           = EditKind(membership.SetRegions)         // Regions, Servers
	EditAddress           = EditKind(membership.SetAddress)         // Address
	EditPolicy            = EditKind(membership.SetPolicy)          // Policy
	EditFormat            = EditKind(membership.UpgradeFormat)      // Format; see [Client.CheckFormatSupport]
)

// Admission describes a new [Operator]. Its servers become its voter candidates, in order.
type Admission struct {
	Key  PublicKey `json:"key"`
	Name string    `json:"name"`
	// Prefix is the operator's /24 or /48, in CIDR notation.
	Prefix        string          `json:"prefix"`
	CapacityBytes int64           `json:"capacity_bytes"`
	ServerQuota   int             `json:"server_quota"`
	Servers       []ServerProfile `json:"servers"`
	// NonVoting requires format 2.
	NonVoting bool `json:"non_voting,omitempty"`
}

// ServerProfile describes a server in an edit. Its last three fields are optional, and require format 2.
type ServerProfile struct {
	Key  ServerID `json:"id"`
	Name string   `json:"name"`
	// Region is one of [Membership.Regions].
	Region string `json:"region,omitempty"`
	// LinkMbit is the rate at which the server can send, in Mbit/s.
	LinkMbit int `json:"link_mbit_s,omitempty"`
	// CapacityBytes sets the server's part of its operator's share.
	CapacityBytes int64 `json:"capacity_bytes,omitempty"`
}

// PurgedVersion names a retired version by the Path, AddedEpoch and BLAKE3 of its [File].
type PurgedVersion struct {
	Path       string `json:"path"`
	AddedEpoch uint64 `json:"added_epoch"`
	ID         Hash   `json:"blake3"`
}
