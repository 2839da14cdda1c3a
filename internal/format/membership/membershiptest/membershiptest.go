// Package membershiptest builds archives with known private keys, for tests.
package membershiptest

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Archive is a genesis with every private key. Keys are in the order of the membership.
type Archive struct {
	Genesis      membership.Genesis
	ID           signing.Hash
	AdminKey     signing.PrivateKey
	PublisherKey signing.PrivateKey
	OperatorKeys []signing.PrivateKey
	ServerKeys   []signing.PrivateKey
}

// DeriveKey returns the same key for the same label on every call.
func DeriveKey(label string) signing.PrivateKey {
	return signing.NewKeyFromSeed(signing.HashBytes("test-key/1", []byte(label)))
}

// New returns a deterministic archive under the default policy, with serverCount servers in
// all, spread evenly over operatorCount operators. Each operator's first server votes.
func New(operatorCount, serverCount int) Archive {
	return NewWithPolicy(operatorCount, serverCount, membership.DefaultPolicy())
}

// NewWithPolicy is [New] under another policy.
func NewWithPolicy(operatorCount, serverCount int, policy membership.Policy) Archive {
	return NewCustom(operatorCount, serverCount, policy, func(*membership.Founding) {})
}

// NewFormat1 is [New] for an archive that has not been upgraded from format 1.
func NewFormat1(operatorCount, serverCount int) Archive {
	return NewCustom(operatorCount, serverCount, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Format = 1 })
}

// NewFormat2 is [New] for an archive that has not been upgraded from format 2.
func NewFormat2(operatorCount, serverCount int) Archive {
	return NewCustom(operatorCount, serverCount, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Format = 2 })
}

// NewFormat3 is [New] for an archive that has not been upgraded from format 3.
func NewFormat3(operatorCount, serverCount int) Archive {
	return NewCustom(operatorCount, serverCount, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Format = 3 })
}

// AddAggregationKeys gives the first server of each operator its aggregation key. It is an argument of [NewCustom].
func AddAggregationKeys(founding *membership.Founding) {
	founding.AggregationKeys = map[signing.PublicKey]aggregate.PublicKey{}
	for _, operator := range founding.Operators {
		founding.AggregationKeys[operator.Servers[0].Key] = aggregate.DeriveKey(DeriveKey(operator.Servers[0].Name)).Public()
	}
}

// NewAggregating is [New] for voters that have aggregation keys.
func NewAggregating(operatorCount, serverCount int) Archive {
	return NewCustom(operatorCount, serverCount, membership.DefaultPolicy(), AddAggregationKeys)
}

// NewCustom is [NewWithPolicy] with the founding members edited by customize, for example to set regions.
func NewCustom(operatorCount, serverCount int, policy membership.Policy, customize func(*membership.Founding)) Archive {
	archive := Archive{AdminKey: DeriveKey("admin"), PublisherKey: DeriveKey("publisher")}
	founding := membership.Founding{
		Admins: []signing.PublicKey{archive.AdminKey.Public()}, AdminThreshold: 1,
		Publishers: []signing.PublicKey{archive.PublisherKey.Public()},
	}
	for index := range operatorCount {
		name := fmt.Sprintf("operator-%d", index)
		archive.OperatorKeys = append(archive.OperatorKeys, DeriveKey(name))
		admission := membership.Admission{
			Key: archive.OperatorKeys[index].Public(), Name: name, Prefix: fmt.Sprintf("198.%d.%d.0/24", 18+index/256, index%256),
			CapacityBytes: 1 << 40, ServerQuota: serverCount/operatorCount + 4,
		}
		for range (serverCount + operatorCount - 1 - index) / operatorCount {
			serverName := fmt.Sprintf("server-%d", len(archive.ServerKeys))
			key := DeriveKey(serverName)
			archive.ServerKeys = append(archive.ServerKeys, key)
			admission.Servers = append(admission.Servers, membership.NewServer{Key: key.Public(), Name: serverName})
		}
		founding.Operators = append(founding.Operators, admission)
	}
	customize(&founding)
	genesis, err := membership.NewGenesis("Test archive", policy, founding)
	if err != nil {
		panic(err)
	}
	archive.Genesis, archive.ID = genesis, genesis.ArchiveID()
	return archive
}

// FindServerKey returns the private key of a server in ServerKeys. It panics on any other key.
func (a Archive) FindServerKey(public signing.PublicKey) signing.PrivateKey {
	for _, key := range a.ServerKeys {
		if key.Public() == public {
			return key
		}
	}
	panic("no private key for server " + public.String())
}

// SignAggregate returns the signature of message by those of the smallest quorum of keys that have an aggregation key, or nil.
func SignAggregate(archive Archive, keys membership.VoterKeys, message signing.Message) *aggregate.Signature {
	shares := map[uint32]aggregate.Share{}
	for index, voter := range keys.Voters[:keys.Voters.QuorumSize()] {
		if keys.HasAggregationKey(voter) {
			shares[uint32(index)] = aggregate.DeriveKey(archive.FindServerKey(voter)).Sign(archive.ID, message)
		}
	}
	return aggregate.Combine(archive.ID, keys.AggregationKeys, message, shares)
}
