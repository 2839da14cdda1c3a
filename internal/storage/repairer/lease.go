package repairer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MethodLease takes a set of shards, and returns those that the server does not displace for Policy.PassLifetime.
	MethodLease = "repair.lease/1"
	// LeaseRequestBytes bounds its request.
	LeaseRequestBytes = 16 << 10
)

// leaseTable holds the leases that this server has granted. The zero value is usable. It is not saved:
// a lease is used within Policy.RepairStartTimeout, and nothing is displaced for Policy.StartGracePeriod after a start.
type leaseTable struct {
	// mutex makes a grant and a retraction of one shard exclude each other.
	mutex    sync.Mutex
	expiries map[uint32]time.Time
}

// HandleLease answers [MethodLease]. Of two servers that both displace a shard, the better-ranked one grants the lease.
func (s *Service) HandleLease(_ context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	requested, err := signing.Decode[attestation.ShardSet](request)
	if err != nil {
		return nil, err
	}
	checker := s.getChecker()
	if checker == nil || s.config.Holdings.IsDraining() {
		return signing.Encode(attestation.ShardSet{}), nil
	}
	var displaced attestation.ShardSet
	if shards := s.displacedShards.Load(); shards != nil {
		displaced = attestation.NewShardSet(*shards...)
	}
	s.leases.mutex.Lock()
	defer s.leases.mutex.Unlock()
	if s.leases.expiries == nil {
		s.leases.expiries = map[uint32]time.Time{}
	}
	inventory := s.config.Holdings.Inventory()
	var incomplete, granted []uint32
	for _, id := range inventory.Missing {
		incomplete = append(incomplete, content.Shard(id, s.config.Policy.ShardBits))
	}
	for shard := range inventory.Shards.Subtract(inventory.Incomplete).Without(incomplete...).Intersect(requested).All() {
		if slices.Contains(checker.ListLeaseGrantors(shard, s.summarize(shard).LastAddedEpoch), from) &&
			(!displaced.Contains(shard) || checker.IsRankedAbove(shard, from)) {
			s.leases.expiries[shard] = time.Now().Add(s.config.Policy.PassLifetime)
			granted = append(granted, shard)
		}
	}
	return signing.Encode(attestation.NewShardSet(granted...)), nil
}

func (s *Service) isLeased(shard uint32) bool {
	s.leases.mutex.Lock()
	defer s.leases.mutex.Unlock()
	return time.Now().Before(s.leases.expiries[shard])
}

// retractUnleased retracts shard unless this server has granted a lease on it.
func (s *Service) retractUnleased(shard uint32) (isRetracted bool) {
	s.leases.mutex.Lock()
	defer s.leases.mutex.Unlock()
	return !time.Now().Before(s.leases.expiries[shard]) && s.config.Holdings.RetractSurplus(shard)
}

// retractWithLeases retracts, and returns, each shard of grantors on which all of its servers grant a lease.
func (s *Service) retractWithLeases(ctx context.Context, grantors map[uint32][]signing.PublicKey) (retracted []uint32) {
	deadline := time.Now().Add(s.config.Policy.RepairStartTimeout)
	requests := map[signing.PublicKey][]uint32{}
	for shard, servers := range grantors {
		for _, server := range servers {
			requests[server] = append(requests[server], shard)
		}
	}
	refusals := make(chan attestation.ShardSet, len(requests))
	for server, shards := range requests {
		go func() {
			requested := attestation.NewShardSet(shards...)
			refusals <- requested.Subtract(s.requestLeases(ctx, server, requested))
		}()
	}
	leased := attestation.NewShardSet(slices.Collect(maps.Keys(grantors))...)
	for range len(requests) {
		leased = leased.Subtract(<-refusals)
	}
	for shard := range leased.All() {
		if time.Now().Before(deadline) && s.retractUnleased(shard) {
			retracted = append(retracted, shard)
		}
	}
	return retracted
}

// requestLeases returns the shards on which server grants a lease.
func (s *Service) requestLeases(ctx context.Context, server signing.PublicKey, shards attestation.ShardSet) (granted attestation.ShardSet) {
	ctx, cancel := context.WithTimeout(ctx, s.config.Policy.RepairStartTimeout/2)
	defer cancel()
	response, err := s.config.Network.Call(ctx, server, MethodLease, signing.Encode(shards))
	if err == nil {
		granted, err = signing.Decode[attestation.ShardSet](response)
	}
	if err != nil {
		s.config.Logger.Debug("lease request failed", "server", server, "error", err)
		return attestation.ShardSet{}
	}
	return granted
}
