package certificate

import (
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxRecoveryBytes bounds the encoding of a [Recovery], so that it fits in a part of a chain.
const MaxRecoveryBytes = 2 << 20

// Record is the decision to continue an archive from one header. It determines the first header of its generation.
type Record struct {
	Generation uint64       `cbor:"1,keyasint"`
	BaseHash   signing.Hash `cbor:"2,keyasint"`
	// Superseded lists the hashes of the earlier records whose histories this one replaces.
	Superseded     []signing.Hash      `cbor:"3,keyasint,omitempty"`
	RemovedServers []signing.PublicKey `cbor:"4,keyasint,omitempty"`
	// UsesOperatorKeys sets the order of the signatures, and binds only the signers. With it the admins sign last.
	// Without it they sign first, and no operator's key signs.
	UsesOperatorKeys bool `cbor:"5,keyasint,omitempty"`
}

// Hash returns the value of [Header.RecordHash] in the generation of r.
func (r Record) Hash() signing.Hash { return signing.HashValue("recovery-record/1", r) }

// Supersedes reports whether r replaces the history of recordHash. Every record replaces that of the genesis, whose hash is zero.
func (r Record) Supersedes(recordHash signing.Hash) bool {
	return recordHash == signing.Hash{} || slices.Contains(r.Superseded, recordHash)
}

// Recovery certifies the first header of a generation, in place of commits.
type Recovery struct {
	Record Record `cbor:"1,keyasint"`
	// Base has no commits if it is the genesis or a transition, which every chain proves by itself.
	Base Certificate `cbor:"2,keyasint"`
	// Authorities has that of the base, and that of any lost header for which signatures were added.
	Authorities []membership.RecoveryAuthority `cbor:"3,keyasint,omitempty"`
	// BaseMembers is present only for a base of formats 1 to 3, whose header names no authority.
	BaseMembers  *membership.Membership   `cbor:"4,keyasint,omitempty"`
	Endorsements []membership.Endorsement `cbor:"5,keyasint"`
}

// recoveryApproval is the message that the signers of a [Recovery] sign.
type recoveryApproval struct {
	FirstHeaderHash signing.Hash `cbor:"1,keyasint"`
}

// MessageType implements [signing.Message].
func (recoveryApproval) MessageType() string { return "recovery/1" }

// DraftRecovery returns the unsigned transition of record, and its membership. base has baseMembers, and its
// child has ancestorRoot. The first header keeps the files, the table and the time of the base.
func DraftRecovery(record Record, base Certificate, baseMembers *membership.Membership, ancestorRoot signing.Hash) (Transition, *membership.Membership, error) {
	if baseMembers.Root() != base.Header.MembershipRoot {
		return Transition{}, nil, fmt.Errorf("the membership has root=%s, expected %s", baseMembers.Root(), base.Header.MembershipRoot)
	}
	header := base.Header
	header.Epoch = record.Generation * membership.EpochsPerGeneration
	members, err := membership.Recover(baseMembers, base.Header.Epoch, header.Epoch, record.RemovedServers)
	if err != nil {
		return Transition{}, nil, err
	}
	header.ParentHash, header.RecordHash, header.ChangeSetHash = record.BaseHash, record.Hash(), signing.Hash{}
	header.MembershipRoot, header.VoterSetHash, header.NextVoterSetHash = members.Root(), signing.Hash{}, membership.GetVoterKeys(members).HashVoters()
	header = AddAncestry(header, base.Header, ancestorRoot, members)
	recovery := &Recovery{Record: record, Base: base, BaseMembers: baseMembers}
	if base.Header.ChangesVoters() {
		recovery.Base.Commits = Quorum{}
	}
	if HasAncestry(base.Header) {
		recovery.Authorities, recovery.BaseMembers = []membership.RecoveryAuthority{membership.NewRecoveryAuthority(baseMembers)}, nil
	}
	first := NewTransition(Certificate{Header: header}, membership.GetVoterKeys(members))
	first.Recovery = recovery
	return first, members, checkRecoveryShape(first)
}

// EndorseRecovery returns first, the transition of a recovery, with the signatures of keys added. A repeated key signs once.
func EndorseRecovery(archiveID signing.Hash, first Transition, keys ...signing.PrivateKey) Transition {
	recovery, approval := *first.Recovery, recoveryApproval{first.Certificate.Header.Hash()}
	for _, key := range keys {
		isOwn := func(endorsement membership.Endorsement) bool { return endorsement.Signer == key.Public() }
		endorsement := membership.Endorsement{Signer: key.Public(), Signature: signing.Sign(key, archiveID, approval).Signature}
		recovery.Endorsements = append(slices.DeleteFunc(slices.Clone(recovery.Endorsements), isOwn), endorsement)
	}
	first.Recovery = &recovery
	return first
}

// AuthorizeRecovery returns nil if the admin threshold and a quorum of the next voters of header have signed first, the
// transition of a recovery. members is the membership of header, or nil; the recovery must then supply its authority.
// For missing signatures the error wraps [membership.ErrUnauthorized].
func AuthorizeRecovery(archiveID signing.Hash, first Transition, header Header, members *membership.Membership) error {
	if err := checkRecoveryShape(first); err != nil {
		return err
	}
	authority, isKnown := first.Recovery.findAuthority(header, members)
	if !isKnown {
		return fmt.Errorf("%w: the recovery does not name the admins and voters of epoch=%d", membership.ErrUnauthorized, header.Epoch)
	}
	signers, approval := map[signing.PublicKey]bool{}, recoveryApproval{first.Certificate.Header.Hash()}
	for _, endorsement := range first.Recovery.Endorsements {
		if signers[endorsement.Signer] || !authority.HasKey(endorsement.Signer) {
			continue
		}
		if _, err := signing.Assemble(endorsement.Signer, approval, endorsement.Signature).Verify(archiveID); err != nil {
			return err
		}
		signers[endorsement.Signer] = true
	}
	return authority.CheckSigners(signers)
}

func (r *Recovery) findAuthority(header Header, members *membership.Membership) (membership.RecoveryAuthority, bool) {
	for _, candidate := range []*membership.Membership{members, r.BaseMembers} {
		if candidate != nil && candidate.Root() == header.MembershipRoot {
			return membership.NewRecoveryAuthority(candidate), true
		}
	}
	for _, authority := range r.Authorities {
		if authority.Hash() == header.AuthorityHash {
			return authority, true
		}
	}
	return membership.RecoveryAuthority{}, false
}

// checkRecoveryShape checks that the parts of first, the transition of a recovery, name each other. It verifies no signature.
func checkRecoveryShape(first Transition) error {
	header, recovery := first.Certificate.Header, first.Recovery
	if recovery == nil {
		return fmt.Errorf("%w: epoch=%d starts a generation without a recovery", ErrInvalid, header.Epoch)
	}
	record, base := recovery.Record, recovery.Base.Header
	for _, rule := range []struct {
		isMet       bool
		requirement string
	}{
		{record.Generation > membership.GetGeneration(base.Epoch), "a later generation than its base"},
		{record.Generation <= membership.MaxGeneration, fmt.Sprintf("a generation of at most %d", membership.MaxGeneration)},
		{header.Epoch == record.Generation*membership.EpochsPerGeneration, "the first epoch of its generation"},
		{header.RecordHash == record.Hash(), "the record that its header names"},
		{record.BaseHash == base.Hash() && header.ParentHash == record.BaseHash, "its base as the parent"},
		{record.Supersedes(base.RecordHash), "a record that supersedes that of its base"},
		{header.ManifestRoot == base.ManifestRoot, "the manifest of its base"},
		{header.AncestorCount == base.AncestorCount+1 && HasAncestry(header), "one more ancestor than its base, and an authority"},
		{header.VoterSetHash == signing.Hash{} && !HasCommits(first.Certificate), "no signing voter set and no commits"},
		{header.NextVoterSetHash == GetCheckpoint(first).HashVoters(), "the next voters that its header names"},
		{len(signing.Encode(recovery)) <= MaxRecoveryBytes, fmt.Sprintf("at most %d bytes", MaxRecoveryBytes)},
	} {
		if !rule.isMet {
			return fmt.Errorf("%w: the recovery in epoch=%d must have %s", ErrInvalid, header.Epoch, rule.requirement)
		}
	}
	return nil
}

// verifyRecovery checks that first continues from known, which has the next voters of its base.
func verifyRecovery(archiveID signing.Hash, known Checkpoint, first Transition) error {
	if err := checkRecoveryShape(first); err != nil {
		return err
	}
	base := first.Recovery.Base
	var err error
	switch isProvenByChain := base.Header.Epoch == 0 || base.Header.ChangesVoters(); {
	case !isProvenByChain && base.Header.Epoch > known.Header.Epoch:
		err = verifyCertificate(archiveID, known, NewTransition(base, known.VoterKeys))
	case base.Header != known.Header:
		err = fmt.Errorf("%w: the recovery in epoch=%d continues from epoch=%d, and not from the known epoch=%d",
			ErrInvalid, first.Certificate.Header.Epoch, base.Header.Epoch, known.Header.Epoch)
	case !isProvenByChain:
		err = base.Verify(archiveID, known.VoterKeys) // Other verifiers need these commits, so none is stored unverified.
	case HasCommits(base):
		err = fmt.Errorf("%w: the base epoch=%d of a recovery is a transition, and must have no commits", ErrInvalid, base.Header.Epoch)
	}
	if err != nil {
		return err
	}
	if err := AuthorizeRecovery(archiveID, first, base.Header, nil); err != nil {
		return fmt.Errorf("%w: the recovery in epoch=%d: %w", ErrInvalid, first.Certificate.Header.Epoch, err)
	}
	return nil
}
