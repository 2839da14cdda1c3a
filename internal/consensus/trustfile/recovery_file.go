package trustfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	recoveryFormat = "mirrormesh-recovery/1"
	// MaxRecoveryFileBytes bounds a recovery file, which has a whole chain and a membership.
	MaxRecoveryFileBytes = maxFileBytes
)

// ErrAdminsSignLast means that an admin's key may sign a recovery only once a quorum of the operators has.
var ErrAdminsSignLast = errors.New("the admins sign last in a recovery with operators' keys")

// RecoveryFile is a recovery with the signatures collected so far, and all that a signer needs to check it offline.
// First and Members are derived from a base that is verified from the genesis.
type RecoveryFile struct {
	Genesis membership.Genesis
	// BaseChain leads from the genesis to the base, which has BaseMembers.
	BaseChain   certificate.Chain
	BaseMembers *membership.Membership
	// First is the transition of the recovery, and Members its membership.
	First   certificate.Transition
	Members *membership.Membership
}

type recoveryDocument struct {
	Format           string                   `json:"format"`
	Generation       uint64                   `json:"generation"`
	Superseded       []signing.Hash           `json:"superseded_records"`
	RemovedServers   []signing.PublicKey      `json:"removed_servers"`
	UsesOperatorKeys bool                     `json:"uses_operator_keys,omitempty"`
	AncestorRoot     signing.Hash             `json:"ancestor_root"`
	Endorsements     []membership.Endorsement `json:"endorsements"`
	Authorities      []byte                   `json:"authorities"`
	Genesis          []byte                   `json:"genesis"`
	BaseChain        []byte                   `json:"base_chain"`
	BaseMembers      []byte                   `json:"base_members"`
}

// MarshalJSON implements [json.Marshaler].
func (f RecoveryFile) MarshalJSON() ([]byte, error) {
	recovery := f.First.Recovery
	return json.Marshal(recoveryDocument{
		Format: recoveryFormat, Generation: recovery.Record.Generation, Superseded: recovery.Record.Superseded, RemovedServers: recovery.Record.RemovedServers,
		UsesOperatorKeys: recovery.Record.UsesOperatorKeys, AncestorRoot: f.First.Certificate.Header.AncestorRoot, Endorsements: recovery.Endorsements, Authorities: signing.Encode(recovery.Authorities),
		Genesis: signing.Encode(f.Genesis), BaseChain: signing.Encode(f.BaseChain), BaseMembers: signing.Encode(f.BaseMembers),
	})
}

// UnmarshalJSON implements [json.Unmarshaler]. It verifies the base and every signature that counts.
func (f *RecoveryFile) UnmarshalJSON(data []byte) error {
	var document recoveryDocument
	if err := textfile.DecodeJSON(data, &document, true); err != nil {
		return err
	}
	file, err := document.verify()
	if err == nil {
		*f = file
	}
	return err
}

// LoadRecoveryFile reads and verifies a recovery file.
func LoadRecoveryFile(path string) (RecoveryFile, error) {
	return loadVerified(path, "recovery file", recoveryFormat, recoveryDocument.verify)
}

func (d recoveryDocument) verify() (RecoveryFile, error) {
	genesis, genesisErr := membership.ParseGenesis(d.Genesis)
	chain, chainErr := signing.Decode[certificate.Chain](d.BaseChain)
	members, membersErr := signing.Decode[*membership.Membership](d.BaseMembers)
	authorities, err := signing.Decode[[]membership.RecoveryAuthority](d.Authorities)
	if err := errors.Join(genesisErr, chainErr, membersErr, err); err != nil {
		return RecoveryFile{}, err
	}
	if members == nil {
		return RecoveryFile{}, errors.New("base_members is empty")
	}
	verified, err := certificate.GenesisCheckpoint(genesis).VerifyChain(genesis.ArchiveID(), chain)
	if err != nil {
		return RecoveryFile{}, err
	}
	file := RecoveryFile{Genesis: genesis, BaseChain: verified.Chain, BaseMembers: members}
	record := certificate.Record{Generation: d.Generation, BaseHash: verified.Checkpoint.Header.Hash(), Superseded: d.Superseded, RemovedServers: d.RemovedServers, UsesOperatorKeys: d.UsesOperatorKeys}
	file.First, file.Members, err = certificate.DraftRecovery(record, verified.Chain.Latest, file.BaseMembers, d.AncestorRoot)
	if err != nil {
		return RecoveryFile{}, err
	}
	file.First.Recovery.Endorsements = d.Endorsements
	for _, authority := range authorities {
		file.AddAuthority(authority)
	}
	if err := file.CheckSignatures(); err != nil && !errors.Is(err, membership.ErrUnauthorized) {
		return RecoveryFile{}, err
	}
	return file, nil
}

// Save atomically writes f to path.
func (f RecoveryFile) Save(path string) error {
	return durable.WriteOutput(path, textfile.EncodeJSON(f))
}

// CheckSignatures returns nil if the recovery is authorized for its base. See [certificate.AuthorizeRecovery].
func (f RecoveryFile) CheckSignatures() error {
	return certificate.AuthorizeRecovery(f.Genesis.ArchiveID(), f.First, f.BaseChain.Latest.Header, f.BaseMembers)
}

// HasAdminSignatures reports whether the admin threshold of the base has signed.
func (f RecoveryFile) HasAdminSignatures() bool {
	return f.BaseMembers.HasAdminEndorsements(membership.SignedChange{Endorsements: f.First.Recovery.Endorsements})
}

// AddAuthority lets the signatures of a lost header's admins and voters count for those who hold that header.
func (f *RecoveryFile) AddAuthority(authority membership.RecoveryAuthority) {
	recovery := *f.First.Recovery
	isEqual := func(other membership.RecoveryAuthority) bool { return other.Hash() == authority.Hash() }
	if !slices.ContainsFunc(recovery.Authorities, isEqual) {
		recovery.Authorities = append(slices.Clip(recovery.Authorities), authority)
		f.First.Recovery = &recovery
	}
}

// Sign adds the signature of key, unless it counts in no authority or would let others complete the recovery later.
// A voter that signs votes no more, so the archive cannot go on beside a quorum of such signatures. An operator's key
// stops no voter, so it signs only a record whose admins sign last.
func (f *RecoveryFile) Sign(key signing.PrivateKey) error {
	var isAdmin, isOperator, isVoter bool
	base := membership.NewRecoveryAuthority(f.BaseMembers)
	for _, authority := range append([]membership.RecoveryAuthority{base}, f.First.Recovery.Authorities...) {
		isAdmin = isAdmin || slices.Contains(authority.Admins, key.Public())
		isOperator = isOperator || slices.Contains(authority.OperatorKeys, key.Public())
		isVoter = isVoter || slices.Contains(authority.Voters, key.Public())
	}
	signed := certificate.EndorseRecovery(f.Genesis.ArchiveID(), f.First, key)
	switch usesOperatorKeys := signed.Recovery.Record.UsesOperatorKeys; {
	case !isAdmin && !isOperator && !isVoter:
		return fmt.Errorf("it is not the key of an admin or of a voter's operator in epoch=%d", f.BaseChain.Latest.Header.Epoch)
	case isOperator && !usesOperatorKeys:
		return errors.New("a quorum of the voters was running at the draft, so they sign themselves; to use an operator's key, draft the recovery again with --operator-keys")
	case isAdmin && usesOperatorKeys:
		if err := CheckOperatorQuorum(base, ListSigners(signed)); err != nil {
			return fmt.Errorf("%w: %w", ErrAdminsSignLast, err)
		}
	}
	f.First = signed
	return nil
}

// ListSigners returns the keys that have signed first, the transition of a [RecoveryFile].
func ListSigners(first certificate.Transition) map[signing.PublicKey]bool {
	signers := map[signing.PublicKey]bool{}
	for _, endorsement := range first.Recovery.Endorsements {
		signers[endorsement.Signer] = true
	}
	return signers
}

// CheckOperatorQuorum returns nil if signers lacks at most the admins of authority.
func CheckOperatorQuorum(authority membership.RecoveryAuthority, signers map[signing.PublicKey]bool) error {
	authority.AdminThreshold = 0
	return authority.CheckSigners(signers)
}
