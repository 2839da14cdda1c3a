package protocol

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Routes that report one server's view. Their JSON carries no proof; docs/manual/api.md describes it.
const (
	EpochRoute    = "/v1/epoch"
	EpochsRoute   = "/v1/epochs/"
	ServersRoute  = "/v1/servers"
	HoldersRoute  = "/v1/holders/"
	EvidenceRoute = "/v1/evidence"
	StatusRoute   = "/v1/status"
	IdentityRoute = "/v1/identity"
	// AttestationsRoute takes a GET and returns encoded [Attestations].
	AttestationsRoute = "/v1/attestations"
)

// Attestations holds the signed statements from which a client derives each server's state.
type Attestations struct {
	Attestations []attestation.Signed `cbor:"1,keyasint,omitempty"`
	Evidence     []evidence.Evidence  `cbor:"2,keyasint,omitempty"`
}

// ErrorReport is the body of every failed request to a JSON route.
type ErrorReport struct {
	Error string `json:"error"`
}

// IdentityReport is the answer of [IdentityRoute].
type IdentityReport struct {
	ID          signing.PublicKey `json:"id"`
	PeerAddress string            `json:"peer_address"`
	PublicURL   string            `json:"public_url"`
	ArchiveID   signing.Hash      `json:"archive_id"`
	// LatestFormat is the highest archive format that the server's release reads. It is absent for format 1.
	LatestFormat int `json:"latest_format"`
	// Time is the server's uncorrected clock.
	Time time.Time `json:"time"`
}

// EpochReport is the answer of [EpochRoute] and [EpochsRoute].
type EpochReport struct {
	Epoch          uint64       `json:"epoch"`
	Time           time.Time    `json:"time"`
	HeaderHash     signing.Hash `json:"header_hash"`
	ParentHash     signing.Hash `json:"parent_hash"`
	ManifestRoot   signing.Hash `json:"manifest_root"`
	MembershipRoot signing.Hash `json:"membership_root"`
	FileCount      uint64       `json:"file_count"`
	ByteCount      uint64       `json:"byte_count"`
	Round          uint64       `json:"round"`
	SignerCount    int          `json:"signer_count"`
	// VoterCount is the size of the voter set that certified this epoch.
	VoterCount int `json:"voter_count"`
	QuorumSize int `json:"quorum_size"`
}

// ServerReport describes one server.
type ServerReport struct {
	ID       signing.PublicKey `json:"id"`
	Name     string            `json:"name"`
	Operator string            `json:"operator"`
	// Region and LinkMbit are the certified ones, or empty and 0 if they are unknown.
	Region   string `json:"region"`
	LinkMbit int    `json:"link_mbit_s"`
	// AssumedRegion and AssumedLinkMbit are what readers are told. They differ from those if auditors measure otherwise.
	AssumedRegion   string `json:"assumed_region"`
	AssumedLinkMbit int    `json:"assumed_link_mbit_s"`
	// State is "verified", "unverified", "excluded" or "removed".
	State string `json:"state"`
	// Cause is a stable identifier. Reason and Remedy are sentences.
	Cause        string    `json:"cause"`
	Reason       string    `json:"reason"`
	Remedy       string    `json:"remedy,omitempty"`
	PublicURL    string    `json:"public_url"`
	IsVoter      bool      `json:"voter"`
	Epoch        uint64    `json:"epoch"`
	AttestedAt   time.Time `json:"attested_at,omitzero"`
	LastPassAt   time.Time `json:"last_pass_at,omitzero"`
	PassCount    int       `json:"pass_count"`
	AuditorCount int       `json:"auditor_count"`
	// ClaimedShardCount is what the server attests, and AuditedShardCount the part that counts.
	ClaimedShardCount int  `json:"claimed_shard_count"`
	AuditedShardCount int  `json:"audited_shard_count"`
	RepairCount       int  `json:"repair_count"`
	IsFull            bool `json:"full"`
	IsDraining        bool `json:"draining"`
}

// ServersReport is the answer of [ServersRoute].
type ServersReport struct {
	Servers []ServerReport `json:"servers"`
}

// HoldersReport is the answer of [HoldersRoute].
type HoldersReport struct {
	BLAKE3 signing.Hash `json:"blake3"`
	Size   int64        `json:"size"`
	// Holders lists the audited holders, which belong to OperatorCount operators.
	Holders              []ServerReport `json:"holders"`
	OperatorCount        int            `json:"operator_count"`
	ClaimedOperatorCount int            `json:"claimed_operator_count"`
}

// EvidenceReport is the answer to a valid POST to [EvidenceRoute].
type EvidenceReport struct {
	Server      signing.PublicKey `json:"server"`
	Kind        string            `json:"kind"`
	Explanation string            `json:"explanation"`
}
