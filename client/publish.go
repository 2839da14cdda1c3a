package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// ErrConflict means that a path exists with other content, or would be both a file and a directory.
var ErrConflict = errors.New("conflict")

// ErrPurged means that the admins have purged the content of a file to publish.
var ErrPurged = errors.New("purged content")

// Key is a private key.
type Key = identity.PrivateKey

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
	// BLAKE3, if it and SHA256 are not zero, spares the call hashing the contents. The holders check both.
	BLAKE3 Hash
	// Open returns the contents. It is called several times, concurrently, and again after the upload.
	// An error ends the publication, so Open can report a source that has changed.
	Open func() (io.ReadCloser, error)
}

// Action says what a publication does to one path.
type Action string

// The actions.
const (
	ActionAdd       Action = "add"
	ActionReplace   Action = "replace"
	ActionUnchanged Action = "unchanged"
	ActionDelete    Action = "delete"
)

// PublishedFile is the outcome for one [SourceFile]. In a dry run the hashes of an added file may be zero.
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
	// Replace allows new content for a path that exists. The old version stays readable by epoch and by hash.
	Replace bool
	// Directory, if set, is the directory ("/" for the root) whose whole contents the files are.
	// Its other paths are extra: they are an [*ExtraPathsError] unless Delete is set.
	Directory string
	// Delete deletes the extra paths. Their versions stay readable by epoch and by hash.
	Delete bool
	// ExcludedPatterns match the paths that are never extra. Each is a glob for a whole path in the archive, in
	// which ** matches any number of directories. There are at most 256, of 5,120 bytes and 256 alternatives each.
	ExcludedPatterns []string
	// IsExcluded, if not nil, reports whether a further path is never extra. The voters cannot evaluate
	// it, so each change of such a path by another publisher makes the call plan again.
	IsExcluded func(path string) bool
	// AllowPurged allows content that the admins have purged.
	AllowPurged bool
	// Restore uploads every unchanged file to the ranked holders that lack it. Without it, only
	// a file of which fewer than two operators confirm an intact copy is uploaded again.
	Restore bool
	// Incremental makes each batch of new paths readable by itself, as for the first import of a whole archive.
	// Replacements and deletions follow in one epoch.
	Incremental bool
	// MaxListedCount, if positive, limits each list of the result to that many changed files.
	MaxListedCount int
	// DryRun checks everything and changes nothing.
	DryRun bool
	// OnProgress is called with the files and bytes that were just found saved or staged.
	OnProgress func(fileCount int, byteCount int64)
}

func (o PublishOptions) validate() error {
	if o.Delete && o.Directory == "" {
		return fmt.Errorf("%w: the option Delete needs the option Directory", ErrInvalidArgument)
	}
	if o.MaxListedCount < 0 {
		return fmt.Errorf("%w: maxListedCount=%d must not be negative", ErrInvalidArgument, o.MaxListedCount)
	}
	if len(o.ExcludedPatterns) > changeset.MaxExclusionCount {
		return fmt.Errorf("%w: patternCount=%d exceeds the limit of %d", ErrInvalidArgument, len(o.ExcludedPatterns), changeset.MaxExclusionCount)
	}
	for _, pattern := range o.ExcludedPatterns {
		if !changeset.IsValidExclusion(pattern) {
			return fmt.Errorf("%w: pattern=%.200q must be a valid glob within the limits of ExcludedPatterns", ErrInvalidArgument, pattern)
		}
	}
	_, err := parseDirectory(o.Directory)
	return err
}

func (o PublishOptions) isExcluded(path string) bool {
	return changeset.MatchesExclusion(o.ExcludedPatterns, path) || (o.IsExcluded != nil && o.IsExcluded(path))
}

// PublishResult describes a publication.
type PublishResult struct {
	// Epoch is a certified epoch that has every file and no extra path, except after a dry run. If it is
	// a past epoch whose certificate no server supplies, only its Number is set.
	Epoch Epoch
	// Files are in the order of the source files.
	Files []PublishedFile
	// Deleted describes the last version of each extra path that was deleted.
	Deleted []PublishedFile
	// The counts include the files that MaxListedCount leaves out. RestoredCount is a part of UnchangedCount.
	AddedCount, ReplacedCount, UnchangedCount, DeletedCount, RestoredCount int
	// BaseURL, followed by an escaped path, is the permanent URL of a file or a directory in Epoch.
	// Its host is the archive's address or, if there is none, a server. It is empty after a dry run.
	BaseURL string
}

// Publisher changes the archive's files with a publisher's key. It is safe for concurrent use.
type Publisher struct {
	// Timeout bounds the wait for one batch's certificate, and the retries of one batch's upload.
	Timeout time.Duration

	client *Client
	key    Key
	uplink upload.Link

	directoryMutex sync.Mutex
	directory      map[ServerID]download.Mirror
	directoryTime  time.Time

	poller epochPoller
	// refreshMutex lets the transfers of a batch share one poll.
	refreshMutex sync.Mutex
}

// NewPublisher returns a publisher that signs with key. It contacts no server.
func (c *Client) NewPublisher(key Key) *Publisher {
	return &Publisher{Timeout: defaultCertifyTimeout, client: c, key: key}
}

// Publish saves files, and succeeds only when it has verified that its own publication is certified in an epoch
// that holds every one. No change that an earlier call has abandoned can then undo it. Paths are checked before
// any new file is sent. A reader sees all of the changes or none: a large set is certified in a [Stage], and takes
// effect in one epoch. After an error, calling Publish again is harmless, and resumes.
func (p *Publisher) Publish(ctx context.Context, files []SourceFile, options PublishOptions) (PublishResult, error) {
	result, err := publishSources(ctx, p, sortSourceFiles(files), options)
	if err == nil && options.MaxListedCount == 0 {
		outcomes := make([]PublishedFile, len(files))
		for index, file := range files {
			position, _ := slices.BinarySearchFunc(result.Files, file.Path, func(outcome PublishedFile, path string) int { return strings.Compare(outcome.Path, path) })
			outcomes[index] = result.Files[position]
		}
		result.Files = outcomes
	}
	return result, err
}

// PublishSorted is [Publisher.Publish] for files in byte order of their paths. With MaxListedCount its memory does not grow
// with their number. It iterates several times, and each time hashes the files that lack BLAKE3 or SHA256.
func (p *Publisher) PublishSorted(ctx context.Context, files iter.Seq2[SourceFile, error], options PublishOptions) (PublishResult, error) {
	return publishSources(ctx, p, func(yield func(*SourceFile, error) bool) {
		files(func(file SourceFile, err error) bool { return yield(&file, err) })
	}, options)
}

func publishSources(ctx context.Context, p *Publisher, files iter.Seq2[*SourceFile, error], options PublishOptions) (PublishResult, error) {
	if err := options.validate(); err != nil {
		return PublishResult{}, err
	}
	sources, err := newSourceSet(files)
	if err != nil {
		return PublishResult{}, err
	}
	// Independent requests overlap, since round trips make up most of the time of a small save.
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	findStartEpoch := sync.OnceValues(func() (uint64, error) { return p.findEpoch(ctx, 0) })
	attempt := &speculation{findStartEpoch: findStartEpoch, needsDirectory: !p.hasDirectory()}
	polls.Go(func() { _, _ = findStartEpoch() })    // Later calls return its result.
	polls.Go(func() { _, _ = p.getDirectory(ctx) }) // The upload repeats it after a failure.
	plan := &publication{Publisher: p, options: options, sources: sources, progress: progressCounter{onProgress: options.OnProgress}}
	if !attempt.planPublication(ctx, plan) {
		if _, err := findStartEpoch(); err != nil {
			return PublishResult{}, err
		}
		if err := plan.planFirst(ctx); err != nil {
			return PublishResult{}, err
		}
	}
	return plan.run(ctx)
}

// planFirst makes the first plan, and uploads the unchanged files that the holders have lost.
// No voter judges a dry run or a plan that fails, so those rest on an epoch that is proven fresh.
func (p *publication) planFirst(ctx context.Context) error {
	plan := func() error {
		if p.restored.count = 0; p.options.MaxListedCount == 0 {
			p.restored.isRestored = map[string]bool{}
		}
		return p.planFromStart(ctx, func(ctx context.Context, window *batchWindow, part []*plannedFile) error {
			if p.options.DryRun {
				if err := p.checkPartForPurges(ctx, part); err != nil {
					return err
				}
			}
			return restoreFiles(ctx, p, window, selectFiles(part, func(file *plannedFile) bool { return !file.isPending }))
		})
	}
	var err error
	if !p.options.DryRun {
		if err = plan(); err == nil || ctx.Err() != nil || errors.Is(err, ErrUnavailable) {
			return err
		}
	}
	newest, refreshErr := retryUnavailable(ctx, p.Timeout, p.client.Refresh)
	if refreshErr != nil || (err != nil && newest.Number <= p.planEpoch) {
		return cmp.Or(refreshErr, err)
	}
	return plan()
}

// run executes the plan, unless it is a dry run, and describes it.
func (p *publication) run(ctx context.Context) (PublishResult, error) {
	if p.options.DryRun {
		return p.describeResult(p.client.Epoch()), nil
	}
	final, err := p.execute(ctx)
	if err == nil && !p.summary.isLarge { // The sources of a stage are checked before its commit.
		err = p.checkSources(ctx)
	}
	if err != nil {
		return PublishResult{}, err
	}
	epoch := p.client.findCertifiedEpoch(ctx, final, p.Timeout) // After the wait the checkpoint is usually later.
	if err := p.client.waitUntilVisible(ctx, epoch.Number); err != nil {
		return PublishResult{}, err
	}
	result := p.describeResult(epoch)
	result.BaseURL = fmt.Sprintf("%s/epochs/%d/files/", p.selectAddress(ctx, p.members), result.Epoch.Number)
	return result, nil
}

func (p *publication) describeResult(epoch Epoch) PublishResult {
	result := p.summary.result
	result.Epoch, result.RestoredCount = epoch, p.restored.count
	result.Files, result.Deleted = listOutcomes(p.summary.listed, p.restored.isRestored), listOutcomes(p.summary.deleted, nil)
	return result
}

// FetchSaveCertificate returns the contents of a save certificate file for files, which must be in the
// newest epoch. `mirrormesh certificate verify` checks it offline.
func (c *Client) FetchSaveCertificate(ctx context.Context, files []PublishedFile) ([]byte, error) {
	chain, err := c.fetchChain(ctx, certificate.GenesisCheckpoint(c.genesis))
	if err != nil {
		return nil, fmt.Errorf("fetch the save certificate: %w", err)
	}
	return c.buildSaveCertificate(ctx, chain, files)
}

// FetchSaveCertificateAt is [Client.FetchSaveCertificate] for files that were in epoch, such as that of a
// [PublishResult]. Servers can prove the files of a past epoch for some minutes after its end.
func (c *Client) FetchSaveCertificateAt(ctx context.Context, files []PublishedFile, epoch uint64) ([]byte, error) {
	chain, err := c.fetchChainUntil(ctx, certificate.GenesisCheckpoint(c.genesis), epoch)
	if err != nil {
		return nil, fmt.Errorf("fetch the save certificate of epoch=%d: %w", epoch, err)
	}
	return c.buildSaveCertificate(ctx, chain, files)
}

func (c *Client) buildSaveCertificate(ctx context.Context, chain certificate.Chain, files []PublishedFile) ([]byte, error) {
	paths, claims := make([]string, len(files)), make([]saveproof.Claim, len(files))
	for index, file := range files {
		paths[index], claims[index] = file.Path, saveproof.NewClaim(file.Path, file.object())
	}
	proof, err := c.lookupPaths(ctx, chain.Latest.Header, paths, 0)
	if err != nil {
		return nil, fmt.Errorf("fetch the save certificate: %w", err)
	}
	file, err := saveproof.New(c.genesis, chain, claims, proof.pages)
	if err != nil {
		return nil, fmt.Errorf("build the save certificate: %w", err)
	}
	return textfile.EncodeJSON(file), nil
}
