// Package publish plans, uploads and certifies changes of the archive's files.
//
// Invariant: the outcome of a change comes from a verified epoch, and never from a server's word.
package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

func getPublishedObject(f model.PublishedFile) content.Object {
	return content.Object{ID: f.BLAKE3, SHA256: f.SHA256, Size: f.Size}
}

func validate(o model.PublishOptions) error {
	if o.Delete && o.Directory == "" {
		return fmt.Errorf("%w: the option Delete needs the option Directory", model.ErrInvalidArgument)
	}
	if o.MaxListedCount < 0 {
		return fmt.Errorf("%w: maxListedCount=%d must not be negative", model.ErrInvalidArgument, o.MaxListedCount)
	}
	if len(o.ExcludedPatterns) > changeset.MaxExclusionCount {
		return fmt.Errorf("%w: patternCount=%d exceeds the limit of %d", model.ErrInvalidArgument, len(o.ExcludedPatterns), changeset.MaxExclusionCount)
	}
	for _, pattern := range o.ExcludedPatterns {
		if !changeset.IsValidExclusion(pattern) {
			return fmt.Errorf("%w: pattern=%.200q must be a valid glob within the limits of ExcludedPatterns", model.ErrInvalidArgument, pattern)
		}
	}
	_, err := listing.ParseDirectory(o.Directory)
	return err
}

func isExcluded(o model.PublishOptions, path string) bool {
	return changeset.MatchesExclusion(o.ExcludedPatterns, path) || (o.IsExcluded != nil && o.IsExcluded(path))
}

// Publisher changes the archive's files with a publisher's key. It is safe for concurrent use.
type Publisher struct {
	// Timeout bounds the wait for one batch's certificate, and the retries of one batch's upload.
	Timeout time.Duration

	client *session.Client
	key    identity.PrivateKey
	uplink upload.Link

	directoryMutex sync.Mutex
	directory      map[identity.PublicKey]download.Mirror
	directoryTime  time.Time
	// knownMirrors is the last result of addKnownAddresses.
	knownMirrors map[identity.PublicKey]download.Mirror

	routing routing
	poller  epochPoller
	// refreshMutex lets the transfers of a batch share one poll.
	refreshMutex sync.Mutex
}

// NewPublisher implements client.Client.NewPublisher.
func NewPublisher(c *session.Client, key identity.PrivateKey) *Publisher {
	return &Publisher{Timeout: defaultCertifyTimeout, client: c, key: key}
}

// Publish implements client.Publisher.Publish.
func (p *Publisher) Publish(ctx context.Context, files []model.SourceFile, options model.PublishOptions) (model.PublishResult, error) {
	result, err := publishSources(ctx, p, sortSourceFiles(files), options)
	if err == nil && options.MaxListedCount == 0 {
		outcomes := make([]model.PublishedFile, len(files))
		for index, file := range files {
			position, _ := slices.BinarySearchFunc(result.Files, file.Path, func(outcome model.PublishedFile, path string) int { return strings.Compare(outcome.Path, path) })
			outcomes[index] = result.Files[position]
		}
		result.Files = outcomes
	}
	return result, err
}

// PublishSorted implements client.Publisher.PublishSorted.
func (p *Publisher) PublishSorted(ctx context.Context, files iter.Seq2[model.SourceFile, error], options model.PublishOptions) (model.PublishResult, error) {
	return publishSources(ctx, p, func(yield func(*model.SourceFile, error) bool) {
		files(func(file model.SourceFile, err error) bool { return yield(&file, err) })
	}, options)
}

func publishSources(ctx context.Context, p *Publisher, files iter.Seq2[*model.SourceFile, error], options model.PublishOptions) (model.PublishResult, error) {
	if err := validate(options); err != nil {
		return model.PublishResult{}, err
	}
	sources, err := newSourceSet(files)
	if err != nil {
		return model.PublishResult{}, err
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
	plan := &publication{Publisher: p, options: options, sources: sources, restored: restoredSet{onRestored: options.OnRestored}, progress: progressCounter{onProgress: options.OnProgress}}
	if !attempt.planPublication(ctx, plan) {
		if _, err := findStartEpoch(); err != nil {
			return model.PublishResult{}, err
		}
		if err := plan.planFirst(ctx); err != nil {
			return model.PublishResult{}, plan.appendOtherRetiredFiles(ctx, err)
		}
	}
	result, err := plan.run(ctx)
	return result, plan.appendOtherRetiredFiles(ctx, err)
}

// planFirst makes the first plan, and uploads the unchanged files that the holders have lost.
// No voter judges a dry run or a plan that fails, so those rest on an epoch that is proven fresh.
func (p *publication) planFirst(ctx context.Context) error {
	plan := func() error {
		if p.restored.count = 0; p.options.MaxListedCount == 0 {
			p.restored.isRestored = map[string]bool{}
		}
		p.room = roomEstimate{shardBits: p.client.Genesis.Policy.ShardBits, bytesByShard: map[uint32]int64{}}
		return p.planFromStart(ctx, func(ctx context.Context, window *batchWindow, part []*plannedFile) error {
			if p.options.DryRun {
				if err := p.simulateUploads(ctx, part); err != nil {
					return err
				}
			}
			return restoreFiles(ctx, p, window, selectFiles(part, func(file *plannedFile) bool { return !file.isPending }))
		})
	}
	var err error
	if !p.options.DryRun {
		if err = plan(); err == nil || ctx.Err() != nil || errors.Is(err, model.ErrUnavailable) {
			return err
		}
	}
	newest, refreshErr := session.RetryUnavailable(ctx, p.Timeout, p.client.Refresh)
	if refreshErr != nil || (err != nil && newest.Number <= p.planEpoch) {
		return cmp.Or(refreshErr, err)
	}
	return plan()
}

// run executes the plan, unless it is a dry run, and describes it.
func (p *publication) run(ctx context.Context) (model.PublishResult, error) {
	if p.options.DryRun {
		result := p.describeResult(p.client.Epoch())
		var err error
		result.Room, err = fetchRoom(ctx, p)
		return result, err
	}
	final, err := p.execute(ctx)
	if err == nil && !p.summary.isLarge { // The sources of a stage are checked before its commit.
		err = p.checkSources(ctx)
	}
	if err != nil {
		return model.PublishResult{}, err
	}
	epoch := findCertifiedEpoch(ctx, p.client, final, p.Timeout) // After the wait the checkpoint is usually later.
	if err := WaitUntilVisible(ctx, p.client, epoch.Number); err != nil {
		return model.PublishResult{}, err
	}
	result := p.describeResult(epoch)
	result.BaseURL = fmt.Sprintf("%s/epochs/%d/files/", p.SelectAddress(ctx, p.members), result.Epoch.Number)
	return result, nil
}

func (p *publication) describeResult(epoch model.Epoch) model.PublishResult {
	result := p.summary.result
	result.Epoch, result.RestoredCount = epoch, p.restored.count
	result.Files, result.Deleted = listOutcomes(p.summary.listed, p.restored.isRestored), listOutcomes(p.summary.deleted, nil)
	return result
}
