package client

import (
	"context"
	"io"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/publish"
)

// Publisher changes the archive's files with a publisher's key. It is safe for concurrent use. Its field Timeout,
// a [time.Duration], bounds the wait for one batch's certificate, and the retries of one batch's upload.
type Publisher publish.Publisher

// NewPublisher returns a publisher that signs with key. It contacts no server.
func (c *Client) NewPublisher(key Key) *Publisher {
	return (*Publisher)(publish.NewPublisher(c.session, key))
}

// MergeAbandonedHistories repeats, in one epoch, the changes of files that one server has confirmed and a recovery has lost, and
// records those histories as merged, which lets every server release them. The key must have no prefixes. If a change is undecided,
// the error is [ErrConflict]. If a file is missing, it is [ErrUnavailable]. Nothing is then merged. Calling it again is harmless, and resumes.
func (p *Publisher) MergeAbandonedHistories(ctx context.Context, options MergeOptions) (MergeResult, error) {
	return (*publish.Publisher)(p).MergeAbandonedHistories(ctx, options)
}

// Publish saves files, and succeeds only when it has verified that its own publication is certified in an epoch
// that holds every one. No change that an earlier call has abandoned can then undo it. Paths are checked before
// any new file is sent. A reader sees all of the changes or none: a large set is certified in a [Stage], and takes
// effect in one epoch. After an error, calling Publish again is harmless, and resumes.
func (p *Publisher) Publish(ctx context.Context, files []SourceFile, options PublishOptions) (PublishResult, error) {
	return (*publish.Publisher)(p).Publish(ctx, files, options)
}

// PublishSorted is [Publisher.Publish] for files in byte order of their paths. With MaxListedCount its memory does not grow
// with their number. It iterates several times, and each time hashes the files that lack BLAKE3 or SHA256.
func (p *Publisher) PublishSorted(ctx context.Context, files iter.Seq2[SourceFile, error], options PublishOptions) (PublishResult, error) {
	return (*publish.Publisher)(p).PublishSorted(ctx, files, options)
}

// FetchSaveCertificate returns the contents of a save certificate file for files, which must be in the
// newest epoch. `mirrormesh certificate verify` checks it offline.
func (c *Client) FetchSaveCertificate(ctx context.Context, files []PublishedFile) ([]byte, error) {
	return publish.FetchSaveCertificate(ctx, c.session, files, 0)
}

// FetchSaveCertificateAt is [Client.FetchSaveCertificate] for files that were in epoch, such as that of a
// [PublishResult]. Servers can prove the files of a past epoch for some minutes after its end.
func (c *Client) FetchSaveCertificateAt(ctx context.Context, files []PublishedFile, epoch uint64) ([]byte, error) {
	return publish.FetchSaveCertificate(ctx, c.session, files, epoch)
}

// WriteSaveCertificate is [Client.FetchSaveCertificateAt] in memory that barely grows with the number of files, which it iterates twice.
// Epoch 0 is the newest. After an error, output has an incomplete certificate.
func (c *Client) WriteSaveCertificate(ctx context.Context, files iter.Seq2[PublishedFile, error], epoch uint64, output io.Writer) error {
	return publish.WriteSaveCertificate(ctx, c.session, files, epoch, output)
}

// RestoreVersions makes versions in [StateRestorable] superseded, so that they are readable, audited
// and repaired again. It returns those that no reachable server stores, which it leaves as they are.
// If a server that might store them gave no answer, the error is an [*UnansweredError], and the others are restored.
func (p *Publisher) RestoreVersions(ctx context.Context, files []File) (missing []File, err error) {
	return (*publish.Publisher)(p).RestoreVersions(ctx, files)
}

// PlanRetirement returns the versions that retiring path would affect. The result is empty if
// every selected version is already retired.
func (p *Publisher) PlanRetirement(ctx context.Context, path string, options RetireOptions) ([]File, error) {
	return (*publish.Publisher)(p).PlanRetirement(ctx, path, options)
}

// Retire makes versions that [Publisher.PlanRetirement] returned unreadable, and returns a certified
// epoch in which all are retired. A live version that has been replaced since is an [ErrConflict].
// A reader sees all of them retired or none: a large set is certified in a [Stage].
func (p *Publisher) Retire(ctx context.Context, files []File, reason string) (Epoch, error) {
	return (*publish.Publisher)(p).Retire(ctx, files, reason)
}

// CheckRetirement follows [Publisher.Retire], with the arguments and the result of the plan. It returns
// an [ErrConflict] if options select a readable version that was published between the plan and the retirement.
func (p *Publisher) CheckRetirement(ctx context.Context, path string, options RetireOptions, files []File) error {
	return (*publish.Publisher)(p).CheckRetirement(ctx, path, options, files)
}

// ListStages returns the stages of the publisher's key in the newest epoch.
func (p *Publisher) ListStages(ctx context.Context) ([]Stage, error) {
	return (*publish.Publisher)(p).ListStages(ctx)
}

// DiscardStage ends a result of [Publisher.ListStages] without any effect on the files. Its bytes stay for the retention period.
func (p *Publisher) DiscardStage(ctx context.Context, stage Stage) error {
	return (*publish.Publisher)(p).DiscardStage(ctx, stage)
}

// CreateTag gives directory, as it is in epoch, the tag name, and returns the tag's epoch. Epoch 0 selects the newest.
// If the tag exists, on directory or above it, and the directory had the same files then, it succeeds. Any other such tag is an [ErrConflict],
// and so is one below directory whose files differ in epoch.
func (p *Publisher) CreateTag(ctx context.Context, directory, name string, epoch uint64) (uint64, error) {
	return (*publish.Publisher)(p).CreateTag(ctx, directory, name, epoch)
}
