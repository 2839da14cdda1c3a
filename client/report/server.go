package report

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// Server describes one server.
type Server struct {
	ID       identity.PublicKey `json:"id"`
	Name     string             `json:"name"`
	Operator string             `json:"operator"`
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
	// HasAdoptedTree means that the server serves an existing directory, from which only its operator can delete a purged file.
	HasAdoptedTree bool `json:"adopted_tree,omitempty"`
}

// Holders lists a file's audited holders: the answer of /v1/holders.
type Holders struct {
	BLAKE3 identity.Hash `json:"blake3"`
	Size   int64         `json:"size"`
	// Holders lists the audited holders, which belong to OperatorCount operators.
	Holders              []Server `json:"holders"`
	OperatorCount        int      `json:"operator_count"`
	ClaimedOperatorCount int      `json:"claimed_operator_count"`
	// UnknownOperatorCount further operators may be holders: their servers did not send the part of their inventory that decides it.
	UnknownOperatorCount int `json:"unknown_operator_count,omitempty"`
}
