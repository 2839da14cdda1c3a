// Package saveproof defines the save certificate: an epoch certificate with manifest pages that
// prove that some files are in the archive.
//
// Invariant: [File.Verify] needs nothing but the file's own bytes: no network and no clock.
package saveproof

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// Format is the value of the "format" member.
	Format = "mirrormesh-save-certificate/1"
	// MaxFileBytes bounds a certificate file: several million files.
	MaxFileBytes = 2 << 30
)

// Claim states that a path had some content.
type Claim struct {
	Path   string       `json:"path"`
	ID     signing.Hash `json:"blake3"`
	SHA256 signing.Hash `json:"sha256"`
	Size   int64        `json:"size"`
}

// NewClaim returns the claim that path has the content that object describes.
func NewClaim(path string, object content.Object) Claim {
	return Claim{Path: path, ID: object.ID, SHA256: object.SHA256, Size: object.Size}
}

// File is the JSON form of a save certificate.
type File struct {
	Format    string       `json:"format"`
	ArchiveID signing.Hash `json:"archive_id"`
	Files     []Claim      `json:"files"`
	Genesis   []byte       `json:"genesis"`
	// Chain is an encoded [certificate.Chain] from the genesis to an epoch in which every claim holds.
	Chain []byte   `json:"chain"`
	Pages [][]byte `json:"pages"`
}

// Finding is what a valid certificate proves.
type Finding struct {
	ArchiveID    signing.Hash `json:"archive_id"`
	ArchiveName  string       `json:"archive_name"`
	Epoch        uint64       `json:"epoch"`
	ManifestRoot signing.Hash `json:"manifest_root"`
	SignerCount  int          `json:"signer_count"`
	Files        []Claim      `json:"files"`
}

// Verify checks every claim of f. The caller compares the archive ID with the one that it trusts.
func (f File) Verify() (Finding, error) {
	genesis, err := membership.ParseGenesis(f.Genesis)
	if err != nil {
		return Finding{}, err
	}
	if actual := genesis.ArchiveID(); actual != f.ArchiveID {
		return Finding{}, fmt.Errorf("archive_id=%s does not match the genesis, whose hash is %s", f.ArchiveID, actual)
	}
	chain, err := signing.Decode[certificate.Chain](f.Chain)
	if err != nil {
		return Finding{}, err
	}
	checkpoint, err := certificate.GenesisCheckpoint(genesis).Advance(f.ArchiveID, chain)
	if err != nil {
		return Finding{}, err
	}
	pages, err := manifest.NewPageSet(f.Pages)
	if err == nil {
		err = checkClaims(checkpoint.Header, f.Files, pages)
	}
	if err != nil {
		return Finding{}, err
	}
	return Finding{
		ArchiveID: f.ArchiveID, ArchiveName: genesis.Name, Epoch: checkpoint.Header.Epoch,
		ManifestRoot: checkpoint.Header.ManifestRoot, SignerCount: certificate.CountSigners(chain.Latest.Commits), Files: f.Files,
	}, nil
}

func checkClaims(header certificate.Header, claims []Claim, pages manifest.PageSource) error {
	if len(claims) == 0 {
		return errors.New("the certificate names no file")
	}
	tree := manifest.Tree{Root: header.ManifestRoot, Source: pages}
	for _, claim := range claims {
		entry, found, err := tree.Latest(claim.Path)
		if err != nil {
			return fmt.Errorf("path %q: %w", claim.Path, err)
		}
		if !found || !entry.IsLive() || NewClaim(entry.Path, entry.Object) != claim {
			return fmt.Errorf("path %q does not have the stated content in epoch=%d", claim.Path, header.Epoch)
		}
	}
	return nil
}
