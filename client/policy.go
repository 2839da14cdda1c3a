package client

import "time"

// PolicySettings holds the policy parameters that the admins may change. docs/manual/settings.md has their defaults.
type PolicySettings struct {
	// HolderCount is the number of distinct operators that hold each file.
	HolderCount int `json:"holder_count"`
	// ReceiptCount is the number of distinct operators that must store a file before it is saved.
	ReceiptCount int `json:"receipt_count"`
	// RepairThreshold is the audited holder count at or below which repair starts at once.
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
	return PolicySettings(members.certified.ResolvePolicy(c.genesis.Policy).Settings())
}
