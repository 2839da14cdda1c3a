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
	Health          = report.Health
	Incident        = report.Incident
)

// Their constants.
const (
	MaxReportedShardCount = report.MaxReportedShardCount
	HealthUnknown         = report.HealthUnknown
	HealthAtRisk          = report.HealthAtRisk
	HealthBelowTarget     = report.HealthBelowTarget
	HealthGood            = report.HealthGood
)
