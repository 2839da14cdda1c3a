package session

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// FetchNewestMembership returns the membership of the newest epoch.
func (c *Client) FetchNewestMembership(ctx context.Context) (*membership.Membership, error) {
	if _, err := c.FindNewestEpoch(ctx); err != nil {
		return nil, err
	}
	return c.FetchCheckpointMembership(ctx)
}

// UpdateCheckpoint returns the header of the checkpoint, after advancing it to one server's newest epoch unless a
// freshness certificate covers it. It asks for no certificate, so commands may call it.
func (c *Client) UpdateCheckpoint(ctx context.Context) (_ certificate.Header, err error) {
	if !c.Freshness.IsValid() {
		_, err = c.AskQuery(ctx, protocol.Query{Newest: true})
	}
	return c.Checkpoint().Header, err
}

// FetchMembership returns the membership of the epoch that UpdateCheckpoint finds, or of a later one.
func (c *Client) FetchMembership(ctx context.Context) (*membership.Membership, error) {
	if _, err := c.UpdateCheckpoint(ctx); err != nil {
		return nil, err
	}
	return c.FetchCheckpointMembership(ctx)
}

// FetchCheckpointMembership is FetchMembership without a request for a later epoch.
func (c *Client) FetchCheckpointMembership(ctx context.Context) (*membership.Membership, error) {
	if members := c.Members.Load(); members.Root() == c.Checkpoint().Header.MembershipRoot {
		return members, nil
	}
	return c.askMembership(ctx)
}

// askMembership returns the membership of the checkpoint or of a later epoch.
func (c *Client) askMembership(ctx context.Context) (*membership.Membership, error) {
	result, err := c.AskQuery(ctx, protocol.Query{Newest: true, WithMembership: true})
	if err != nil {
		return nil, fmt.Errorf("fetch the membership: %w", err)
	}
	c.Members.Store(result.Answer.Membership)
	return result.Answer.Membership, nil
}

// FetchChain returns a verified chain from base to an epoch no older than the checkpoint.
// It has no proof of ancestry for the checkpoint, which therefore stays.
func (c *Client) FetchChain(ctx context.Context, base certificate.Checkpoint) (certificate.Chain, error) {
	known := c.Checkpoint()
	return AskServers(ctx, c, func(ctx context.Context, target *Server) (certificate.Chain, error) {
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

// FetchChainUntil returns a verified chain from base to epoch.
func (c *Client) FetchChainUntil(ctx context.Context, base certificate.Checkpoint, epoch uint64) (certificate.Chain, error) {
	return AskServers(ctx, c, func(ctx context.Context, target *Server) (certificate.Chain, error) {
		verified, err := c.fetchChainParts(ctx, target, base, epoch)
		if actual := verified.Checkpoint.Header.Epoch; err == nil && actual != epoch {
			err = fmt.Errorf("the chain ends at epoch=%d, expected %d", actual, epoch)
		}
		return verified.Chain, err
	})
}

// fetchChainParts returns the chain of target from base. A part that ends at a transition may be
// partial, so the next one is requested once it is verified. lastEpoch is 0 for the newest epoch of target.
func (c *Client) fetchChainParts(ctx context.Context, target *Server, base certificate.Checkpoint, lastEpoch uint64) (certificate.VerifiedChain, error) {
	verified := base.StartChain()
	for range certificate.MaxChainPartCount {
		afterEpoch := verified.Checkpoint.Header.Epoch
		route := protocol.ChainRoute + "?after=" + strconv.FormatUint(afterEpoch, 10)
		if lastEpoch != 0 {
			route += "&until=" + strconv.FormatUint(lastEpoch, 10)
		}
		data, err := c.CallTarget(ctx, target, http.MethodGet, route, nil, 2*certificate.MaxChainPartBytes)
		if err != nil {
			return verified, err
		}
		received, err := signing.Decode[certificate.Chain](data)
		if err != nil {
			return verified, err
		}
		part, err := verified.Checkpoint.VerifyChain(c.ArchiveID, received)
		if err != nil {
			return verified, fmt.Errorf("%w: %w", model.ErrVerification, err)
		}
		verified.AppendPart(part)
		if header := part.Checkpoint.Header; header.Epoch == afterEpoch || !header.ChangesVoters() {
			return verified, nil
		}
	}
	return verified, fmt.Errorf("the chain exceeds partCount=%d", certificate.MaxChainPartCount)
}

// PathProof is the result of lookups under one certified header.
type PathProof struct {
	Header certificate.Header
	// Entries holds the newest version of each path, and the zero entry for an unknown path.
	Entries []manifest.Entry
	Pages   manifest.PageSet
}

// LookupPaths looks up paths under header, which c has verified. Servers keep the pages of an old
// root for some minutes; after that the error wraps [model.ErrUnavailable]. asOf is 0 for the latest versions.
func (c *Client) LookupPaths(ctx context.Context, header certificate.Header, paths []string, asOf uint64) (PathProof, error) {
	proof := PathProof{Header: header, Pages: manifest.PageSet{}}
	for len(proof.Entries) < len(paths) {
		remaining := paths[len(proof.Entries):]
		query := protocol.Query{Paths: remaining[:min(len(remaining), protocol.MaxQueryPathCount)], AsOf: asOf, Pinned: true}
		pending := c.PrepareQuery(query, certificate.Checkpoint{Header: header}, nil)
		result, err := pending.Local, error(nil)
		if result == nil {
			result, err = c.AskPending(ctx, pending)
			if err != nil {
				return PathProof{}, fmt.Errorf("look up paths in epoch=%d: %w", header.Epoch, err)
			}
		}
		proof.Entries = append(proof.Entries, result.Trace.Entries...)
		for _, page := range result.Trace.Pages {
			proof.Pages.Add(page)
		}
	}
	return proof, nil
}

// ListVoterPrefixes implements client.Client.ListVoterPrefixes.
func (c *Client) ListVoterPrefixes() (prefixes []netip.Prefix) {
	fetched := make(chan *membership.Membership, 1)
	c.StartBackground(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, FurtherAnswerTimeout)
		defer cancel()
		members, _ := c.FetchCheckpointMembership(ctx) // The guard then reports its refusal.
		fetched <- members
	})
	var members *membership.Membership
	select {
	case members = <-fetched:
	case <-c.Lifetime.Done():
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
