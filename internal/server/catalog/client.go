// Package catalog implements lookup.Catalog: over a server's own ledger, and
// over the client library for a gateway on a reader's machine.
//
// Invariant: every answer comes from a certified manifest, and "not found" is
// reported only after the voters have confirmed the newest epoch.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Client is a lookup.Catalog and a lookup.HolderReader that trusts no server.
type Client struct {
	client *client.Client
	cache  *client.Cache

	// auditedSlot guards audited and auditedAt.
	auditedSlot chan struct{}
	audited     *client.AuditedMap
	auditedAt   time.Time
}

// NewClient returns the catalog of archive, which reads through cache.
func NewClient(archive *client.Client, cache *client.Cache) *Client {
	return &Client{client: archive, cache: cache, auditedSlot: make(chan struct{}, 1)}
}

// Resolve implements lookup.Catalog. It answers from the cache while a freshness certificate covers that.
func (c *Client) Resolve(ctx context.Context, reference lookup.Reference) (lookup.File, error) {
	c.client.DiscoverServers()
	text, epoch := reference.Path, reference.Epoch
	if (strings.HasPrefix(text, "blake3:") || strings.HasPrefix(text, "sha256:")) && !strings.Contains(text, "/") {
		text = "/" + text // The client would read this top-level name as a hash.
	}
	switch {
	case reference.Kind == lookup.ByBLAKE3:
		text = "blake3:" + reference.Hash.String()
	case reference.Kind == lookup.BySHA256:
		text = "sha256:" + reference.Hash.String()
	case epoch == 0:
		return lookup.File{}, fmt.Errorf("path=%q: %w in epoch=0", reference.Path, lookup.ErrNotFound)
	case epoch == lookup.LatestEpoch:
		epoch = 0
	}
	file, err := c.client.ResolveCached(ctx, text, epoch)
	if err == nil && file.RetiredEpoch != 0 {
		err = &client.RetiredError{File: file}
	}
	if reference.Kind == lookup.ByPath && (errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrRetired)) {
		// The certificate of the miss covers a directory of that name too.
		for _, listError := range c.client.List(ctx, reference.Path, client.ListOptions{Epoch: cmp.Or(epoch, c.client.Epoch().Number)}) {
			if listError == nil {
				return lookup.File{}, fmt.Errorf("path=%q %w", reference.Path, lookup.ErrIsDirectory)
			} else if !errors.Is(listError, client.ErrNotFound) {
				err = listError
			}
		}
	}
	converted := convertClientFile(file)
	converted.IsUnconfirmed = file.IsUnconfirmed
	return converted, translateError(err)
}

func convertClientFile(file client.File) lookup.File {
	object := content.Object{ID: file.BLAKE3, SHA256: file.SHA256, Size: file.Size}
	return lookup.File{
		Path: file.Path, Object: object, AddedEpoch: file.AddedEpoch, SupersededEpoch: file.SupersededEpoch,
		ModifiedUnix: file.Modified.Unix(), AddedUnix: max(0, file.AddedTime.Unix()), IsRetired: file.RetiredEpoch != 0,
	}
}

// RefreshEpoch implements lookup.Catalog.
func (c *Client) RefreshEpoch(ctx context.Context) (uint64, error) {
	newest, err := c.client.FindNewestEpoch(ctx)
	return newest.Number, translateError(err)
}

// ConfirmEpoch implements lookup.Catalog.
func (c *Client) ConfirmEpoch(ctx context.Context, _ uint64) (epoch uint64, isConfirmed bool, err error) {
	// Selecting a known epoch asks a server only if the certificate has expired, as a read of a file does. That certificate covers any epoch that is loaded after it.
	if known := c.client.Epoch().Number; known > 0 {
		if _, err := c.client.SelectEpoch(ctx, known); err == nil {
			isConfirmed = !c.client.Epoch().IsUnconfirmed
			return c.client.Epoch().Number, isConfirmed, nil
		}
	}
	newest, err := c.client.FindNewestEpoch(ctx)
	return newest.Number, err == nil && !newest.IsUnconfirmed, translateError(err)
}

// List implements lookup.Catalog.
func (c *Client) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	if query.Epoch == 0 {
		return nil // The genesis has no files, and the client reads 0 as the newest epoch.
	}
	c.client.DiscoverServers()
	options := client.ListOptions{Epoch: query.Epoch, After: query.AfterName, Recursive: query.IsRecursive}
	for child, err := range c.cache.List(ctx, query.Directory, options) {
		if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		if err != nil {
			return translateError(err)
		}
		name, isDirectory := strings.CutSuffix(child.Name, "/")
		entry := lookup.ListEntry{Name: name, IsDirectory: isDirectory}
		if !isDirectory {
			entry.File = convertClientFile(child.File)
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

// FindAddress implements lookup.Catalog.
func (c *Client) FindAddress(ctx context.Context) (string, error) {
	members, err := c.client.FetchMembership(ctx)
	if err != nil {
		return "", err
	}
	return members.Address, nil
}

// Mirrors implements lookup.Catalog. Its callers pass the URLs on to readers, so it derives them from signed attestations.
func (c *Client) Mirrors(ctx context.Context, file lookup.File) ([]download.Mirror, error) {
	audited, err := c.getAuditedMap(ctx)
	if err != nil {
		return nil, translateError(err)
	}
	return ConvertMirrors(audited.FindHolders(file.Object.ID)), nil
}

// getAuditedMap returns a map that is at most its RefreshInterval old. Concurrent callers share one fetch.
func (c *Client) getAuditedMap(ctx context.Context) (*client.AuditedMap, error) {
	select {
	case c.auditedSlot <- struct{}{}:
		defer func() { <-c.auditedSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.audited == nil || time.Since(c.auditedAt) > c.audited.RefreshInterval {
		audited, err := c.client.FetchAuditedMap(ctx)
		if err != nil {
			return nil, err
		}
		c.audited, c.auditedAt = audited, time.Now()
	}
	return c.audited, nil
}

// ConvertMirrors returns the library's mirrors as the scheduler's type.
func ConvertMirrors(mirrors []client.Mirror) []download.Mirror {
	converted := make([]download.Mirror, len(mirrors))
	for index, mirror := range mirrors {
		converted[index] = download.Mirror{ID: mirror.ID, Operator: mirror.Operator, URL: mirror.URL, Verified: mirror.Verified, Region: mirror.Region, LinkMbit: mirror.LinkMbit}
	}
	return converted
}

// ReadRange implements lookup.HolderReader.
func (c *Client) ReadRange(ctx context.Context, file lookup.File, offset, length int64, output io.Writer) (int64, error) {
	byteCount, err := c.cache.ReadFile(ctx, convertFile(file), client.Range{Offset: offset, Length: length}, output)
	return byteCount, translateError(err)
}

// GetCacheStatistics implements lookup.HolderReader.
func (c *Client) GetCacheStatistics() (usedBytes, fetchedBytes int64) {
	statistics := c.cache.Statistics()
	return statistics.UsedBytes, statistics.FetchedBytes
}

func convertFile(file lookup.File) client.File {
	return client.File{
		Path: file.Path, Size: file.Object.Size, BLAKE3: file.Object.ID, SHA256: file.Object.SHA256,
		Modified: time.Unix(file.ModifiedUnix, 0).UTC(), AddedEpoch: file.AddedEpoch, SupersededEpoch: file.SupersededEpoch,
	}
}

// translatedError keeps the client's message and matches the gateway's sentinel.
type translatedError struct {
	error
	sentinel error
}

func (e translatedError) Unwrap() error { return e.sentinel }

func translateError(err error) error {
	switch retired, isRetired := errors.AsType[*client.RetiredError](err); {
	case errors.Is(err, client.ErrUnconfirmed):
		return publicerror.Errorf("%w", client.ErrUnconfirmed)
	case errors.Is(err, client.ErrUnavailable):
		return err
	case isRetired:
		return newRetiredError(retired.File.Path, retired.File.RetiredEpoch, retired.File.Reason, retired.File.BLAKE3)
	case errors.Is(err, client.ErrRetired):
		return translatedError{err, lookup.ErrRetired}
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrUnknownEpoch), errors.Is(err, client.ErrInvalidArgument):
		return translatedError{err, lookup.ErrNotFound}
	}
	return err
}
