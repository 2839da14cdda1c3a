package membership

// The methods in this file modify a membership that is still under construction, so they
// must not call a method that uses the derived indexes.

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	maxServerQuota = 2048
	// maxDefaultCandidateCount bounds the standby list that admissions build without being asked.
	maxDefaultCandidateCount = 8
)

func (m *Membership) applyToArchive(change Change, epoch uint64) error {
	if change.Kind.usesAdminRevision() {
		if err := advanceRevision(&m.AdminRevision, change.Revision); err != nil {
			return err
		}
	}
	switch change.Kind {
	case AdmitOperator:
		return m.admitOperator(*change.Admission)
	case SetWitnesses:
		return m.setWitnesses(change)
	case SetAdmins:
		return m.setAdmins(change.Keys, change.Threshold)
	case UpgradeFormat:
		return m.upgradeFormat(change.Format)
	case SetRegions:
		return errors.Join(m.setRegions(change.Regions), m.updateServers(change))
	case SetAddress:
		return m.setAddress(change.Address)
	case SetPolicy:
		m.PolicySettings = change.Policy
		return change.Policy.Validate()
	case AddPublisher:
		return m.addPublisher(change.getPublisher())
	case UpdatePublisher, RevokePublisher:
		return m.editPublisher(change)
	default: // PurgeObjects
		return m.applyPurge(change, epoch)
	}
}

func (m *Membership) applyToOperator(index int, change Change, signedBy authority, epoch uint64) error {
	operator := &m.Operators[index]
	if change.Kind == ClaimVote {
		return m.claimVote(index, change, epoch)
	}
	if err := m.advanceOperatorRevision(operator, change, signedBy); err != nil {
		return err
	}
	switch change.Kind {
	case RemoveOperator:
		operator.Removed = true
		return m.editServers(index, m.listActiveKeys(index), nil)
	case SetOperatorLimits:
		operator.CapacityBytes, operator.ServerQuota = change.CapacityBytes, change.ServerQuota
		return m.validateLimits(index)
	case RotateOperatorKey:
		if change.Keys[0] == operator.Key {
			return fmt.Errorf("key %s is already the current key of operator %q; keep it", operator.Key, operator.Name)
		}
		if err := m.validateOperatorKey(change.Keys[0]); err != nil {
			return err
		}
		if m.HasFormat(3) {
			operator.FormerKeys = append(slices.Clip(operator.FormerKeys), operator.Key)
		}
		operator.Key = change.Keys[0]
	case ReinstateOperator:
		operator.NeedsApproval, operator.VoteBarred = false, false
	case EditServers:
		hadVoter := operator.HasVoter()
		if err := m.editServers(index, change.Keys, change.Servers); err != nil {
			return err
		}
		if hadVoter && !operator.HasVoter() && m.HasFormat(3) {
			m.transferVote(operator, change.Servers)
		}
	case UpdateServers:
		return m.updateServers(change)
	case SetVoting:
		operator.NonVoting = change.NonVoting
		if change.NonVoting {
			operator.Voter = signing.PublicKey{}
		}
	case SetOperatorPrefix:
		return m.setPrefix(operator, change.Prefix)
	default: // SetVoterCandidates
		for position, key := range change.Keys {
			server := m.findActiveServer(index, key)
			if server == nil || server.VoteSuspended || slices.Index(change.Keys, key) != position {
				return fmt.Errorf("candidate %s must be listed once, and be an active server of the operator whose vote is not suspended", key)
			}
		}
		operator.VoterCandidates = change.Keys
	}
	return nil
}

// advanceOperatorRevision lets a change apply once. If a decision of governance needed the current
// revision, the operator's key could invalidate it with another change while its signatures are collected.
func (m *Membership) advanceOperatorRevision(operator *Operator, change Change, signedBy authority) error {
	isOpenDecision := m.HasFormat(3) && signedBy == governanceAuthority && change.Revision >= operator.GovernanceRevision
	// A removal is final, so it cannot be replayed.
	if isOpenDecision || change.Kind == RemoveOperator {
		change.Revision = max(change.Revision, operator.Revision)
	}
	if err := advanceRevision(&operator.Revision, change.Revision); err != nil {
		return err
	}
	if m.HasFormat(3) && signedBy != operatorAuthority {
		operator.GovernanceRevision = operator.Revision
	}
	return nil
}

// transferVote gives the vote of a server that was just removed to an added one, or else to the first
// standby, if the remaining voters would need an unchanged quorum. They could then be unable to certify
// its claim. In any other case the successor claims the vote, so that the quorum never depends on a
// server that may not run.
func (m *Membership) transferVote(operator *Operator, added []NewServer) {
	voterCount := 0
	for _, other := range m.Operators {
		if other.HasVoter() {
			voterCount++
		}
	}
	if voterCount == 0 || QuorumSize(voterCount) < QuorumSize(voterCount+1) || len(operator.VoterCandidates) == 0 {
		return
	}
	operator.Voter = operator.VoterCandidates[0]
	if len(added) > 0 && slices.Contains(operator.VoterCandidates, added[0].Key) {
		operator.Voter = added[0].Key
	}
}

func advanceRevision(current *uint64, named uint64) error {
	if named != *current {
		return fmt.Errorf("revision=%d, expected %d: the change was already applied, or another was applied since it was drafted", named, *current)
	}
	*current++
	return nil
}

func (m *Membership) claimVote(index int, change Change, epoch uint64) error {
	operator, key := &m.Operators[index], change.Keys[0]
	switch {
	case operator.Voter == key && change.Registration == nil:
		return fmt.Errorf("server %s is the voter: %w", key, ErrNoEffect)
	case !m.IsVoteEligible(index):
		return fmt.Errorf("the operator may not vote: it is barred, or an earlier operator has prefix=%s", operator.Prefix)
	case !slices.Contains(operator.VoterCandidates, key):
		return fmt.Errorf("server %s is not a voter candidate", key)
	case change.CaughtUpEpoch >= epoch || change.CaughtUpEpoch < operator.VoterEpoch || epoch-change.CaughtUpEpoch > VoteClaimEpochCount:
		return fmt.Errorf("caughtUpEpoch=%d must be within %d epochs before epoch=%d and not before voterEpoch=%d",
			change.CaughtUpEpoch, VoteClaimEpochCount, epoch, operator.VoterEpoch)
	}
	operator.Voter = key
	return nil
}

func (m *Membership) setAdmins(keys []signing.PublicKey, threshold int) error {
	if len(keys) > MaxAdminCount || threshold < 1 || threshold > len(keys) {
		return fmt.Errorf("threshold=%d must be from 1 to adminCount=%d, which is at most %d", threshold, len(keys), MaxAdminCount)
	}
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return err
		}
		if slices.Index(keys, key) != index {
			return fmt.Errorf("admin key %s is listed twice", key)
		}
	}
	m.Admins, m.AdminThreshold = keys, threshold
	return nil
}

func (m *Membership) admitOperator(admission Admission) error {
	if _, exists := m.FindOperator(admission.Name); exists {
		return fmt.Errorf("operator name %q is taken", admission.Name)
	}
	if len(m.Operators) >= MaxOperatorCount {
		return fmt.Errorf("operatorCount=%d is at its limit", len(m.Operators))
	}
	if len(admission.Servers) == 0 || len(admission.Servers) > maxServerQuota {
		return fmt.Errorf("operator %.100q: serverCount=%d must be from 1 to %d", admission.Name, len(admission.Servers), maxServerQuota)
	}
	if err := errors.Join(validateName("operator", admission.Name), validatePrefix(admission.Prefix), m.validateOperatorKey(admission.Key)); err != nil {
		return err
	}
	m.Operators = append(m.Operators, Operator{
		Key: admission.Key, Name: admission.Name, Prefix: admission.Prefix,
		CapacityBytes: admission.CapacityBytes, ServerQuota: admission.ServerQuota, NonVoting: admission.NonVoting,
	})
	return m.editServers(len(m.Operators)-1, nil, admission.Servers)
}

func (m *Membership) editServers(index int, removedKeys []signing.PublicKey, added []NewServer) error {
	operator := &m.Operators[index]
	for _, key := range removedKeys {
		server := m.findActiveServer(index, key)
		if server == nil {
			return fmt.Errorf("%s is not an active server of the operator", key)
		}
		server.State = ServerRemoved
		operator.removeCandidate(key)
	}
	if len(m.Servers)+len(added) > MaxServerCount {
		return fmt.Errorf("serverCount=%d exceeds %d", len(m.Servers)+len(added), MaxServerCount)
	}
	for _, server := range added {
		if err := errors.Join(server.Key.Validate(), validateName("server", server.Name), m.validateProfile(server)); err != nil {
			return err
		}
		if slices.ContainsFunc(m.Servers, func(existing Server) bool { return existing.Key == server.Key }) {
			return fmt.Errorf("key %s is or was a server; use a new key", server.Key)
		}
		m.Servers = append(m.Servers, Server{
			Key: server.Key, Name: server.Name, OperatorIndex: index,
			Region: server.Region, LinkMbit: server.LinkMbit, CapacityBytes: server.CapacityBytes,
		})
		if len(operator.VoterCandidates) < maxDefaultCandidateCount {
			operator.VoterCandidates = append(slices.Clip(operator.VoterCandidates), server.Key)
		}
	}
	return m.validateLimits(index)
}

// removeCandidate takes key off the standby list and ends its vote.
func (o *Operator) removeCandidate(key signing.PublicKey) {
	o.VoterCandidates = slices.DeleteFunc(slices.Clone(o.VoterCandidates), func(candidate signing.PublicKey) bool { return candidate == key })
	if o.Voter == key {
		o.Voter = signing.PublicKey{}
	}
}

func (m *Membership) findActiveServer(operatorIndex int, key signing.PublicKey) *Server {
	for index := range m.Servers {
		if server := &m.Servers[index]; server.Key == key && server.OperatorIndex == operatorIndex && server.State == ServerActive {
			return server
		}
	}
	return nil
}

func (m *Membership) listActiveKeys(operatorIndex int) (keys []signing.PublicKey) {
	for _, server := range m.Servers {
		if server.OperatorIndex == operatorIndex && server.State == ServerActive {
			keys = append(keys, server.Key)
		}
	}
	return keys
}

func (m *Membership) validateLimits(index int) error {
	operator := m.Operators[index]
	if operator.CapacityBytes < 1 {
		return fmt.Errorf("operator %q: capacityBytes=%d must be positive", operator.Name, operator.CapacityBytes)
	}
	if activeCount := len(m.listActiveKeys(index)); operator.ServerQuota < activeCount || operator.ServerQuota > maxServerQuota {
		return fmt.Errorf("operator %q: serverQuota=%d must be from activeServerCount=%d to %d", operator.Name, operator.ServerQuota, activeCount, maxServerQuota)
	}
	return nil
}

func (m *Membership) validateOperatorKey(key signing.PublicKey) error {
	if slices.ContainsFunc(m.Operators, func(operator Operator) bool { return operator.Key == key || slices.Contains(operator.FormerKeys, key) }) {
		return fmt.Errorf("key %s belongs or belonged to an operator; use a new key", key)
	}
	return key.Validate()
}

func validateName(role, name string) error {
	isHidden := func(r rune) bool { return !unicode.IsGraphic(r) }
	if name == "" || len(name) > MaxNameLength || !utf8.ValidString(name) || strings.ContainsFunc(name, isHidden) || strings.TrimSpace(name) != name {
		return fmt.Errorf("%s name %.120q must be 1 to %d bytes of printable UTF-8 with no leading or trailing space", role, name, MaxNameLength)
	}
	return nil
}

// setPrefix ends the vote of operator if another operator holds the vote of the new prefix.
func (m *Membership) setPrefix(operator *Operator, prefix string) error {
	holdsVote := func(other Operator) bool { return other.Prefix == prefix && other.HasVoter() }
	if operator.Prefix != prefix && slices.ContainsFunc(m.Operators, holdsVote) {
		operator.Voter = signing.PublicKey{}
	}
	operator.Prefix = prefix
	return validatePrefix(prefix)
}

func validatePrefix(text string) error {
	prefix, err := netip.ParsePrefix(text)
	if err != nil || PrefixOf(prefix.Addr()) != text {
		return fmt.Errorf("prefix=%.60q must be an IPv4 /24 or an IPv6 /48 in canonical form, such as 192.0.2.0/24", text)
	}
	return nil
}

// PrefixOf returns the /24 or /48 that contains address, in the form that an admission records.
func PrefixOf(address netip.Addr) string {
	address, bitCount := address.Unmap().WithZone(""), 48
	if address.Is4() {
		bitCount = 24
	}
	return netip.PrefixFrom(address, bitCount).Masked().String()
}
