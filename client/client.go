// Package client reads from and publishes to a mirrormesh archive.
//
// Invariants: no server is trusted. Every file description comes from manifest pages under a
// certified root, every byte is verified before it reaches the caller, and a [Client] never
// answers from an epoch older than one it has seen.
//
// Hashes and keys are defined in package [identity], and reports on the mesh in package
// [github.com/auditable-mirror-mesh/mirrormesh/client/report].
package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const defaultCacheBytes = 32 << 20

// Hash is a 256-bit digest. Its text form is hexadecimal.
type Hash = identity.Hash

// ServerID is a server's public key. Its text form is hexadecimal.
type ServerID = identity.PublicKey

// Archive is a verified archive file. It is immutable, and many clients may share one.
type Archive struct{ file trustfile.File }

// LoadArchive reads and verifies an archive file.
func LoadArchive(archiveFile string) (*Archive, error) {
	file, err := trustfile.Load(archiveFile)
	if err != nil {
		return nil, err
	}
	return &Archive{file}, nil
}

// Options configures a [Client]. The zero value is usable.
type Options struct {
	// ServerURL is the first server to contact, before those of the archive file.
	ServerURL string
	// StateDirectory, if set, is where the newest verified epoch is kept between runs, so that no
	// server can return the user to an older one. The round trips to regions are kept there too.
	StateDirectory string
	// CacheBytes bounds the cache of manifest pages. The default is 32 MiB.
	CacheBytes int64
	// BusyTimeout is how long a read that has received nothing waits while every mirror is overloaded,
	// before it fails with an error for which [RetryAfter] is positive. The default is 3 s.
	BusyTimeout time.Duration
	// OnUnconfirmed, if set, is called when reads begin to use an epoch that no freshness certificate
	// covers. It must not block.
	OnUnconfirmed func(Epoch)
	// SearchesBeforeMark makes a lookup ask up to 8 further servers for a freshness certificate, for up to 2 s, before it
	// returns the first unconfirmed file since the last certificate. A server that is cut off then gives no old version
	// while others have a certificate. It is off because each new client of a mesh without a quorum would send those requests.
	// Set it, as the mirrormesh program does, unless the caller acts on [File.IsUnconfirmed]. See journal/regressions-of-format-4.md.
	SearchesBeforeMark bool
	// NoWait makes every change return at its certificate. Without it, the call waits up to 4 s longer, until no
	// reader can get an unmarked answer from before the change. This client reads its own changes either way.
	NoWait bool
	// TLS overrides the system's roots for https servers.
	TLS *tls.Config
	// DialContext, if set, opens every TCP connection, for example from a chosen local address.
	// It replaces the default, which refuses the private addresses that a public archive's mirrors name.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client reads one archive. It is safe for concurrent use. An idle client runs no goroutine
// and sends nothing. It honors HTTP_PROXY, HTTPS_PROXY and NO_PROXY.
type Client struct {
	archiveID  signing.Hash
	genesis    membership.Genesis
	httpClient *http.Client
	downloader *download.Downloader
	servers    *serverList
	epochs     *epochTracker
	pages      *pageCache
	holders    atomic.Pointer[holderMap]
	members    atomic.Pointer[membership.Membership]
	refresher  refresher
	freshness  freshnessKeeper
	skipsWait  bool
	locator    locator
	discovery  discovery
	// lookups holds the queries that reads share, by the hash of the page or the file that they lack, or certificateKey.
	lookups flightGroup
	// digestLookupSlots has maxDigestLookupCount slots.
	digestLookupSlots *semaphore.Weighted
	// searchesBeforeMark is [Options.SearchesBeforeMark].
	searchesBeforeMark bool

	// lifetime ends with Close, which then waits for background.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	closeMutex sync.Mutex
}

// Open is [LoadArchive] followed by [New].
func Open(archiveFile string, options Options) (*Client, error) {
	archive, err := LoadArchive(archiveFile)
	if err != nil {
		return nil, err
	}
	return New(archive, options)
}

// New returns a client of archive. It contacts no server.
func New(archive *Archive, options Options) (*Client, error) {
	if options.CacheBytes < 0 {
		return nil, fmt.Errorf("%w: cacheBytes=%d must not be negative", ErrInvalidArgument, options.CacheBytes)
	}
	if options.CacheBytes == 0 {
		options.CacheBytes = defaultCacheBytes
	}
	epochs, err := newEpochTracker(archive.file.ArchiveID, archive.file.Checkpoint, options.StateDirectory)
	if err != nil {
		return nil, err
	}
	guard := dialguard.New(archive.file.ServerURLs, options.ServerURL)
	c := &Client{
		archiveID: archive.file.ArchiveID, genesis: archive.file.Genesis,
		httpClient: newHTTPClient(options, guard),
		epochs:     epochs,
		skipsWait:  options.NoWait,
		pages:      newPageCache(options.CacheBytes),
	}
	c.members.Store(c.genesis.Members)
	guard.ListVoterPrefixes = c.ListVoterPrefixes
	c.downloader = download.New(download.Options{
		ArchiveID: c.archiveID, TLS: options.TLS, DialContext: options.DialContext, Guard: guard, BusyTimeout: options.BusyTimeout, OnWrongBytes: c.handleWrongBytes,
	})
	servers, err := newServerList(c.downloader, options.ServerURL, &archive.file)
	if err != nil {
		return nil, err
	}
	c.downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		scheduler.AssumeDistances("", c.epochs.savedDistances)
	})
	c.servers, c.locator.client, c.locator.lookupSlots = servers, c, semaphore.NewWeighted(maxCandidateLookupCount)
	c.digestLookupSlots = semaphore.NewWeighted(maxDigestLookupCount)
	c.freshness.client, c.freshness.onUnconfirmed = c, options.OnUnconfirmed
	c.searchesBeforeMark = options.SearchesBeforeMark
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// ArchiveID returns the hash of the archive's genesis.
func (c *Client) ArchiveID() Hash { return c.archiveID }

// ArchiveName returns the name in the archive's genesis.
func (c *Client) ArchiveName() string { return c.genesis.Name }

// Close stops background work, closes idle connections and completes the file in
// Options.StateDirectory. The error is that of its write.
func (c *Client) Close() error {
	c.closeMutex.Lock()
	c.cancel()
	c.closeMutex.Unlock()
	c.background.Wait()
	c.downloader.Close()
	c.httpClient.CloseIdleConnections()
	var distances []protocol.Distance
	c.downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		distances = scheduler.Distances()
	})
	return c.epochs.save(distances)
}

// startBackground runs task in a goroutine that Close cancels and waits for.
func (c *Client) startBackground(task func(context.Context)) {
	c.closeMutex.Lock()
	defer c.closeMutex.Unlock()
	if c.lifetime.Err() == nil {
		c.background.Go(func() { task(c.lifetime) })
	}
}
