// Package saveproof defines the save certificate: epoch certificates with manifest pages that
// prove that some files are in the archive.
//
// Invariant: [File.Verify] needs nothing but the file's own bytes: no network and no clock.
package saveproof

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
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

// NewClaim returns the claim that entry proves.
func NewClaim(entry manifest.Entry) Claim {
	return Claim{Path: entry.Path, ID: entry.Object.ID, SHA256: entry.Object.SHA256, Size: entry.Object.Size}
}

// Part proves claims against one epoch. A large publication spans several epochs.
type Part struct {
	// Epoch is an epoch in which every claim held. It is at most that of Chain: the manifest keeps history.
	Epoch uint64 `json:"epoch"`
	// Chain is an encoded [certificate.Chain] from the genesis.
	Chain []byte   `json:"chain"`
	Files []Claim  `json:"files"`
	Pages [][]byte `json:"pages"`
}

// File is the JSON form of a save certificate.
type File struct {
	Format    string       `json:"format"`
	ArchiveID signing.Hash `json:"archive_id"`
	Genesis   []byte       `json:"genesis"`
	Parts     []Part       `json:"parts"`
}

// New returns a certificate that holds parts.
func New(genesis membership.Genesis, parts []Part) File {
	return File{Format: Format, ArchiveID: genesis.ArchiveID(), Genesis: signing.Encode(genesis), Parts: parts}
}

// Finding is what a valid certificate proves.
type Finding struct {
	ArchiveID   signing.Hash  `json:"archive_id"`
	ArchiveName string        `json:"archive_name"`
	Parts       []PartFinding `json:"parts"`
}

// PartFinding is what one part proves.
type PartFinding struct {
	Epoch          uint64       `json:"epoch"`
	CertifiedEpoch uint64       `json:"certified_epoch"`
	ManifestRoot   signing.Hash `json:"manifest_root"`
	SignerCount    int          `json:"signer_count"`
	Files          []Claim      `json:"files"`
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
	if len(f.Parts) == 0 {
		return Finding{}, errors.New("the certificate has no parts")
	}
	finding, start := Finding{ArchiveID: f.ArchiveID, ArchiveName: genesis.Name}, certificate.GenesisCheckpoint(genesis)
	for index, part := range f.Parts {
		partFinding, err := part.verify(f.ArchiveID, start)
		if err != nil {
			return Finding{}, fmt.Errorf("part %d: %w", index, err)
		}
		finding.Parts = append(finding.Parts, partFinding)
	}
	return finding, nil
}

func (p Part) verify(archiveID signing.Hash, start certificate.Checkpoint) (PartFinding, error) {
	chain, err := signing.Decode[certificate.Chain](p.Chain)
	if err != nil {
		return PartFinding{}, err
	}
	checkpoint, err := start.Advance(archiveID, chain)
	if err != nil {
		return PartFinding{}, err
	}
	header := checkpoint.Header
	if p.Epoch > header.Epoch || len(p.Files) == 0 {
		return PartFinding{}, fmt.Errorf("epoch=%d must be at most the certified epoch=%d, and fileCount=%d must be positive", p.Epoch, header.Epoch, len(p.Files))
	}
	pages, err := manifest.NewPageSet(p.Pages)
	if err != nil {
		return PartFinding{}, err
	}
	tree := manifest.Tree{Root: header.ManifestRoot, Source: pages}
	for _, claim := range p.Files {
		entry, found, err := tree.Lookup(claim.Path, p.Epoch)
		if err != nil {
			return PartFinding{}, fmt.Errorf("path %q: %w", claim.Path, err)
		}
		if !found || !entry.IsLiveAt(p.Epoch) || NewClaim(entry) != claim {
			return PartFinding{}, fmt.Errorf("path %q does not have the stated content in epoch=%d", claim.Path, p.Epoch)
		}
	}
	return PartFinding{Epoch: p.Epoch, CertifiedEpoch: header.Epoch, ManifestRoot: header.ManifestRoot, SignerCount: len(chain.Latest.Commits.Signatures), Files: p.Files}, nil
}
