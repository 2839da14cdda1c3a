package client

import (
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// PublicKey is the public half of a [Key]. Its text form is hexadecimal.
type PublicKey = identity.PublicKey

// MembershipChange is a [MembershipEdit] with the signatures collected so far. encoding/json
// decodes one from a change file of the command line, such as the request.json of join.
type MembershipChange struct {
	Change       MembershipEdit `json:"change"`
	Endorsements []Endorsement  `json:"endorsements"`
}

// Endorsement is one signature of a [MembershipEdit].
type Endorsement struct {
	Signer    PublicKey          `json:"signer"`
	Signature identity.Signature `json:"signature"`
}

// DraftMembershipChange returns edit as an unsigned change of the newest membership, or the reason
// why it does not apply. The change becomes invalid once another one of the same subject is certified.
func (c *Client) DraftMembershipChange(ctx context.Context, edit MembershipEdit) (MembershipChange, error) {
	members, err := c.fetchNewestMembership(ctx)
	if err != nil {
		return MembershipChange{}, err
	}
	epoch := c.Epoch().Number
	drafted, found := members.DraftChange(edit.convertToFormat(), epoch)
	if !found {
		return MembershipChange{}, fmt.Errorf("operator %q: %w", edit.Operator, ErrNotFound)
	}
	if err := membership.NewEditor(c.archiveID, epoch+1, members).Preview(drafted); err != nil {
		return MembershipChange{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return MembershipChange{Change: newMembershipEdit(drafted)}, nil
}

// SignMembershipChange returns change with the signatures of keys added. It uses no network.
func (c *Client) SignMembershipChange(change MembershipChange, keys ...Key) MembershipChange {
	signed := change.convertToFormat().Endorse(c.archiveID, keys...)
	change.Endorsements = convertSlice(signed.Endorsements, func(item membership.Endorsement) Endorsement { return Endorsement(item) })
	return change
}
