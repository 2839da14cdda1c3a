// Package testnet runs a mirrormesh archive as real processes with real sockets and files, and
// injects faults into it. The product never links it.
//
// Invariants: a plan depends only on its options, so every host of a mesh derives the same keys
// and genesis; a host starts and signals only its own servers; and a process is signalled only
// after its start time has been compared with the recorded one, so a reused PID is never hit.
package testnet

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on a test network.
const (
	MaxServerCount  = 8192
	MaxAcceleration = 100
)

const (
	sybilOperatorName   = "sybil"
	serverCapacityBytes = 4 << 40
	// spareServerQuota lets a test add servers to an operator without changing its limits.
	spareServerQuota = 2
)

// Topology selects the members and the policy of an archive.
type Topology struct {
	// ArchiveName is part of the genesis. Clients remember epochs by archive ID, so two runs with
	// one seed need different names. If it is empty, [Create] draws one for a mesh on one machine.
	ArchiveName string `json:"archive_name"`
	// Seed determines every key and every random choice of the plan.
	Seed uint64 `json:"seed"`
	// OperatorCount and ServerCount count the honest operators and their servers.
	OperatorCount int `json:"operator_count"`
	ServerCount   int `json:"server_count"`
	// SybilServerCount servers are admitted under one further operator.
	SybilServerCount int `json:"sybil_server_count,omitempty"`
	// SubnetOperatorCount further operators, of one server each, are admitted with one shared prefix.
	SubnetOperatorCount int `json:"subnet_operator_count,omitempty"`
	// Uneven gives operators log-normally distributed server counts and capacities.
	Uneven bool `json:"uneven,omitempty"`
	// Acceleration divides every interval of the default policy. 0 and 1 keep the default.
	Acceleration int `json:"acceleration,omitempty"`
	// ShardBits, ValidEpochCount and RetentionPeriod replace the policy's value if they are not 0.
	ShardBits       int           `json:"shard_bits,omitempty"`
	ValidEpochCount uint64        `json:"valid_epoch_count,omitempty"`
	RetentionPeriod time.Duration `json:"retention_period,omitempty"`
	// WideArea gives the servers the regions and links of the reference network.
	WideArea bool `json:"wide_area,omitempty"`
	// Format is that of the genesis; 0 is the latest. Format 1 certifies no region or link.
	Format int `json:"format,omitempty"`
	// FromInit begins the archive with `mirrormesh init`. [Network.Grow] admits the other members.
	FromInit bool `json:"from_init,omitempty"`
}

// Validate checks that every count is in its range.
func (t Topology) Validate() error {
	totalCount := t.ServerCount + t.SybilServerCount + t.SubnetOperatorCount
	switch {
	case t.OperatorCount < 1:
		return fmt.Errorf("operators=%d must be at least 1", t.OperatorCount)
	case t.WideArea && t.OperatorCount < RegionCount:
		return fmt.Errorf("operators=%d must be at least %d in a wide-area mesh, one for each region", t.OperatorCount, RegionCount)
	case t.ServerCount < t.OperatorCount:
		return fmt.Errorf("servers=%d must be at least operators=%d", t.ServerCount, t.OperatorCount)
	case t.SybilServerCount < 0 || t.SubnetOperatorCount < 0:
		return fmt.Errorf("sybil-servers=%d and subnet-operators=%d must not be negative", t.SybilServerCount, t.SubnetOperatorCount)
	case max(totalCount, t.ServerCount, t.SybilServerCount, t.SubnetOperatorCount) > MaxServerCount:
		return fmt.Errorf("the total server count must be at most %d", MaxServerCount)
	case t.Acceleration < 0 || t.Acceleration > MaxAcceleration:
		return fmt.Errorf("accelerate=%d must be from 1 to %d", t.Acceleration, MaxAcceleration)
	}
	return nil
}

// Policy returns the archive's policy.
func (t Topology) Policy() membership.Policy {
	policy := membership.DefaultPolicy()
	if t.Acceleration > 1 {
		policy = policy.Accelerate(t.Acceleration)
	}
	policy.ShardBits = cmp.Or(t.ShardBits, policy.ShardBits)
	policy.ValidEpochCount = cmp.Or(t.ValidEpochCount, policy.ValidEpochCount)
	policy.RetentionPeriod = cmp.Or(t.RetentionPeriod, policy.RetentionPeriod)
	return policy
}

// DeriveKey returns the private key of a server, an operator, "admin" or "publisher".
func (t Topology) DeriveKey(name string) signing.PrivateKey {
	return signing.NewKeyFromSeed(signing.HashBytes("testnet-key/1", fmt.Appendf(nil, "%d/%s", t.Seed, name)))
}

// listCertifiedRegions returns the regions of the membership, or nil if it has none.
func (t Topology) listCertifiedRegions() []string {
	if !t.WideArea || t.Format == 1 {
		return nil
	}
	return slices.Clone(RegionNames[:])
}

// PlanServers returns the servers of topology in membership order, without addresses or paths.
func PlanServers(topology Topology) ([]Server, error) {
	_, servers, err := planArchive(topology)
	return servers, err
}

// planArchive returns the genesis, and its servers without addresses or paths.
func planArchive(topology Topology) (membership.Genesis, []Server, error) {
	if err := topology.Validate(); err != nil {
		return membership.Genesis{}, nil, err
	}
	planner := planner{topology: topology}
	random := rand.New(rand.NewPCG(topology.Seed, 0))
	for index, operator := range planOperators(topology, random) {
		capacityBytes := int64(len(operator.linksMbit)) * serverCapacityBytes
		if topology.Uneven {
			capacityBytes = int64(float64(capacityBytes) * drawWeight(random, 0.5))
		}
		planner.admit(fmt.Sprintf("operator-%03d", index), formatPrefix(index), "server", operator, capacityBytes)
	}
	if count := topology.SybilServerCount; count > 0 {
		planner.admit(sybilOperatorName, formatPrefix(topology.OperatorCount), "sybil", planSybilOperator(topology, count), int64(count)*serverCapacityBytes)
	}
	for index := range topology.SubnetOperatorCount {
		planner.admit(fmt.Sprintf("subnet-%03d", index), formatPrefix(topology.OperatorCount+1), "sybil", planSybilOperator(topology, 1), serverCapacityBytes)
	}
	genesis, err := membership.NewGenesis(cmp.Or(topology.ArchiveName, "testnet"), topology.Policy(), membership.Founding{
		Admins:          []signing.PublicKey{topology.DeriveKey("admin").Public()},
		AdminThreshold:  1,
		Format:          topology.Format,
		Regions:         topology.listCertifiedRegions(),
		Publishers:      []signing.PublicKey{topology.DeriveKey("publisher").Public()},
		Operators:       planner.admissions,
		AggregationKeys: deriveAggregationKeys(topology, planner.admissions),
	})
	if err != nil {
		return membership.Genesis{}, nil, fmt.Errorf("plan the genesis: %w", err)
	}
	for index, server := range genesis.Members.Servers {
		planner.servers[index].Voter = genesis.Members.Operators[server.OperatorIndex].Voter == server.Key
	}
	return genesis, planner.servers, nil
}

// deriveAggregationKeys returns the keys that the voters of a large archive would otherwise register in its first epochs.
func deriveAggregationKeys(topology Topology, admissions []membership.Admission) map[signing.PublicKey]aggregate.PublicKey {
	if topology.OperatorCount < membership.MinAggregationVoterCount || topology.FromInit {
		return nil
	}
	keys := map[signing.PublicKey]aggregate.PublicKey{}
	for _, admission := range admissions {
		keys[admission.Servers[0].Key] = aggregate.DeriveKey(topology.DeriveKey(admission.Servers[0].Name)).Public()
	}
	return keys
}

// planner accumulates admissions, and their servers in membership order.
type planner struct {
	topology   Topology
	admissions []membership.Admission
	servers    []Server
}

func (p *planner) admit(operatorName, prefix, namePrefix string, operator operatorPlan, capacityBytes int64) {
	admission := membership.Admission{
		Key:           p.topology.DeriveKey("operator/" + operatorName).Public(),
		Name:          operatorName,
		Prefix:        prefix,
		CapacityBytes: capacityBytes,
		ServerQuota:   len(operator.linksMbit) + spareServerQuota,
	}
	for _, linkMbit := range operator.linksMbit {
		name := fmt.Sprintf("%s-%03d", namePrefix, len(p.servers))
		id := p.topology.DeriveKey(name).Public()
		server := membership.NewServer{Key: id, Name: name}
		if p.topology.listCertifiedRegions() != nil {
			server.Region, server.LinkMbit = operator.region, linkMbit
		}
		admission.Servers = append(admission.Servers, server)
		p.servers = append(p.servers, Server{
			Name: name, ID: id, Operator: operatorName, Sybil: namePrefix == "sybil", Region: operator.region, LinkMbit: linkMbit,
		})
	}
	p.admissions = append(p.admissions, admission)
}

// distributeServers returns each honest operator's server count, which is at least 1.
func distributeServers(topology Topology, random *rand.Rand) []int {
	counts := make([]int, topology.OperatorCount)
	weights := make([]float64, topology.OperatorCount)
	for index := range weights {
		counts[index], weights[index] = 1, 1
		if topology.Uneven {
			weights[index] = drawWeight(random, 1)
		}
	}
	// Highest averages: each further server goes to the operator with the most weight per server.
	for range topology.ServerCount - topology.OperatorCount {
		best := 0
		for index := range counts {
			if weights[index]*float64(counts[best]) > weights[best]*float64(counts[index]) {
				best = index
			}
		}
		counts[best]++
	}
	return counts
}

// drawWeight returns a log-normal value with median 1. It is rounded to 1/64, so that hosts whose
// math.Exp differs in the last bit derive the same genesis.
func drawWeight(random *rand.Rand, sigma float64) float64 {
	return math.Ceil(64*math.Exp(sigma*random.NormFloat64())) / 64
}

// formatPrefix returns a distinct /24 for each index. It is only recorded, never dialed.
func formatPrefix(index int) string {
	return fmt.Sprintf("10.%d.%d.0/24", index/256, index%256)
}
