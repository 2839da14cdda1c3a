package client

import (
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/admin"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/publish"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// ChangeMembership submits change, and returns once a certified membership has its effect.
// [Client.DraftMembershipChange] and [Client.SignMembershipChange] build one.
func (c *Client) ChangeMembership(ctx context.Context, change MembershipChange) (Epoch, error) {
	signed := change.convertToFormat()
	if err := signed.Validate(c.session.ArchiveID); err != nil {
		return Epoch{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	// An outdated membership may show an effect that a later change has undone.
	if _, err := c.Refresh(ctx); err != nil {
		return Epoch{}, err
	}
	err := publish.CertifyChange(ctx, c.session, changeset.Change{Membership: &signed}, func(ctx context.Context) (bool, error) {
		members, err := c.session.FetchCheckpointMembership(ctx)
		if err != nil {
			return false, err
		}
		return admin.HasEffect(ctx, c.session, members, signed.Change)
	})
	certified := c.Epoch()
	if err == nil {
		err = publish.WaitUntilVisible(ctx, c.session, certified.Number)
	}
	return certified, err
}

// HasEffect reports whether members and, for a purge, the newest verified manifest show the effect of change.
func (c *Client) HasEffect(ctx context.Context, members *Membership, change MembershipChange) (bool, error) {
	return admin.HasEffect(ctx, c.session, members.certified, change.Change.convertToFormat())
}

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
	members, err := c.session.FetchNewestMembership(ctx)
	if err != nil {
		return MembershipChange{}, err
	}
	epoch := c.Epoch().Number
	drafted, found := members.DraftChange(edit.convertToFormat(), epoch)
	if !found {
		return MembershipChange{}, fmt.Errorf("operator %q: %w", edit.Operator, ErrNotFound)
	}
	if err := membership.NewEditor(c.session.ArchiveID, epoch+1, members).Preview(drafted); err != nil {
		return MembershipChange{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return MembershipChange{Change: newMembershipEdit(drafted)}, nil
}

// SignMembershipChange returns change with the signatures of keys added. It uses no network.
func (c *Client) SignMembershipChange(change MembershipChange, keys ...Key) MembershipChange {
	signed := change.convertToFormat().Endorse(c.session.ArchiveID, keys...)
	change.Endorsements = slicemap.Convert(signed.Endorsements, func(item membership.Endorsement) Endorsement { return Endorsement(item) })
	return change
}
