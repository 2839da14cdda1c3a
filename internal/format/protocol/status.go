package protocol

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxReportedShardCount bounds RepairReport.Shards.
const MaxReportedShardCount = 100

// StatusReport is the answer of [StatusRoute].
type StatusReport struct {
	Archive   string       `json:"archive"`
	ArchiveID signing.Hash `json:"archive_id"`
	// Server is the server that reports.
	Server ServerReport `json:"server"`
	EpochReport
	AgeSeconds   float64         `json:"age_seconds"`
	Consensus    ConsensusReport `json:"consensus"`
	ServerCounts map[string]int  `json:"server_counts"`
	// OperatorCount is the number of operators with an active server. A sole operator audits itself.
	OperatorCount int          `json:"operator_count"`
	Repair        RepairReport `json:"repair"`
	// SupersededFileCount and SupersededByteCount total the distinct contents that only superseded versions have.
	SupersededFileCount int64 `json:"superseded_file_count"`
	SupersededByteCount int64 `json:"superseded_byte_count"`
}

// ConsensusReport describes the work on the next epoch.
type ConsensusReport struct {
	// Phase is this server's own part: "not-voting", "restarting", "idle", "voting" or "stalled".
	Phase              string `json:"phase"`
	Round              uint64 `json:"round"`
	IsStalled          bool   `json:"stalled"`
	Explanation        string `json:"explanation"`
	PendingChangeCount int    `json:"pending_change_count"`
	VoterCount         int    `json:"voter_count"`
	QuorumSize         int    `json:"quorum_size"`
	// QuorumMargin is the number of further voters that may fail. It is negative without a quorum.
	QuorumMargin  int            `json:"quorum_margin"`
	MissingVoters []ServerReport `json:"missing_voters"`
}

// RepairReport describes the replication of the archive. Holders are audited, distinct operators.
type RepairReport struct {
	// Health is the result of [RepairReport.ClassifyHealth].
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
	// NewFileCount files have too few holders, but are not at risk, since their first audits are not due.
	NewFileCount int64 `json:"new_file_count"`
	// LacksOperators means that fewer than SafeHolderCount operators have a verified server.
	LacksOperators bool `json:"lacks_operators"`
	// Incident is the current or latest one since the server started.
	Incident Incident `json:"incident,omitzero"`
	// Shards lists the shards at risk, fewest holders first.
	Shards []ShardReport `json:"shards_at_risk"`
	// RepairCount is the number of shard copies in progress in the mesh.
	RepairCount    int   `json:"repair_count"`
	RemainingBytes int64 `json:"remaining_bytes"`
	// EstimatedFinish is zero if no repair runs or no rate is known yet.
	EstimatedFinish time.Time `json:"estimated_finish,omitzero"`
}

// ShardReport describes a shard at risk.
type ShardReport struct {
	Shard         uint32 `json:"shard"`
	HolderCount   int    `json:"holder_count"`
	FileCount     int64  `json:"file_count"`
	RepairerCount int    `json:"repairer_count"`
	// Paths names some of the shard's files at risk.
	Paths []string `json:"paths"`
}
