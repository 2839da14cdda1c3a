package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// GenesisVersion is the format version of [Genesis].
const GenesisVersion = 1

// Genesis is the root of trust of an archive.
type Genesis struct {
	Version int         `cbor:"1,keyasint"`
	Name    string      `cbor:"2,keyasint"`
	Policy  Policy      `cbor:"3,keyasint"`
	Members *Membership `cbor:"4,keyasint"`
}

// Founding lists the first members of an archive.
type Founding struct {
	Admins         []signing.PublicKey
	AdminThreshold int
	Publishers     []signing.PublicKey
	Operators      []Admission
	// Format is the archive's format. Zero selects [LatestFormat].
	Format  int
	Regions []string
	Address string
	// AggregationKeys holds, by server, the keys that the founder has derived itself. A genesis has no proofs of possession.
	AggregationKeys map[signing.PublicKey]aggregate.PublicKey
}

// NewGenesis builds a genesis. The first server of each vote-eligible operator is its voter.
func NewGenesis(name string, policy Policy, founding Founding) (Genesis, error) {
	members, err := newEmptyMembership(founding)
	if err != nil {
		return Genesis{}, err
	}
	if err := members.setAdmins(founding.Admins, founding.AdminThreshold); err != nil {
		return Genesis{}, err
	}
	for _, key := range founding.Publishers {
		if err := members.addPublisher(Publisher{Key: key}); err != nil {
			return Genesis{}, err
		}
	}
	for index, admission := range founding.Operators {
		if err := members.admitOperator(admission); err != nil {
			return Genesis{}, err
		}
		if members.IsVoteEligible(index) {
			members.Operators[index].Voter = admission.Servers[0].Key
		}
	}
	if members.HasFormat(4) {
		for index, server := range members.Servers {
			members.Servers[index].AggregationKey = founding.AggregationKeys[server.Key]
		}
	}
	if !slices.ContainsFunc(members.Operators, Operator.HasVoter) {
		return Genesis{}, errors.New("an archive needs at least one operator that votes")
	}
	if err := errors.Join(validateName("archive", name), policy.Validate()); err != nil {
		return Genesis{}, err
	}
	return Genesis{Version: GenesisVersion, Name: name, Policy: policy, Members: members}, nil
}

// newEmptyMembership returns a membership with only the format, regions and address of founding.
func newEmptyMembership(founding Founding) (*Membership, error) {
	switch founding.Format {
	case 0, 2, 3, LatestFormat:
		members := &Membership{Format: cmp.Or(founding.Format, LatestFormat)}
		return members, errors.Join(members.setRegions(founding.Regions), members.setAddress(founding.Address))
	case 1:
		if len(founding.Regions) > 0 || founding.Address != "" || slices.ContainsFunc(founding.Operators, Admission.usesFormat2) {
			return nil, errors.New("format=1 has no regions, link rates, server capacities, non-voting operators or address")
		}
		return &Membership{}, nil
	default:
		return nil, fmt.Errorf("format=%d must be from 1 to %d", founding.Format, LatestFormat)
	}
}

// ParseGenesis decodes a genesis and checks its structure. Whether to trust it is the caller's decision.
func ParseGenesis(data []byte) (Genesis, error) {
	genesis, err := signing.Decode[Genesis](data)
	if err == nil {
		err = genesis.Validate()
	}
	if err != nil {
		return Genesis{}, fmt.Errorf("parse genesis: %w", err)
	}
	return genesis, nil
}

// Validate checks the version, the name, the policy, every index and every voter of a decoded genesis.
func (g Genesis) Validate() error {
	if g.Version != GenesisVersion {
		return fmt.Errorf("version=%d is not supported, expected %d; upgrade mirrormesh", g.Version, GenesisVersion)
	}
	if g.Members == nil || len(g.Members.VoterSet()) == 0 {
		return errors.New("the membership has no voter")
	}
	if g.Members.Format > LatestFormat {
		return fmt.Errorf("format=%d is not supported, expected at most %d; upgrade mirrormesh", g.Members.Format, LatestFormat)
	}
	for _, server := range g.Members.Servers {
		if server.OperatorIndex < 0 || server.OperatorIndex >= len(g.Members.Operators) {
			return fmt.Errorf("server %s: operatorIndex=%d must be less than operatorCount=%d", server.Key, server.OperatorIndex, len(g.Members.Operators))
		}
	}
	for index, operator := range g.Members.Operators {
		if !operator.HasVoter() {
			continue
		}
		serverIndex, ok := g.Members.FindServer(operator.Voter)
		if !ok || g.Members.Servers[serverIndex].OperatorIndex != index {
			return fmt.Errorf("operator %q: voter %s is not one of its servers", operator.Name, operator.Voter)
		}
		if err := operator.Voter.Validate(); err != nil {
			return err
		}
	}
	if g.Members.PolicySettings != nil {
		return errors.New("the membership of a genesis must not override its policy")
	}
	return errors.Join(validateName("archive", g.Name), g.Policy.Validate())
}

// ArchiveID returns the hash that every signature of the archive covers. It encodes the
// whole genesis on each call.
func (g Genesis) ArchiveID() signing.Hash { return signing.HashValue("genesis/1", g) }
