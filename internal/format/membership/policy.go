package membership

import (
	"fmt"
	"time"
)

// Policy holds the archive's protocol parameters. It is part of the genesis. The admins may
// later change those in [PolicySettings].
type Policy struct {
	// ShardBits is the length of the ID prefix that selects a file's shard.
	ShardBits int `cbor:"1,keyasint"`
	// HolderCount is the number of distinct operators that hold each shard.
	HolderCount int `cbor:"2,keyasint"`
	// ReceiptCount is the number of distinct operators whose receipts make an add valid.
	ReceiptCount int `cbor:"3,keyasint"`
	// RepairThreshold is the audited holder count below which repair starts at once. At that count, it waits out a short outage.
	RepairThreshold int `cbor:"4,keyasint"`
	// RankedHolderCount is the number of best-ranked operators whose claims count for repair.
	RankedHolderCount int `cbor:"5,keyasint"`
	// ConcurrentRepairCount is the number of shards that one server repairs at a time.
	ConcurrentRepairCount int `cbor:"6,keyasint"`
	// AuditorCount is the number of auditors of each server.
	AuditorCount int `cbor:"7,keyasint"`
	// SampleCount is the number of samples in a routine challenge.
	SampleCount int `cbor:"8,keyasint"`
	// RecoverySampleCount is the number of samples that a server passes after an audit loss.
	RecoverySampleCount int `cbor:"9,keyasint"`
	// ValidEpochCount is the number of epochs for which a receipt or a publication stays valid.
	ValidEpochCount uint64 `cbor:"10,keyasint"`

	// EpochInterval is the longest time between epochs.
	EpochInterval time.Duration `cbor:"11,keyasint"`
	// RoundTimeout is the timeout of an epoch's first round.
	RoundTimeout time.Duration `cbor:"12,keyasint"`
	// AttestationInterval is the longest time between a server's attestations.
	AttestationInterval time.Duration `cbor:"13,keyasint"`
	// AttestationMinInterval is the shortest time between attestations, retractions aside.
	AttestationMinInterval time.Duration `cbor:"14,keyasint"`
	// AuditInterval is the time between one auditor's routine challenges of one server.
	AuditInterval time.Duration `cbor:"15,keyasint"`
	// AuditTimeout is how long an auditor waits for a response.
	AuditTimeout time.Duration `cbor:"16,keyasint"`
	// PassLifetime is how long a passed audit counts.
	PassLifetime time.Duration `cbor:"17,keyasint"`
	// AuditorRotationInterval is the time between replacements of one of a server's auditors.
	AuditorRotationInterval time.Duration `cbor:"18,keyasint"`
	// LossDelay is the delay after a first audit loss. It doubles with each further loss.
	LossDelay time.Duration `cbor:"19,keyasint"`
	// UnavailableDelay is how long a server is unverified before its shards are reassigned.
	UnavailableDelay time.Duration `cbor:"20,keyasint"`
	// RepairStartTimeout is how long a repairer has to start before another replaces it.
	RepairStartTimeout time.Duration `cbor:"21,keyasint"`
	// ReceiptGracePeriod is how long receipts substitute for audits of a newly certified file.
	ReceiptGracePeriod time.Duration `cbor:"22,keyasint"`
	// StartGracePeriod is how long a node waits for verdicts after it starts.
	StartGracePeriod time.Duration `cbor:"23,keyasint"`
	// SurplusDelay is how long an upload protects its shard from eviction, and the unit of a surplus copy's lifetime.
	SurplusDelay time.Duration `cbor:"24,keyasint"`
	// RetractionDelay is the time between retracting a claim and deleting its bytes.
	RetractionDelay time.Duration `cbor:"25,keyasint"`
	// RetentionPeriod is how long the bytes of a retired file are kept.
	RetentionPeriod time.Duration `cbor:"26,keyasint"`
	// TakeoverDelay is how long a voter is unverified before a standby claims its vote.
	TakeoverDelay time.Duration `cbor:"27,keyasint"`
}

// DefaultPolicy returns the parameters for an archive of millions of files on hundreds of servers.
func DefaultPolicy() Policy {
	return Policy{
		ShardBits: 14, HolderCount: 7, ReceiptCount: 4, RepairThreshold: 4, RankedHolderCount: 14,
		ConcurrentRepairCount: 4, AuditorCount: 7, SampleCount: 10, RecoverySampleCount: 300, ValidEpochCount: 1000,
		EpochInterval: time.Minute, RoundTimeout: time.Second,
		AttestationInterval: 30 * time.Second, AttestationMinInterval: 10 * time.Second,
		AuditInterval: 30 * time.Second, AuditTimeout: 5 * time.Second, PassLifetime: 90 * time.Second,
		AuditorRotationInterval: 10 * time.Minute, LossDelay: time.Minute,
		UnavailableDelay: 30 * time.Minute, RepairStartTimeout: 15 * time.Second,
		ReceiptGracePeriod: time.Minute, StartGracePeriod: time.Minute,
		SurplusDelay: time.Hour, RetractionDelay: 5 * time.Minute, RetentionPeriod: 30 * 24 * time.Hour,
		TakeoverDelay: 5 * time.Minute,
	}
}

// listIntervals returns the durations that pace the protocol. The two timeouts are not among
// them: they depend on the network and the disks.
func (p *Policy) listIntervals() []*time.Duration {
	return []*time.Duration{
		&p.EpochInterval, &p.AttestationInterval, &p.AttestationMinInterval, &p.AuditInterval, &p.PassLifetime,
		&p.AuditorRotationInterval, &p.LossDelay, &p.UnavailableDelay, &p.RepairStartTimeout, &p.ReceiptGracePeriod,
		&p.StartGracePeriod, &p.SurplusDelay, &p.RetractionDelay, &p.RetentionPeriod, &p.TakeoverDelay,
	}
}

// Accelerate returns p with every interval divided by factor, which must be at least 1.
// AuditTimeout is capped at two thirds of the new AuditInterval.
func (p Policy) Accelerate(factor int) Policy {
	for _, interval := range p.listIntervals() {
		*interval /= time.Duration(factor)
	}
	p.AuditTimeout = min(p.AuditTimeout, p.AuditInterval*2/3)
	return p
}

// Validate checks that every parameter is in its range.
func (p Policy) Validate() error {
	for _, parameter := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"ShardBits", p.ShardBits, 1, 16},
		{"HolderCount", p.HolderCount, 1, 32},
		{"ReceiptCount", p.ReceiptCount, 1, p.HolderCount},
		{"RepairThreshold", p.RepairThreshold, 1, p.HolderCount},
		{"RankedHolderCount", p.RankedHolderCount, p.HolderCount, 64},
		{"ConcurrentRepairCount", p.ConcurrentRepairCount, 1, 64},
		{"AuditorCount", p.AuditorCount, 1, 15},
		{"SampleCount", p.SampleCount, 1, 64},
		{"RecoverySampleCount", p.RecoverySampleCount, 1, 10_000},
		{"ValidEpochCount", int(min(p.ValidEpochCount, 1<<30)), 10, 1_000_000},
	} {
		if parameter.value < parameter.minimum || parameter.value > parameter.maximum {
			return fmt.Errorf("policy: %s=%d must be from %d to %d", parameter.name, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	for _, interval := range append(p.listIntervals(), &p.RoundTimeout, &p.AuditTimeout) {
		if *interval < 10*time.Millisecond {
			return fmt.Errorf("policy: interval=%v must be at least 10ms", *interval)
		}
	}
	return nil
}

// ShardCount returns the number of shards.
func (p Policy) ShardCount() int { return 1 << p.ShardBits }

// HolderTarget returns the number of holders of a shard among operatorCount storing operators.
func (p Policy) HolderTarget(operatorCount int) int { return min(p.HolderCount, operatorCount) }

// ReceiptQuorum returns the number of receipts that an add needs among operatorCount storing operators.
func (p Policy) ReceiptQuorum(operatorCount int) int {
	return min(p.ReceiptCount, QuorumSize(operatorCount))
}

// QuorumSize returns floor(2*voterCount/3)+1.
func QuorumSize(voterCount int) int { return 2*voterCount/3 + 1 }
