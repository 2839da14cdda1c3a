package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrConflict means that a path exists with other content, or would be both a file and a directory.
var ErrConflict = errors.New("conflict")

// Key is a private key.
type Key = signing.PrivateKey

// LoadKey reads a private key file.
func LoadKey(keyFile string) (Key, error) { return trustfile.LoadKey(keyFile) }

// SourceFile is a file to publish.
type SourceFile struct {
	// Path is the path in the archive.
	Path string
	Size int64
	// ModifiedTime is recorded if it is in the years 1 to 9999.
	ModifiedTime time.Time
	// SHA256, if not zero, is the hash that the contents must have.
	SHA256 Hash
	// Open returns the contents. It is called several times, concurrently.
	Open func() (io.ReadCloser, error)
}

// Action says what a publication does to one path.
type Action string

// The actions.
const (
	ActionAdd       Action = "add"
	ActionReplace   Action = "replace"
	ActionUnchanged Action = "unchanged"
)

// PublishedFile is the outcome for one [SourceFile]. In a dry run the hashes of an added file are zero.
type PublishedFile struct {
	Path   string `json:"path"`
	Action Action `json:"action"`
	Size   int64  `json:"size"`
	BLAKE3 Hash   `json:"blake3,omitzero"`
	SHA256 Hash   `json:"sha256,omitzero"`
	// Restored is set for an unchanged file that is uploaded again to the holders that lack it.
	Restored bool `json:"restored,omitzero"`
}

func (f PublishedFile) object() content.Object {
	return content.Object{ID: f.BLAKE3, SHA256: f.SHA256, Size: f.Size}
}

// PublishOptions configures [Publisher.Publish]. The zero value is usable.
type PublishOptions struct {
	// Replace allows new content for a path that exists.
	Replace bool
	// Restore uploads every unchanged file to the holders that lack it, not only those that no online server
	// claims. It repairs a loss that the holders have not noticed, and is off by default because they check every file.
	Restore bool
	// DryRun checks everything and changes nothing.
	DryRun bool
	// OnProgress is called, possibly concurrently, with the files and bytes that were just found saved.
	OnProgress func(fileCount int, byteCount int64)
}

// PublishResult describes a publication.
type PublishResult struct {
	// Epoch is a certified epoch that has every file, except after a dry run.
	Epoch Epoch
	// Files are in the order of the source files.
	Files []PublishedFile
}

// Publisher changes the archive's files with a publisher's key. It is safe for concurrent use.
type Publisher struct {
	// Timeout bounds the wait for one batch's certificate, and the retries of one batch's upload.
	Timeout time.Duration

	client *Client
	key    Key

	directoryMutex sync.Mutex
	directory      map[ServerID]Mirror
	directoryTime  time.Time
}

// NewPublisher returns a publisher that signs with key. It contacts no server.
func (c *Client) NewPublisher(key Key) *Publisher {
	return &Publisher{Timeout: defaultCertifyTimeout, client: c, key: key}
}

// Publish saves files, and succeeds only when it has verified that a certified manifest holds
// every one. Paths are checked before anything is sent. A large set is certified in batches, so
// after an error some files may be saved: calling Publish again is harmless, and resumes.
func (p *Publisher) Publish(ctx context.Context, files []SourceFile, options PublishOptions) (PublishResult, error) {
	plan, err := p.planPublication(ctx, files, options.Replace)
	if err != nil {
		return PublishResult{}, err
	}
	reportProgress := func(saved ...*plannedFile) {
		if options.OnProgress != nil {
			var byteCount int64
			for _, file := range saved {
				byteCount += file.Size
			}
			options.OnProgress(len(saved), byteCount)
		}
	}
	p.markRestoredFiles(ctx, plan, options.Restore)
	var pending, restored []*plannedFile
	for index := range plan {
		switch file := &plan[index]; {
		case file.Restored && !options.DryRun:
			restored = append(restored, file)
		case file.Action == ActionUnchanged:
			reportProgress(file)
		case !options.DryRun:
			pending = append(pending, file)
		}
	}
	processFiles := func(files []*plannedFile, processBatch func(context.Context, []*plannedFile) error) error {
		batches := slices.Collect(splitBatches(files, func(file *plannedFile) (int, int64) { return len(file.Path), file.Size }))
		return runBatches(ctx, len(batches), p.Timeout/4, func(ctx context.Context, index int) error {
			err := processBatch(ctx, batches[index])
			if err == nil {
				reportProgress(batches[index]...)
			}
			return err
		})
	}
	if err := processFiles(restored, p.restoreBatch); err != nil {
		return PublishResult{}, err
	}
	if err := processFiles(pending, p.saveBatch); err != nil {
		return PublishResult{}, err
	}
	result := PublishResult{Epoch: p.client.Epoch(), Files: make([]PublishedFile, len(plan))}
	for index, file := range plan {
		result.Files[index] = file.PublishedFile
	}
	return result, nil
}

// FetchSaveCertificate returns the contents of a save certificate file for files, which must be in the
// newest epoch. `mirrormesh certificate verify` checks it offline.
func (c *Client) FetchSaveCertificate(ctx context.Context, files []PublishedFile) ([]byte, error) {
	chain, err := c.fetchChain(ctx, certificate.GenesisCheckpoint(c.genesis))
	if err != nil {
		return nil, fmt.Errorf("fetch the save certificate: %w", err)
	}
	paths, claims := make([]string, len(files)), make([]saveproof.Claim, len(files))
	for index, file := range files {
		paths[index], claims[index] = file.Path, saveproof.NewClaim(file.Path, file.object())
	}
	proof, err := c.lookupPaths(ctx, chain.Latest.Header, paths)
	if err != nil {
		return nil, fmt.Errorf("fetch the save certificate: %w", err)
	}
	file, err := saveproof.New(c.genesis, chain, claims, proof.pages)
	if err != nil {
		return nil, fmt.Errorf("build the save certificate: %w", err)
	}
	return textfile.EncodeJSON(file), nil
}
