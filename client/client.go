// Package client reads from and publishes to a mirrormesh archive.
//
// Invariants: no server is trusted. Every file description comes from manifest pages under a
// certified root, every byte is verified before it reaches the caller, and a [Client] never
// answers from an epoch older than one it has seen.
//
// The arguments, results and errors are defined in package [model], hashes and keys in package [identity],
// and reports on the mesh in package [report].
package client

import (
	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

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

// Client reads one archive. It is safe for concurrent use. An idle client runs no goroutine
// and sends nothing. It honors HTTP_PROXY, HTTPS_PROXY and NO_PROXY.
type Client struct{ session *session.Client }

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
	opened, err := session.New(&archive.file, options)
	if err != nil {
		return nil, err
	}
	return &Client{opened}, nil
}

// ArchiveID returns the hash of the archive's genesis.
func (c *Client) ArchiveID() Hash { return c.session.ArchiveID }

// ArchiveName returns the name in the archive's genesis.
func (c *Client) ArchiveName() string { return c.session.Genesis.Name }

// Key is a private key.
type Key = identity.PrivateKey

// LoadKey reads a private key file.
func LoadKey(keyFile string) (Key, error) { return trustfile.LoadKey(keyFile) }

// ServerReport describes one server. See [report.Server].
type ServerReport = report.Server

// HoldersReport lists a file's audited holders. See [report.Holders].
type HoldersReport = report.Holders

// Status is one server's report on the mesh. See [report.Status].
type Status = report.Status
