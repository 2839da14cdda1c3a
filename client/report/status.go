// Package report defines the reports on a mesh that the client library and a server's JSON API return.
// docs/manual/api.md describes their JSON form.
package report

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// MaxReportedShardCount bounds Repair.Shards.
const MaxReportedShardCount = 100

// Status is one server's report on the mesh: the answer of /v1/status.
type Status struct {
	Archive   string        `json:"archive"`
	ArchiveID identity.Hash `json:"archive_id"`
	// Server is the server that reports.
	Server Server `json:"server"`
	EpochReport
	Freshness
	// HaltReason is empty unless the reporting server has halted because of another history or a recovery.
	HaltReason   string         `json:"halt_reason,omitempty"`
	AgeSeconds   float64        `json:"age_seconds"`
	Consensus    Consensus      `json:"consensus"`
	ServerCounts map[string]int `json:"server_counts"`
	// OperatorCount is the number of operators with an active server. A sole operator audits itself.
	OperatorCount int    `json:"operator_count"`
	Repair        Repair `json:"repair"`
	// SupersededFileCount and SupersededByteCount total the distinct contents that only superseded versions have.
	SupersededFileCount int64 `json:"superseded_file_count"`
	SupersededByteCount int64 `json:"superseded_byte_count"`
}

// Consensus describes the work on the next epoch.
type Consensus struct {
	// Phase is this server's own part: "not-voting", "restarting", "incomplete", "idle", "voting" or "stalled".
	Phase              string `json:"phase"`
	Round              uint64 `json:"round"`
	IsStalled          bool   `json:"stalled"`
	Explanation        string `json:"explanation"`
	PendingChangeCount int    `json:"pending_change_count"`
	VoterCount         int    `json:"voter_count"`
	QuorumSize         int    `json:"quorum_size"`
	// QuorumMargin is the number of further voters that may fail. It is negative without a quorum.
	QuorumMargin  int      `json:"quorum_margin"`
	MissingVoters []Server `json:"missing_voters"`
	// WitnessCount is the number of servers that store a sole voter's locks. A majority of them is part of the quorum.
	WitnessCount     int      `json:"witness_count,omitempty"`
	MissingWitnesses []Server `json:"missing_witnesses,omitempty"`
	// LacksReceiptQuorum means that too few operators are online to store a new file.
	LacksReceiptQuorum bool `json:"lacks_receipt_quorum,omitempty"`
	// FullOperators names the operators whose online servers are all full, if a new file needs a copy at one of them.
	FullOperators []string `json:"full_operators,omitempty"`
	// UnavailableOperators is the same for those whose servers with space all drain or fail reads of their public URL.
	UnavailableOperators []string `json:"unavailable_operators,omitempty"`
}

// CountLackingWitnesses returns how many witnesses must return before the sole voter can save.
func (c Consensus) CountLackingWitnesses() int {
	return max(0, len(c.MissingWitnesses)-c.WitnessCount/2)
}

// CountAvailableVoters returns the number of voters that are not missing.
func (c Consensus) CountAvailableVoters() int {
	return c.QuorumSize + c.QuorumMargin + c.CountLackingWitnesses()
}

// Repair describes the replication of the archive. Holders are audited, distinct operators.
type Repair struct {
	// Health is the result of [Repair.ClassifyHealth].
	Health Health `json:"health"`
	// IsStarting is set while the server waits for audit verdicts, so that holder counts may be too low.
	IsStarting   bool `json:"starting"`
	HolderTarget int  `json:"holder_target"`
	// FilesByHolderCount has, at index n, the number of distinct files with n holders.
	FilesByHolderCount []int64 `json:"files_by_holder_count"`
	// A file is at risk with fewer than SafeHolderCount holders.
	SafeHolderCount int   `json:"safe_holder_count"`
	AtRiskFileCount int64 `json:"at_risk_file_count"`
	// Of the files at risk, NoHolderFileCount have no holder, and CopiedFileCount lack only audits of their new copies.
	NoHolderFileCount int64 `json:"no_holder_file_count"`
	CopiedFileCount   int64 `json:"copied_file_count"`
	// Of the files at risk, UnknownFileCount may have more holders than are counted, since a server has not sent
	// a part of its inventory. They are not among those without a holder.
	UnknownFileCount int64 `json:"unknown_file_count,omitempty"`
	// UnknownSafeFileCount safe files below HolderTarget may have more holders for the same reason.
	UnknownSafeFileCount int64 `json:"unknown_safe_file_count,omitempty"`
	// NewFileCount files have too few holders, but are not at risk, since their first audits are not due.
	NewFileCount int64 `json:"new_file_count"`
	// LacksOperators means that fewer than SafeHolderCount operators have a verified server.
	LacksOperators bool `json:"lacks_operators"`
	// Incident is the current or latest one since the server started.
	Incident Incident `json:"incident,omitzero"`
	// Shards lists the shards at risk, fewest holders first.
	Shards []Shard `json:"shards_at_risk"`
	// RepairCount is the number of shard copies in progress in the mesh.
	RepairCount    int   `json:"repair_count"`
	RemainingBytes int64 `json:"remaining_bytes"`
	// EstimatedFinish is zero if no repair runs or no rate is known yet.
	EstimatedFinish time.Time `json:"estimated_finish,omitzero"`
}

// Shard describes a shard at risk.
type Shard struct {
	Shard         uint32 `json:"shard"`
	HolderCount   int    `json:"holder_count"`
	FileCount     int64  `json:"file_count"`
	RepairerCount int    `json:"repairer_count"`
	// Paths names some of the shard's files at risk.
	Paths []string `json:"paths"`
	// VersionEpochs has, for each of Paths, the epoch that added the version at risk, or 0 for the current version.
	VersionEpochs []uint64 `json:"version_epochs,omitempty"`
}

// EpochReport describes a certified epoch: the answer of /v1/epoch and /v1/epochs/NUMBER.
type EpochReport struct {
	Epoch          uint64        `json:"epoch"`
	Time           time.Time     `json:"time"`
	HeaderHash     identity.Hash `json:"header_hash"`
	ParentHash     identity.Hash `json:"parent_hash"`
	ManifestRoot   identity.Hash `json:"manifest_root"`
	MembershipRoot identity.Hash `json:"membership_root"`
	FileCount      uint64        `json:"file_count"`
	ByteCount      uint64        `json:"byte_count"`
	Round          uint64        `json:"round"`
	SignerCount    int           `json:"signer_count"`
	// VoterCount is the size of the voter set that certified this epoch.
	VoterCount int `json:"voter_count"`
	QuorumSize int `json:"quorum_size"`
}
