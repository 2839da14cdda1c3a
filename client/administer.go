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

// ChangeMembership submits change, and returns once a certified membership has its effect.
// [Client.DraftMembershipChange] and [Client.SignMembershipChange] build one.
func (c *Client) ChangeMembership(ctx context.Context, change MembershipChange) (Epoch, error) {
	signed := change.convertToFormat()
	if err := signed.Validate(c.archiveID); err != nil {
		return Epoch{}, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	// An outdated membership may show an effect that a later change has undone.
	if _, err := c.Refresh(ctx); err != nil {
		return Epoch{}, err
	}
	err := c.certifyChange(ctx, changeset.Change{Membership: &signed}, func(ctx context.Context) (bool, error) {
		members, err := c.fetchCheckpointMembership(ctx)
		if err != nil {
			return false, err
		}
		return c.hasEffect(ctx, members, signed.Change)
	})
	certified := c.Epoch()
	if err == nil {
		err = c.waitUntilVisible(ctx, certified.Number)
	}
	return certified, err
}

// HasEffect reports whether members and, for a purge, the newest verified manifest show the effect of change.
func (c *Client) HasEffect(ctx context.Context, members *Membership, change MembershipChange) (bool, error) {
	return c.hasEffect(ctx, members.certified, change.Change.convertToFormat())
}

func (c *Client) hasEffect(ctx context.Context, members *membership.Membership, change membership.Change) (bool, error) {
	hasEffect := members.HasEffect(change)
	if !hasEffect || change.Kind != membership.PurgeObjects {
		return hasEffect, nil
	}
	if len(change.Versions) == 0 { // An earlier purge of an ID does not cover a later retirement.
		contents := make([]File, len(change.IDs))
		for index, id := range change.IDs {
			contents[index].BLAKE3 = id
		}
		located, err := c.LocateContents(ctx, contents)
		isKept := func(file File) bool {
			return file.RetiredEpoch != 0 && !members.IsPurged(file.BLAKE3, file.RetiredEpoch)
		}
		return err == nil && !slices.ContainsFunc(located, isKept), err
	}
	var keys []manifest.Key
	for _, version := range change.Versions {
		keys = append(keys, manifest.Key{Path: version.Path, AddedEpoch: version.AddedEpoch})
	}
	entries, err := c.lookupVersions(ctx, keys)
	return err == nil && !slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.PurgedEpoch == 0 }), err
}

// FetchArchiveFile returns the contents of an archive file with the newest epoch as its
// checkpoint, and the URLs of several servers: verified ones first, and of as many operators as possible.
func (c *Client) FetchArchiveFile(ctx context.Context) ([]byte, error) {
	members, err := c.fetchNewestMembership(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := c.fetchDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return c.buildArchiveFile(ctx, members, func(index int) Mirror {
		mirror := directory[members.Servers[index].Key]
		return Mirror{URL: mirror.URL, Verified: mirror.Verified}
	})
}

func (c *Client) buildArchiveFile(ctx context.Context, members *membership.Membership, findMirror func(index int) Mirror) ([]byte, error) {
	chain, err := c.fetchChain(ctx, certificate.GenesisCheckpoint(c.genesis))
	if err != nil {
		return nil, err
	}
	file := trustfile.File{Genesis: c.genesis, Chain: chain}
	for _, isVerified := range []bool{true, false} {
		for previousCount := -1; len(file.ServerURLs) > previousCount; { // Each round adds one more server of each operator.
			previousCount = len(file.ServerURLs)
			file.AddServers(members, func(index int) string {
				if mirror := findMirror(index); mirror.Verified == isVerified && !slices.Contains(file.ServerURLs, mirror.URL) {
					return mirror.URL
				}
				return ""
			})
		}
	}
	return file.Encode(), nil
}
