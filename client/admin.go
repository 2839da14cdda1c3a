package client

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/admin"
)

// FetchAddress returns the base URL for citations and exports, without a trailing slash: the archive's
// certified address or, if it has none, the URL of its oldest verified server.
func (c *Client) FetchAddress(ctx context.Context) (string, error) {
	return admin.FetchAddress(ctx, c.session)
}

// FetchBaseURLs returns the archive's address, if it has one, and the URL of each active server.
func (c *Client) FetchBaseURLs(ctx context.Context) ([]string, error) {
	return admin.FetchBaseURLs(ctx, c.session)
}

// FetchArchiveFile returns the contents of an archive file with the newest epoch as its
// checkpoint, and the URLs of several servers: verified ones first, and of as many operators as possible.
func (c *Client) FetchArchiveFile(ctx context.Context) ([]byte, error) {
	return admin.FetchArchiveFile(ctx, c.session)
}

// Audit challenges a server to prove random chunks of the files that it claims, and reads one of
// them through its public URL. server is an ID, a name or a public URL. A server that fails the
// audit gives a result, not an error.
func (c *Client) Audit(ctx context.Context, server string, options AuditOptions) (AuditResult, error) {
	return admin.Audit(ctx, c.session, server, options)
}

// CheckFormatSupport returns an error that names each running server whose release lacks the archive
// format, or that attests but does not answer. Such a server stops at the epoch that upgrades the format.
func (c *Client) CheckFormatSupport(ctx context.Context, format int) error {
	return admin.CheckFormatSupport(ctx, c.session, format)
}

// FetchServers returns the state of every server of the membership. It derives the states from
// signed attestations and evidence, and judges their age by the local clock.
func (c *Client) FetchServers(ctx context.Context) ([]ServerReport, error) {
	return admin.FetchServers(ctx, c.session)
}

// FetchHolders returns the audited holders of the live file that reference names.
// It derives them as [Client.FetchServers] does.
func (c *Client) FetchHolders(ctx context.Context, reference string) (HoldersReport, error) {
	return admin.FetchHolders(ctx, c.session, reference)
}

// FetchStatus returns the report of a server that has the newest epoch that [Client.FindNewestEpoch] finds.
// The archive's name, and the epoch's number, time, hashes and totals, are those that c has
// verified. The rest of the report carries no proof.
func (c *Client) FetchStatus(ctx context.Context) (Status, error) {
	return admin.FetchStatus(ctx, c.session)
}
