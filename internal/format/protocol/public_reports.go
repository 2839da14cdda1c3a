package protocol

import "github.com/auditable-mirror-mesh/mirrormesh/client/report"

// These types are defined in a public package, because the client library returns them.
//
//nolint:revive // That package documents them.
type (
	StatusReport    = report.Status
	EpochReport     = report.EpochReport
	ServerReport    = report.Server
	HoldersReport   = report.Holders
	ConsensusReport = report.Consensus
	RepairReport    = report.Repair
	ShardReport     = report.Shard
	Freshness       = report.Freshness
	Incident        = report.Incident
)

// MaxReportedShardCount is defined with them.
const MaxReportedShardCount = report.MaxReportedShardCount
