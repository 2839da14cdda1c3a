package membership

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrUnauthorized is wrapped by the error for a change that lacks a required signature.
var ErrUnauthorized = errors.New("missing signatures")

const (
	// sponsorCount is the number of other operators that co-sign a governance decision.
	sponsorCount = 2
	// maxEndorsedBytes bounds a change's encoded size times its endorsement count. Any key can
	// endorse, and each check hashes the whole change.
	maxEndorsedBytes = 8 << 20
	// An operator certifies serverKeysPerQuota*ServerQuota + spareServerKeyCount keys, removed ones
	// included, without the admins. Indexes are never reused, so it could otherwise take all of them.
	serverKeysPerQuota  = 4
	spareServerKeyCount = 16
	// maxOwnRotationCount bounds the former keys that an operator adds to the membership without governance.
	maxOwnRotationCount = 16
)

// authority says who has signed a valid change of an operator.
type authority uint8

const (
	// operatorAuthority is the operator or one of its servers, without the admins.
	operatorAuthority authority = iota
	// jointAuthority is the operator with the admins.
	jointAuthority
	// governanceAuthority is a set of signers that suffices without the operator.
	governanceAuthority
)

// signerSet holds the keys whose signatures of a change are valid.
type signerSet map[signing.PublicKey]bool

func verifyEndorsements(archiveID signing.Hash, signed SignedChange) (signerSet, error) {
	if len(signed.Endorsements) > MaxEndorsementCount {
		return nil, fmt.Errorf("endorsementCount=%d exceeds %d", len(signed.Endorsements), MaxEndorsementCount)
	}
	signers, payload := signerSet{}, signing.Encode(signed.Change)
	if len(payload)*len(signed.Endorsements) > maxEndorsedBytes {
		return nil, fmt.Errorf("changeBytes=%d times endorsementCount=%d exceeds %d; split the change", len(payload), len(signed.Endorsements), maxEndorsedBytes)
	}
	for _, endorsement := range signed.Endorsements {
		envelope := signing.Signed[Change]{Signer: endorsement.Signer, Payload: payload, Signature: endorsement.Signature}
		if _, err := envelope.Verify(archiveID); err != nil {
			return nil, err
		}
		signers[endorsement.Signer] = true
	}
	return signers, nil
}

func (s signerSet) requireKey(role string, key signing.PublicKey) error {
	if !s[key] {
		return fmt.Errorf("%w: %s key %s has not signed", ErrUnauthorized, role, key)
	}
	return nil
}

func (s signerSet) requireThreshold(role string, keys []signing.PublicKey, threshold int) error {
	signedCount := 0
	for _, key := range keys {
		if s[key] {
			signedCount++
		}
	}
	if signedCount < threshold {
		return fmt.Errorf("%w: %d of %d required %s keys have signed", ErrUnauthorized, signedCount, threshold, role)
	}
	return nil
}

func (s signerSet) requireAdmins(m *Membership) error {
	return s.requireThreshold("admin", m.Admins, m.AdminThreshold)
}

// requireGovernance requires the admins, and operators other than the one named subject. From
// format 3, those without an active server may sign but are not waited for, since they may have left.
func (s signerSet) requireGovernance(m *Membership, subject string) error {
	var sponsors []signing.PublicKey
	presentCount := 0
	for index, operator := range m.Operators {
		if operator.Removed || operator.Name == subject {
			continue
		}
		sponsors = append(sponsors, operator.Key)
		if !m.HasFormat(3) || len(m.ActiveServers(index)) > 0 {
			presentCount++
		}
	}
	return errors.Join(s.requireAdmins(m), s.requireThreshold("other operators'", sponsors, min(sponsorCount, presentCount)))
}

func (s signerSet) requireOperatorOrGovernance(m *Membership, operator Operator) error {
	if s[operator.Key] {
		return nil
	}
	if err := s.requireGovernance(m, operator.Name); err != nil {
		return fmt.Errorf("operator key %s has not signed, and without it: %w", operator.Key, err)
	}
	return nil
}

func (s signerSet) requireOperatorAndAdmins(m *Membership, operator Operator) error {
	return errors.Join(s.requireKey("operator", operator.Key), s.requireAdmins(m))
}

// authorizeProfiles lets an operator alone claim only a region and rate that the admins have certified for it.
func (s signerSet) authorizeProfiles(m *Membership, operator Operator, servers []NewServer) error {
	if m.hasCertifiedLinks(operator.Name, servers) {
		return s.requireKey("operator", operator.Key)
	}
	return s.requireOperatorAndAdmins(m, operator)
}

// countServerKeys counts the servers of the named operator, in every state.
func (m *Membership) countServerKeys(operatorName string) (keyCount int) {
	for _, server := range m.Servers {
		if m.Operators[server.OperatorIndex].Name == operatorName {
			keyCount++
		}
	}
	return keyCount
}

// authorize checks that s may make change, which has passed validateShape, to m.
// operator is the one that change names, if it names one.
func (s signerSet) authorize(m *Membership, change Change, operator Operator) error {
	switch change.Kind {
	case AdmitOperator:
		return errors.Join(s.requireGovernance(m, ""), s.requireKey("the new operator's", change.Admission.Key))
	case RemoveOperator:
		return s.requireOperatorOrGovernance(m, operator)
	case SetOperatorLimits:
		return s.requireOperatorAndAdmins(m, operator)
	case RotateOperatorKey:
		if len(operator.FormerKeys) >= maxOwnRotationCount {
			return errors.Join(s.requireGovernance(m, operator.Name), s.requireKey("the new operator", change.Keys[0]))
		}
		return errors.Join(s.requireOperatorOrGovernance(m, operator), s.requireKey("the new operator", change.Keys[0]))
	case EditServers:
		if len(change.Servers) == 0 {
			return s.requireOperatorOrGovernance(m, operator)
		}
		exceedsKeyAllowance := m.countServerKeys(operator.Name)+len(change.Servers) > serverKeysPerQuota*operator.ServerQuota+spareServerKeyCount
		if operator.NeedsApproval || exceedsKeyAllowance {
			return s.requireOperatorAndAdmins(m, operator)
		}
		return s.authorizeProfiles(m, operator, change.Servers)
	case UpdateServers:
		return s.authorizeProfiles(m, operator, change.Servers)
	case SetVoting:
		if change.NonVoting {
			return s.requireOperatorOrGovernance(m, operator)
		}
		return s.requireOperatorAndAdmins(m, operator)
	case SetOperatorPrefix:
		return s.requireGovernance(m, operator.Name)
	case SetVoterCandidates:
		return s.requireKey("operator", operator.Key)
	case ClaimVote:
		return s.requireKey("server", change.Keys[0])
	case SetWitnesses:
		return s.requireSoleVoter(m)
	case SetAdmins:
		return errors.Join(s.requireAdmins(m), s.requireThreshold("new admin", change.Keys, change.Threshold))
	case ReinstateOperator, AddPublisher, UpdatePublisher, RevokePublisher, PurgeObjects, UpgradeFormat, SetRegions, SetAddress, SetPolicy:
		return s.requireAdmins(m)
	default:
		return fmt.Errorf("kind=%q is unknown", change.Kind)
	}
}

// findAuthority is authorize, and also classifies the signers.
func (s signerSet) findAuthority(m *Membership, change Change, operator Operator) (authority, error) {
	if err := s.authorize(m, change, operator); err != nil || s.requireAdmins(m) != nil {
		return operatorAuthority, err
	}
	if change.Kind == ReinstateOperator || (change.isGovernable() && s.requireGovernance(m, operator.Name) == nil) {
		return governanceAuthority, nil
	}
	return jointAuthority, nil
}

// HasAdminEndorsements reports whether signed names the admin threshold among its signers. It verifies no signature.
func (m *Membership) HasAdminEndorsements(signed SignedChange) bool {
	signers := signerSet{}
	for _, endorsement := range signed.Endorsements {
		signers[endorsement.Signer] = true
	}
	return signers.requireAdmins(m) == nil
}

// Validate checks the shape of the change and each signature that s has. Whether the signers
// suffice depends on a membership: see [Editor.Apply].
func (s SignedChange) Validate(archiveID signing.Hash) error {
	if _, err := verifyEndorsements(archiveID, s); err != nil {
		return err
	}
	return validateShape(s.Change)
}
