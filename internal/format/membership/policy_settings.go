package membership

import (
	"fmt"
	"time"
)

// maxRoundTimeout bounds PolicySettings.RoundTimeout. With a much longer one, an offline proposer
// would also delay the epoch that corrects it.
const maxRoundTimeout = time.Minute

// PolicySettings holds the parameters of a [Policy] that the admins may change.
//
// Servers apply a change at different times. The parameters by which one server judges another's
// attestations and audits are therefore not among them, and neither is ShardBits.
type PolicySettings struct {
	HolderCount           int           `cbor:"2,keyasint" json:"holder_count"`
	ReceiptCount          int           `cbor:"3,keyasint" json:"receipt_count"`
	RepairThreshold       int           `cbor:"4,keyasint" json:"repair_threshold"`
	RankedHolderCount     int           `cbor:"5,keyasint" json:"ranked_holder_count"`
	ConcurrentRepairCount int           `cbor:"6,keyasint" json:"concurrent_repair_count"`
	RoundTimeout          time.Duration `cbor:"12,keyasint" json:"round_timeout_ns"`
	UnavailableDelay      time.Duration `cbor:"20,keyasint" json:"unavailable_delay_ns"`
	SurplusDelay          time.Duration `cbor:"24,keyasint" json:"surplus_delay_ns"`
	RetentionPeriod       time.Duration `cbor:"26,keyasint" json:"retention_period_ns"`
	TakeoverDelay         time.Duration `cbor:"27,keyasint" json:"takeover_delay_ns"`
}

// Settings returns the changeable parameters of p.
func (p Policy) Settings() PolicySettings {
	return PolicySettings{
		HolderCount: p.HolderCount, ReceiptCount: p.ReceiptCount, RepairThreshold: p.RepairThreshold,
		RankedHolderCount: p.RankedHolderCount, ConcurrentRepairCount: p.ConcurrentRepairCount,
		RoundTimeout: p.RoundTimeout, UnavailableDelay: p.UnavailableDelay, SurplusDelay: p.SurplusDelay,
		RetentionPeriod: p.RetentionPeriod, TakeoverDelay: p.TakeoverDelay,
	}
}

func (s PolicySettings) applyTo(p Policy) Policy {
	p.HolderCount = s.HolderCount
	p.ReceiptCount = s.ReceiptCount
	p.RepairThreshold = s.RepairThreshold
	p.RankedHolderCount = s.RankedHolderCount
	p.ConcurrentRepairCount = s.ConcurrentRepairCount
	p.RoundTimeout = s.RoundTimeout
	p.UnavailableDelay = s.UnavailableDelay
	p.SurplusDelay = s.SurplusDelay
	p.RetentionPeriod = s.RetentionPeriod
	p.TakeoverDelay = s.TakeoverDelay
	return p
}

// Validate checks that every parameter is in its range.
func (s PolicySettings) Validate() error {
	if s.RoundTimeout > maxRoundTimeout {
		return fmt.Errorf("policy: RoundTimeout=%v must be at most %v", s.RoundTimeout, maxRoundTimeout)
	}
	return s.applyTo(DefaultPolicy()).Validate()
}

// ResolvePolicy returns the policy that is in force with m, in an archive whose genesis has genesisPolicy.
func (m *Membership) ResolvePolicy(genesisPolicy Policy) Policy {
	if m.PolicySettings == nil {
		return genesisPolicy
	}
	return m.PolicySettings.applyTo(genesisPolicy)
}
