package client

import (
	"context"
	"fmt"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// FetchAddress returns the base URL for citations and exports, without a trailing slash: the archive's
// certified address or, if it has none, the URL of its oldest verified server.
func (c *Client) FetchAddress(ctx context.Context) (string, error) {
	members, err := c.fetchNewestMembership(ctx)
	if err != nil {
		return "", err
	}
	var directory map[ServerID]download.Mirror
	if members.Address == "" {
		directory, err = c.fetchDirectory(ctx)
		if err != nil {
			return "", err
		}
	}
	address, isTrusted := selectAddress(members, directory)
	if !isTrusted {
		return "", fmt.Errorf("%w: the archive has no certified address and no verified server", ErrUnavailable)
	}
	return address, nil
}

// selectAddress returns the result of [Client.FetchAddress], or else the URL of the oldest active server and false.
func selectAddress(members *membership.Membership, directory map[ServerID]download.Mirror) (address string, isTrusted bool) {
	selected := download.Mirror{URL: members.Address, Verified: members.Address != ""}
	for _, server := range members.Servers {
		mirror := directory[server.Key]
		isBetter := selected.URL == "" || (mirror.Verified && !selected.Verified)
		if isBetter && server.State == membership.ServerActive {
			selected = mirror
		}
	}
	return strings.TrimSuffix(selected.URL, "/"), selected.Verified
}
