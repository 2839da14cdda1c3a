package membership

import (
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MinAggregationVoterCount is the number of voters from which they register aggregation keys. Among fewer,
// separate signatures cost less CPU time. journal/aggregate-signatures.md has the measurements.
const MinAggregationVoterCount = 100

// VoterKeys holds the keys that verify the signatures of one voter set.
type VoterKeys struct {
	Voters VoterSet `cbor:"1,keyasint"`
	// AggregationKeys has an element for each voter, which may be empty, or none if no voter has a key.
	AggregationKeys []aggregate.PublicKey `cbor:"2,keyasint"`
}

// GetVoterKeys returns the keys of the voters of the epoch after that of m. The caller must not modify them.
func GetVoterKeys(m *Membership) VoterKeys {
	return VoterKeys{Voters: m.VoterSet(), AggregationKeys: m.getIndexes().aggregationKeys}
}

// HashVoters returns the hash that an epoch header names.
func (k VoterKeys) HashVoters() signing.Hash {
	if len(k.AggregationKeys) == 0 {
		return signing.HashValue("voter-set/1", k.Voters)
	}
	return signing.HashValue("voter-set/2", k)
}

// HasAggregationKey reports whether voter is one of the voters, and has an aggregation key.
func (k VoterKeys) HasAggregationKey(voter signing.PublicKey) bool {
	index := slices.Index(k.Voters, voter)
	return index >= 0 && index < len(k.AggregationKeys) && len(k.AggregationKeys[index]) > 0
}

// NeedsAggregationKey reports whether server should register an aggregation key with its claim of a vote in m.
func NeedsAggregationKey(m *Membership, server signing.PublicKey) bool {
	index, isMember := m.FindServer(server)
	return isMember && m.HasFormat(4) && len(m.VoterSet()) >= MinAggregationVoterCount && len(m.Servers[index].AggregationKey) == 0
}

// NewRegisteringClaim is [NewVoteClaim] with the registration of the server's aggregation key. The present voter may sign one too.
func NewRegisteringClaim(archiveID signing.Hash, serverKey signing.PrivateKey, operatorName string, caughtUpEpoch uint64) SignedChange {
	claim := NewVoteClaim(archiveID, serverKey, operatorName, caughtUpEpoch)
	claim.Change.Registration = new(aggregate.NewRegistration(archiveID, serverKey))
	return claim.Endorse(archiveID, serverKey)
}

// registerKey gives the server of claim, which has just been applied to m, its aggregation key. A key never changes,
// so a server causes at most one change of the voters in this way.
func registerKey(archiveID signing.Hash, m *Membership, operatorIndex int, claim Change) error {
	server := m.findActiveServer(operatorIndex, claim.Keys[0])
	if server == nil || len(server.AggregationKey) > 0 {
		return fmt.Errorf("server %s is not active, or has an aggregation key: %w", claim.Keys[0], ErrNoEffect)
	}
	server.AggregationKey = claim.Registration.Key
	return claim.Registration.Verify(archiveID, server.Key)
}

// listAggregationKeys returns [VoterKeys.AggregationKeys]. derived has the voters and the indexes of servers.
func listAggregationKeys(servers []Server, derived *derivedIndexes) (keys []aggregate.PublicKey) {
	for voterIndex, voter := range derived.voters {
		if index, isMember := derived.serverIndexes[voter]; isMember && len(servers[index].AggregationKey) > 0 {
			if keys == nil {
				keys = make([]aggregate.PublicKey, len(derived.voters))
			}
			keys[voterIndex] = servers[index].AggregationKey
		}
	}
	return keys
}

// hasNewAggregationKey reports whether a voter of parent has registered a key in next, which is under construction.
func hasNewAggregationKey(parent, next *Membership) bool {
	return slices.ContainsFunc(parent.VoterSet(), func(voter signing.PublicKey) bool {
		index, _ := parent.FindServer(voter)
		return len(next.Servers[index].AggregationKey) > len(parent.Servers[index].AggregationKey)
	})
}
