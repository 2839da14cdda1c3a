package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Membership lists an archive's admins, publishers, operators and servers, and its format, regions and
// address, with the fields of docs/design/formats/membership.md. It must not be modified.
type Membership = membership.Membership

// FetchMembership returns the verified membership of the newest epoch.
func (c *Client) FetchMembership(ctx context.Context) (*Membership, error) {
	if _, err := c.Refresh(ctx); err != nil {
		return nil, err
	}
	return c.fetchMembership(ctx)
}

// ChangeMembership submits change, and returns once a certified membership has its effect.
// [Client.DraftMembershipChange] and [Client.SignMembershipChange] build one.
func (c *Client) ChangeMembership(ctx context.Context, change MembershipChange) (Epoch, error) {
	if err := change.Validate(c.archiveID); err != nil {
		return Epoch{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	err := c.certifyChange(ctx, changeset.Change{Membership: &change}, defaultCertifyTimeout, nil, func(ctx context.Context) (bool, error) {
		members, err := c.fetchMembership(ctx)
		if err != nil {
			return false, err
		}
		return c.HasEffect(ctx, members, change)
	})
	return c.Epoch(), err
}

// HasEffect reports whether members and, for a purge, the newest verified manifest show the effect of change.
func (c *Client) HasEffect(ctx context.Context, members *Membership, change MembershipChange) (bool, error) {
	hasEffect := members.HasEffect(change.Change)
	if !hasEffect || len(change.Change.Versions) == 0 {
		return hasEffect, nil
	}
	var keys []manifest.Key
	for _, version := range change.Change.Versions {
		keys = append(keys, manifest.Key{Path: version.Path, AddedEpoch: version.AddedEpoch})
	}
	entries, err := c.lookupVersions(ctx, keys)
	return err == nil && !slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.PurgedEpoch == 0 }), err
}

// FetchArchiveFile returns the contents of an archive file with the newest epoch as its
// checkpoint, and the URL of one server of each of several operators.
func (c *Client) FetchArchiveFile(ctx context.Context) ([]byte, error) {
	members, err := c.FetchMembership(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := c.fetchDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return c.buildArchiveFile(ctx, members, func(index int) string { return directory[members.Servers[index].Key].URL })
}

func (c *Client) buildArchiveFile(ctx context.Context, members *Membership, findURL func(index int) string) ([]byte, error) {
	chain, err := c.fetchChain(ctx, certificate.GenesisCheckpoint(c.genesis))
	if err != nil {
		return nil, err
	}
	file := trustfile.File{Genesis: c.genesis, Chain: chain}
	file.AddServers(members, findURL)
	return file.Encode(), nil
}
