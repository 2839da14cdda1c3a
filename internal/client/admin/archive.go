// Package admin has the reports, audits and checks of the archive's administration.
package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// FetchAddress implements client.Client.FetchAddress.
func FetchAddress(ctx context.Context, c *session.Client) (string, error) {
	members, err := c.FetchNewestMembership(ctx)
	if err != nil {
		return "", err
	}
	var directory map[identity.PublicKey]download.Mirror
	if members.Address == "" {
		directory, err = c.FetchDirectory(ctx)
		if err != nil {
			return "", err
		}
	}
	address, isTrusted := session.SelectAddress(members, directory)
	if !isTrusted {
		return "", fmt.Errorf("%w: the archive has no certified address and no verified server", model.ErrUnavailable)
	}
	return address, nil
}

// FetchBaseURLs implements client.Client.FetchBaseURLs.
func FetchBaseURLs(ctx context.Context, c *session.Client) (baseURLs []string, _ error) {
	members, err := c.FetchNewestMembership(ctx)
	if err != nil {
		return nil, err
	}
	if members.Address != "" {
		baseURLs = append(baseURLs, members.Address)
	}
	directory, err := c.FetchDirectory(ctx)
	for _, mirror := range directory {
		baseURLs = append(baseURLs, mirror.URL)
	}
	return baseURLs, err
}

// HasEffect reports whether members and, for a purge, the newest verified manifest show the effect of change.
func HasEffect(ctx context.Context, c *session.Client, members *membership.Membership, change membership.Change) (bool, error) {
	hasEffect := members.HasEffect(change)
	if !hasEffect || change.Kind != membership.PurgeObjects {
		return hasEffect, nil
	}
	if len(change.Versions) == 0 { // An earlier purge of an ID does not cover a later retirement.
		contents := make([]model.File, len(change.IDs))
		for index, id := range change.IDs {
			contents[index].BLAKE3 = id
		}
		located, err := listing.LocateContents(ctx, c, contents)
		isKept := func(file model.File) bool {
			return file.RetiredEpoch != 0 && !members.IsPurged(file.BLAKE3, file.RetiredEpoch)
		}
		return err == nil && !slices.ContainsFunc(located, isKept), err
	}
	var keys []manifest.Key
	for _, version := range change.Versions {
		keys = append(keys, manifest.Key{Path: version.Path, AddedEpoch: version.AddedEpoch})
	}
	entries, err := listing.LookupVersions(ctx, c, keys)
	// A purge from before the draft does not cover the uploads since.
	draftEpoch := change.LastValidEpoch - min(change.LastValidEpoch, membership.DraftValidEpochCount)
	if draftEpoch > c.Epoch().Number { // Its author has extended LastValidEpoch.
		draftEpoch = 0
	}
	return err == nil && !slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.PurgedEpoch <= draftEpoch }), err
}

// FetchArchiveFile implements client.Client.FetchArchiveFile.
func FetchArchiveFile(ctx context.Context, c *session.Client) ([]byte, error) {
	members, err := c.FetchNewestMembership(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := c.FetchDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return BuildArchiveFile(ctx, c, members, func(index int) model.Mirror {
		mirror := directory[members.Servers[index].Key]
		return model.Mirror{URL: mirror.URL, Verified: mirror.Verified}
	})
}

// BuildArchiveFile returns an archive file whose servers findMirror describes, by their index in members.
func BuildArchiveFile(ctx context.Context, c *session.Client, members *membership.Membership, findMirror func(index int) model.Mirror) ([]byte, error) {
	chain, err := c.FetchChain(ctx, certificate.GenesisCheckpoint(c.Genesis))
	if err != nil {
		return nil, err
	}
	file := trustfile.File{Genesis: c.Genesis, Chain: chain}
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
