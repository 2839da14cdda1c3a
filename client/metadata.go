package client

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// updateCheckpoint returns the header of the checkpoint, after advancing it to one server's newest epoch unless a
// freshness certificate covers it. It asks for no certificate, so commands may call it.
func (c *Client) updateCheckpoint(ctx context.Context) (_ certificate.Header, err error) {
	if !c.freshness.isValid() {
		_, err = c.askQuery(ctx, protocol.Query{Newest: true})
	}
	return c.checkpoint().Header, err
}

// fetchMembership returns the membership of the epoch that updateCheckpoint finds, or of a later one.
func (c *Client) fetchMembership(ctx context.Context) (*membership.Membership, error) {
	if _, err := c.updateCheckpoint(ctx); err != nil {
		return nil, err
	}
	return c.fetchCheckpointMembership(ctx)
}

// fetchCheckpointMembership is fetchMembership without a request for a later epoch.
func (c *Client) fetchCheckpointMembership(ctx context.Context) (*membership.Membership, error) {
	if members := c.members.Load(); members.Root() == c.checkpoint().Header.MembershipRoot {
		return members, nil
	}
	result, err := c.askQuery(ctx, protocol.Query{Newest: true, WithMembership: true})
	if err != nil {
		return nil, fmt.Errorf("fetch the membership: %w", err)
	}
	c.members.Store(result.answer.Membership)
	return result.answer.Membership, nil
}

// fetchChain returns a verified chain from base to an epoch no older than the checkpoint.
// It has no proof of ancestry for the checkpoint, which therefore stays.
func (c *Client) fetchChain(ctx context.Context, base certificate.Checkpoint) (certificate.Chain, error) {
	known := c.checkpoint()
	return askServers(ctx, c, func(ctx context.Context, target *server) (certificate.Chain, error) {
		// From base, every signature is checked, also of an epoch that c has already verified.
		verified, err := c.fetchChainParts(ctx, target, base, 0)
		if err != nil {
			return certificate.Chain{}, err
		}
		if epoch := verified.Checkpoint.Header.Epoch; epoch < known.Header.Epoch {
			return certificate.Chain{}, fmt.Errorf("epoch=%d is before the known epoch=%d", epoch, known.Header.Epoch)
		}
		return verified.Chain, nil
	})
}

// fetchChainUntil returns a verified chain from base to epoch.
func (c *Client) fetchChainUntil(ctx context.Context, base certificate.Checkpoint, epoch uint64) (certificate.Chain, error) {
	return askServers(ctx, c, func(ctx context.Context, target *server) (certificate.Chain, error) {
		verified, err := c.fetchChainParts(ctx, target, base, epoch)
		if actual := verified.Checkpoint.Header.Epoch; err == nil && actual != epoch {
			err = fmt.Errorf("the chain ends at epoch=%d, expected %d", actual, epoch)
		}
		return verified.Chain, err
	})
}

// fetchChainParts returns the chain of target from base. A part that ends at a transition may be
// partial, so the next one is requested once it is verified. lastEpoch is 0 for the newest epoch of target.
func (c *Client) fetchChainParts(ctx context.Context, target *server, base certificate.Checkpoint, lastEpoch uint64) (certificate.VerifiedChain, error) {
	verified := base.StartChain()
	for range certificate.MaxChainPartCount {
		afterEpoch := verified.Checkpoint.Header.Epoch
		route := protocol.ChainRoute + "?after=" + strconv.FormatUint(afterEpoch, 10)
		if lastEpoch != 0 {
			route += "&until=" + strconv.FormatUint(lastEpoch, 10)
		}
		data, err := c.callTarget(ctx, target, http.MethodGet, route, nil, 2*certificate.MaxChainPartBytes)
		if err != nil {
			return verified, err
		}
		received, err := signing.Decode[certificate.Chain](data)
		if err != nil {
			return verified, err
		}
		part, err := verified.Checkpoint.VerifyChain(c.archiveID, received)
		if err != nil {
			return verified, fmt.Errorf("%w: %w", ErrVerification, err)
		}
		verified.AppendPart(part)
		if header := part.Checkpoint.Header; header.Epoch == afterEpoch || !header.ChangesVoters() {
			return verified, nil
		}
	}
	return verified, fmt.Errorf("the chain exceeds partCount=%d", certificate.MaxChainPartCount)
}

// pathProof is the result of lookups under one certified header.
type pathProof struct {
	header certificate.Header
	// entries holds the newest version of each path, and the zero entry for an unknown path.
	entries []manifest.Entry
	pages   manifest.PageSet
}

// lookupPaths looks up paths under header, which c has verified. Servers keep the pages of an old
// root for some minutes; after that the error wraps [ErrUnavailable]. asOf is 0 for the latest versions.
func (c *Client) lookupPaths(ctx context.Context, header certificate.Header, paths []string, asOf uint64) (pathProof, error) {
	proof := pathProof{header: header, pages: manifest.PageSet{}}
	for len(proof.entries) < len(paths) {
		remaining := paths[len(proof.entries):]
		query := protocol.Query{Paths: remaining[:min(len(remaining), protocol.MaxQueryPathCount)], AsOf: asOf, Pinned: true}
		pending := c.prepareQuery(query, certificate.Checkpoint{Header: header}, nil)
		result, err := pending.local, error(nil)
		if result == nil {
			result, err = c.askPending(ctx, pending)
			if err != nil {
				return pathProof{}, fmt.Errorf("look up paths in epoch=%d: %w", header.Epoch, err)
			}
		}
		proof.entries = append(proof.entries, result.trace.Entries...)
		for _, page := range result.trace.Pages {
			proof.pages.Add(page)
		}
	}
	return proof, nil
}

// ListVoterPrefixes returns the network prefixes of the checkpoint's voters, or nil if no server sends the membership
// within furtherAnswerTimeout. A request to a private address waits for this call, so its hedge to a seed answers.
func (c *Client) ListVoterPrefixes() (prefixes []netip.Prefix) {
	fetched := make(chan *membership.Membership, 1)
	c.startBackground(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, furtherAnswerTimeout)
		defer cancel()
		members, _ := c.fetchCheckpointMembership(ctx) // The guard then reports its refusal.
		fetched <- members
	})
	var members *membership.Membership
	select {
	case members = <-fetched:
	case <-c.lifetime.Done():
	}
	if members == nil {
		return nil
	}
	for _, operator := range members.Operators {
		if prefix, err := netip.ParsePrefix(operator.Prefix); err == nil && operator.HasVoter() {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}
