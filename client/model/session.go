package model

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// Options configures a [Client]. The zero value is usable.
type Options struct {
	// ServerURL is the first server to contact, before those of the archive file.
	ServerURL string
	// StateDirectory, if set, is where the newest verified epoch is kept between runs, so that no
	// server can return the user to an older one. The round trips to regions are kept there too.
	StateDirectory string
	// ListingName, if set with StateDirectory, keeps the manifest pages that the client reads there, under this name.
	// With the same name, Snapshot.Walk of a later run downloads only the subtrees that have changed. Use the directory's path.
	ListingName string
	// CacheBytes bounds the cache of manifest pages. The default is 32 MiB.
	CacheBytes int64
	// BusyTimeout is how long a read that has received nothing waits while every mirror is overloaded,
	// before it fails with an error for which [RetryAfter] is positive. The default is 3 s.
	BusyTimeout time.Duration
	// OnUnconfirmed, if set, is called when reads begin to use an epoch that no freshness certificate
	// covers. It must not block.
	OnUnconfirmed func(Epoch)
	// SearchesBeforeMark has no effect.
	//
	// Deprecated: every client asks further servers for a freshness certificate before it returns an unconfirmed file.
	SearchesBeforeMark bool
	// NoWait makes every change return once a quorum has acknowledged its epoch. Without it, the call waits up to 4 s longer,
	// until no reader can get an unmarked answer from before the change. This client reads its own changes either way.
	NoWait bool
	// IsOneCommand is for a client that makes one change and is closed. Its own reads then add no wait to that change,
	// and may miss other commands that have returned after Open, for up to 2.5 s. It is off because a
	// long-lived reader must see those. See journal/freshness-quorum-and-nonces.md.
	IsOneCommand bool
	// SiteCacheURL names a `mirrormesh gateway` through which the client reads files and manifest pages, verifying both. While that fails,
	// the client reads from the mirrors. The default is the value of SiteCacheVariable. NoSiteCache selects none.
	SiteCacheURL string
	// OnSiteCacheError, if set, is called when the site cache begins to fail. It must not block.
	OnSiteCacheError func(error)
	// TLS overrides the system's roots for https servers.
	TLS *tls.Config
	// DialContext, if set, opens every TCP connection, for example from a chosen local address.
	// It replaces the default, which refuses the private addresses that a public archive's mirrors name.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// SiteCacheVariable is the environment variable with the default of Options.SiteCacheURL. NoSiteCache is a value of either.
const (
	SiteCacheVariable = "MIRRORMESH_SITE_CACHE"
	NoSiteCache       = "none"
)

// Epoch describes a certified epoch.
type Epoch struct {
	Number       uint64        `json:"epoch"`
	Time         time.Time     `json:"time"`
	ManifestRoot identity.Hash `json:"manifest_root"`
	FileCount    uint64        `json:"file_count"`
	ByteCount    uint64        `json:"byte_count"`
	// IsStale is set if the epoch is much older than the archive's epoch interval: the mesh has
	// no quorum, every server asked is behind, or the local clock is wrong.
	IsStale bool `json:"stale"`
	// IsUnconfirmed is set if the servers that were last asked had no freshness certificate, as when they
	// are cut off from the voters. A later epoch may then exist.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// ConvertMiss returns err, the error of a lookup or a listing in e, as a statement about the newest epoch.
// If e is unconfirmed, that turns [ErrNotFound] and [ErrRetired] into [ErrUnconfirmed].
func (e Epoch) ConvertMiss(err error) error {
	if e.IsUnconfirmed && (errors.Is(err, ErrNotFound) || errors.Is(err, ErrRetired)) {
		return fmt.Errorf("%w; a later one may differ from this: %s", ErrUnconfirmed, err.Error())
	}
	return err
}
