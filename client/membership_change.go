package client

import (
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// PublicKey is the public half of a [Key]. Its text form is hexadecimal.
type PublicKey = signing.PublicKey

// MembershipChange is a [MembershipEdit], in its field Change, with the signatures collected so far.
// encoding/json decodes one from a change file of the command line, such as the request.json of join.
type MembershipChange = membership.SignedChange

// MembershipEdit says what a [MembershipChange] does. Set Kind, and the fields that its constant names.
// Operator is an operator's name, and Keys is a list of [PublicKey].
type MembershipEdit = membership.Change

// EditKind is the type of MembershipEdit.Kind.
type EditKind = membership.ChangeKind

// The kinds of edit, each with the fields that it uses. docs/design/formats/membership.md lists who signs each.
const (
	EditAdmitOperator     EditKind = membership.AdmitOperator      // Admission
	EditRemoveOperator    EditKind = membership.RemoveOperator     // Operator
	EditReinstateOperator EditKind = membership.ReinstateOperator  // Operator
	EditOperatorLimits    EditKind = membership.SetOperatorLimits  // Operator, CapacityBytes, ServerQuota
	EditOperatorKey       EditKind = membership.RotateOperatorKey  // Operator, Keys[0]
	EditOperatorPrefix    EditKind = membership.SetOperatorPrefix  // Operator, Prefix
	EditVoting            EditKind = membership.SetVoting          // Operator, NonVoting
	EditVoterCandidates   EditKind = membership.SetVoterCandidates // Operator, Keys
	EditServers           EditKind = membership.EditServers        // Operator, Keys to remove, Servers to add
	EditServerProfiles    EditKind = membership.UpdateServers      // Operator, Servers
	EditAdmins            EditKind = membership.SetAdmins          // Keys, Threshold
	EditAddPublisher      EditKind = membership.AddPublisher       // Keys[0]
	EditRevokePublisher   EditKind = membership.RevokePublisher    // Keys[0]
	EditRegions           EditKind = membership.SetRegions         // Regions, Servers
	EditAddress           EditKind = membership.SetAddress         // Address
	EditPolicy            EditKind = membership.SetPolicy          // Policy
	EditFormat            EditKind = membership.UpgradeFormat      // Format; see [Client.CheckFormatSupport]
)

// Admission describes a new operator: Key, Name, Prefix (a /24 or /48), CapacityBytes, ServerQuota,
// Servers and NonVoting.
type Admission = membership.Admission

// ServerProfile describes a server in an edit: Key, Name, and optionally Region, LinkMbit and CapacityBytes.
type ServerProfile = membership.NewServer

// PolicySettings holds the policy parameters that the admins may change: HolderCount, ReceiptCount,
// RepairThreshold, RankedHolderCount, ConcurrentRepairCount, and the durations RoundTimeout,
// UnavailableDelay, SurplusDelay, RetentionPeriod and TakeoverDelay.
type PolicySettings = membership.PolicySettings

// GetPolicySettings returns the settings that are in force with members.
func (c *Client) GetPolicySettings(members *Membership) PolicySettings {
	return members.ResolvePolicy(c.genesis.Policy).Settings()
}

// DraftMembershipChange returns edit as an unsigned change of the newest membership, or the reason
// why it does not apply. The change becomes invalid once another one of the same subject is certified.
func (c *Client) DraftMembershipChange(ctx context.Context, edit MembershipEdit) (MembershipChange, error) {
	members, err := c.FetchMembership(ctx)
	if err != nil {
		return MembershipChange{}, err
	}
	epoch := c.Epoch().Number
	drafted, found := members.DraftChange(edit, epoch)
	if !found {
		return MembershipChange{}, fmt.Errorf("operator %q: %w", edit.Operator, ErrNotFound)
	}
	if err := membership.NewEditor(c.archiveID, epoch+1, members).Preview(drafted); err != nil {
		return MembershipChange{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return MembershipChange{Change: drafted}, nil
}

// SignMembershipChange returns change with the signatures of keys added. It uses no network.
func (c *Client) SignMembershipChange(change MembershipChange, keys ...Key) MembershipChange {
	return change.Endorse(c.archiveID, keys...)
}
