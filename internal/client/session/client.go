// Package session holds what a client knows of one archive: its servers, holders, newest epoch and manifest
// pages. It sends the queries of the other packages under internal/client, and verifies the answers.
//
// Invariant: the checkpoint only moves forward.
package session

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/pagefile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	defaultCacheBytes = 32 << 20
	// maxDigestLookupCount bounds the concurrent lookups of hashes that the cache lacks.
	maxDigestLookupCount = 64
)

// Client is the state of a public client. It is safe for concurrent use.
type Client struct {
	ArchiveID  signing.Hash
	Genesis    membership.Genesis
	HTTPClient *http.Client
	Downloader *download.Downloader
	// Site is nil without a site cache.
	Site        *sitecache.Client
	Servers     *serverList
	Epochs      *epochTracker
	Pages       *pageCache
	Holders     atomic.Pointer[holderMap]
	Members     atomic.Pointer[membership.Membership]
	recoveries  atomic.Pointer[recoveryHistory]
	refresher   refresher
	Freshness   freshnessKeeper
	SkipsWait   bool
	Locator     locator
	discovery   discovery
	hints       shardHints
	connections cacheConnections
	// Lookups holds the queries that reads share, by the hash of the page or the file that they lack, or CertificateKey.
	Lookups flightGroup
	// DigestLookupSlots has maxDigestLookupCount slots.
	DigestLookupSlots *semaphore.Weighted

	// Lifetime ends with Close, which then waits for background.
	Lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	closeMutex sync.Mutex
	// closeTasks is guarded by closeMutex.
	closeTasks []func(context.Context)
}

// New returns a client of the archive that file describes. It contacts no server.
func New(file *trustfile.File, options model.Options) (*Client, error) {
	if options.CacheBytes < 0 {
		return nil, fmt.Errorf("%w: cacheBytes=%d must not be negative", model.ErrInvalidArgument, options.CacheBytes)
	}
	if options.CacheBytes == 0 {
		options.CacheBytes = defaultCacheBytes
	}
	epochs, err := newEpochTracker(file.ArchiveID, file.Checkpoint, options.StateDirectory)
	if err != nil {
		return nil, err
	}
	guard := dialguard.New(file.ServerURLs, options.ServerURL)
	c := &Client{
		ArchiveID: file.ArchiveID, Genesis: file.Genesis,
		HTTPClient: newHTTPClient(options, guard),
		Epochs:     epochs,
		SkipsWait:  options.NoWait,
		Pages:      newPageCache(options.CacheBytes),
	}
	if c.Site, err = newSiteClient(c.ArchiveID, options); err != nil {
		return nil, err
	}
	c.Members.Store(c.Genesis.Members)
	c.recoveries.Store(new(recoveryHistory))
	guard.ListVoterPrefixes = c.ListVoterPrefixes
	c.Downloader = download.New(download.Options{
		ArchiveID: c.ArchiveID, TLS: options.TLS, DialContext: options.DialContext, Guard: guard, BusyTimeout: options.BusyTimeout, OnWrongBytes: c.HandleWrongBytes,
	})
	servers, err := newServerList(c.Downloader, options.ServerURL, file)
	if err != nil {
		return nil, err
	}
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.AssumeDistances("", c.Epochs.savedDistances)
	})
	c.Servers, c.Locator.client, c.Locator.lookupSlots = servers, c, semaphore.NewWeighted(maxCandidateLookupCount)
	c.DigestLookupSlots = semaphore.NewWeighted(maxDigestLookupCount)
	c.Freshness.client, c.Freshness.onUnconfirmed, c.Freshness.isOneCommand = c, options.OnUnconfirmed, options.IsOneCommand
	if options.ListingName != "" && options.StateDirectory != "" {
		key := signing.HashBytes("listing-name/1", append(c.ArchiveID[:], options.ListingName...))
		c.Pages.File = pagefile.Open(filepath.Join(options.StateDirectory, "listings"), key)
		c.Pages.getEpoch = func() uint64 { return c.Checkpoint().Header.Epoch }
	}
	c.Lifetime, c.cancel = context.WithCancel(context.Background())
	c.refresher.firstAttempt, c.refresher.endFirstAttempt = context.WithCancel(c.Lifetime)
	return c, nil
}

// Close implements client.Client.Close.
func (c *Client) Close() error {
	c.closeMutex.Lock()
	tasks := c.closeTasks
	c.closeTasks = nil
	c.closeMutex.Unlock()
	ctx, cancel := context.WithTimeout(c.Lifetime, closeTimeout)
	defer cancel()
	for _, task := range tasks {
		task(ctx)
	}
	c.closeMutex.Lock()
	c.cancel()
	c.closeMutex.Unlock()
	c.background.Wait()
	c.Downloader.Close()
	c.Site.Close()
	c.Pages.File.Close()
	c.HTTPClient.CloseIdleConnections()
	var distances []protocol.Distance
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		distances = scheduler.Distances()
	})
	return c.Epochs.save(distances)
}

// closeTimeout bounds all tasks of RunBeforeClose together.
const closeTimeout = 2 * time.Second

// RunBeforeClose makes Close call task while c still sends requests.
func (c *Client) RunBeforeClose(task func(context.Context)) {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	c.closeTasks = append(c.closeTasks, task)
}

// StartBackground runs task in a goroutine that Close cancels and waits for.
func (c *Client) StartBackground(task func(context.Context)) {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	if c.Lifetime.Err() == nil {
		c.background.Go(func() { task(c.Lifetime) })
	}
}
