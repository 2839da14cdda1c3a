package client

import (
	"context"
	"net/netip"
	"time"
)

// SubmitEvidence verifies an evidence file and posts it to several servers, since the accused
// would accept it and tell nobody. It succeeds if one of them accepts.
func (c *Client) SubmitEvidence(ctx context.Context, evidenceFile []byte) error {
	return c.session.SubmitEvidence(ctx, evidenceFile)
}

// Close stops background work, closes idle connections and completes the file in
// Options.StateDirectory. The error is that of its write.
func (c *Client) Close() error { return c.session.Close() }

// Epoch returns the newest epoch that c has verified. It contacts no server.
func (c *Client) Epoch() Epoch { return c.session.Epoch() }

// IsStaleAt returns the value that [Epoch.IsStale] of the newest verified epoch has at checkTime.
func (c *Client) IsStaleAt(checkTime time.Time) bool { return c.session.IsStaleAt(checkTime) }

// DiscoverServers keeps the list of servers current in the background, as reads do. A program that only
// lists or resolves calls it before each request, so that it outlasts the servers of its archive file.
func (c *Client) DiscoverServers() { c.session.DiscoverServers() }

// ListVoterPrefixes returns the network prefixes of the checkpoint's voters, or nil if no server sends the membership
// within furtherAnswerTimeout. A request to a private address waits for this call, so its hedge to a seed answers.
func (c *Client) ListVoterPrefixes() (prefixes []netip.Prefix) { return c.session.ListVoterPrefixes() }

// Refresh returns the newest epoch that a server has, with the voters' signed statement that it reflects every
// change whose command returned before the call. If no server asked has one, the error wraps [ErrUnconfirmed].
func (c *Client) Refresh(ctx context.Context) (Epoch, error) { return c.session.Refresh(ctx) }

// FindNewestEpoch is [Client.Refresh] for a reader, who needs no quorum: without that statement it returns the
// newest epoch found, with IsUnconfirmed set. Pass the errors of reads in that epoch to [Epoch.ConvertMiss].
func (c *Client) FindNewestEpoch(ctx context.Context) (Epoch, error) {
	return c.session.FindNewestEpoch(ctx)
}

// SelectEpoch returns the result of [Client.FindNewestEpoch] if epoch is 0. Otherwise it returns an Epoch with only
// that Number, once c has verified it. For a later epoch the error wraps [ErrUnknownEpoch] or [ErrUnconfirmed],
// and for a lost one [ErrSkippedEpoch]. Whether a version has been retired depends on the newest epoch, so c advances to that too.
func (c *Client) SelectEpoch(ctx context.Context, epoch uint64) (Epoch, error) {
	return c.session.SelectEpoch(ctx, epoch)
}
