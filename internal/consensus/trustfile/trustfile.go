// Package trustfile reads and writes the files that a user's trust starts from: the archive
// file (genesis, a checkpoint and some server URLs) and private key files.
//
// Invariant: the Checkpoint of a loaded [File] has been verified from its genesis.
package trustfile

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	format          = "mirrormesh-archive/1"
	maxFileBytes    = 512 << 20
	maxKeyFileBytes = 64 << 10
	maxURLCount     = 4096
)

// SuggestedURLCount is the number of servers, one per operator, that a generated archive file names.
const SuggestedURLCount = 32

// File is the contents of an archive file.
type File struct {
	Genesis membership.Genesis
	// Chain leads from the genesis to a recent epoch. The zero value stands for epoch 0.
	Chain certificate.Chain
	// ServerURLs are public URLs to contact first. None of them is trusted.
	ServerURLs []string
	// ServerRegions has the region of each of them that has one.
	ServerRegions map[string]string

	// ArchiveID and Checkpoint are derived by [Load] and ignored by [File.Encode].
	ArchiveID  signing.Hash
	Checkpoint certificate.Checkpoint
}

type document struct {
	Format     string            `json:"format"`
	Name       string            `json:"name"`
	ArchiveID  signing.Hash      `json:"archive_id"`
	Servers    []string          `json:"servers"`
	Regions    map[string]string `json:"regions,omitempty"`
	Genesis    []byte            `json:"genesis"`
	Checkpoint []byte            `json:"checkpoint,omitempty"`
}

// Encode returns the JSON form of f.
func (f File) Encode() []byte {
	encoded := document{Format: format, Name: f.Genesis.Name, ArchiveID: f.Genesis.ArchiveID(), Servers: f.ServerURLs, Regions: f.ServerRegions, Genesis: signing.Encode(f.Genesis)}
	if f.Chain.Latest.Header.Epoch > 0 {
		encoded.Checkpoint = signing.Encode(f.Chain)
	}
	return textfile.EncodeJSON(encoded)
}

// Save atomically writes f to path.
func (f File) Save(path string) error { return durable.WriteFile(path, f.Encode(), 0o644) }

// Load reads and verifies an archive file.
func Load(path string) (File, error) {
	return loadVerified(path, "archive file", format, document.verify)
}

// loadVerified reads the JSON document at path, and returns the result of verify. kind names the file in an error.
func loadVerified[Document, Result any](path, kind, format string, verify func(Document) (Result, error)) (result Result, err error) {
	var encoded Document
	if err := textfile.ReadJSON(path, maxFileBytes, format, &encoded); err != nil {
		return result, fmt.Errorf("load %s: %w", kind, err)
	}
	if result, err = verify(encoded); err != nil {
		err = fmt.Errorf("load %s %s: %w", kind, path, err)
	}
	return result, err
}

func (d document) verify() (File, error) {
	genesis, err := membership.ParseGenesis(d.Genesis)
	if err != nil {
		return File{}, err
	}
	file := File{Genesis: genesis, ServerRegions: d.Regions, Checkpoint: certificate.GenesisCheckpoint(genesis)}
	file.ArchiveID, file.Chain.Latest.Header = file.Checkpoint.Header.ParentHash, file.Checkpoint.Header
	if file.ArchiveID != d.ArchiveID {
		return File{}, fmt.Errorf("archive_id=%s does not match the genesis, whose hash is %s", d.ArchiveID, file.ArchiveID)
	}
	if len(d.Checkpoint) > 0 {
		var verified certificate.VerifiedChain
		chain, err := signing.Decode[certificate.Chain](d.Checkpoint)
		if err == nil {
			verified, err = file.Checkpoint.VerifyChain(file.ArchiveID, chain)
		}
		if err != nil {
			return File{}, fmt.Errorf("checkpoint: %w", err)
		}
		file.Chain, file.Checkpoint = verified.Chain, verified.Checkpoint
	}
	if len(d.Servers) > maxURLCount {
		return File{}, fmt.Errorf("serverCount=%d exceeds %d", len(d.Servers), maxURLCount)
	}
	for _, text := range d.Servers {
		serverURL, err := ParseServerURL(text)
		if err != nil {
			return File{}, err
		}
		file.ServerURLs = append(file.ServerURLs, serverURL)
	}
	return file, nil
}

// ParseServerURL checks a server's public URL and returns it without a trailing slash.
func ParseServerURL(text string) (string, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "" {
		return "", fmt.Errorf("server URL %.200q must have the form http[s]://HOST[:PORT][/PREFIX]", text)
	}
	parsed.ForceQuery = false // A final "?" would turn every appended route into a query.
	return strings.TrimRight(parsed.String(), "/"), nil
}

// LoadKey reads a private key file.
func LoadKey(path string) (signing.PrivateKey, error) {
	data, err := textfile.Read(path, maxKeyFileBytes)
	if err != nil {
		return signing.PrivateKey{}, fmt.Errorf("load key: %w", err)
	}
	key, err := signing.ParsePrivateKey(data)
	if err != nil {
		return signing.PrivateKey{}, fmt.Errorf("load key %s: %w", path, err)
	}
	return key, nil
}

// SaveKey writes a private key file that only its owner can read. It never replaces a file.
func SaveKey(path string, key signing.PrivateKey) error {
	return durable.CreateFile(path, key.EncodePEM(), 0o600)
}
