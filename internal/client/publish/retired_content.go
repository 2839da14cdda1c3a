package publish

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// maxContentQueryCount bounds the concurrent queries of one call of checkContentsNotRetired.
const maxContentQueryCount = 4

// mayPublishRetired is true for a revert too, whose versions the voters require to be readable.
func (p *publication) mayPublishRetired() bool {
	return p.options.AllowRetired || p.options.AllowPurged || p.options.RevertsVersions
}

// checkPriorNotRetired refuses a described file with the bytes of its path's last version, if that is retired.
// It needs no request, and applies even if another path has the same bytes.
func (p *publication) checkPriorNotRetired(file *plannedFile) error {
	if file.retiredPrior == nil || file.retiredPrior.Object.ID != file.BLAKE3 || p.mayPublishRetired() {
		return nil
	}
	return p.newRetiredContentError(file.Path, listing.NewFile(*file.retiredPrior))
}

// checkContentsNotRetired refuses a described file whose bytes are in a retired version of any path, and in no readable one.
func (p *publication) checkContentsNotRetired(ctx context.Context, files []*plannedFile) error {
	if p.mayPublishRetired() || p.planEpoch == 0 {
		return nil
	}
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxContentQueryCount)
	for part := range slices.Chunk(selectFiles(files, func(file *plannedFile) bool { return file.source != nil && file.Size > 0 }), protocol.MaxVersionsQueryIDCount) {
		queries.Go(func() error {
			ids := make([]identity.Hash, len(part))
			for index, file := range part {
				ids[index] = file.BLAKE3
			}
			retired, err := session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) (map[identity.Hash]manifest.Entry, error) {
				return listing.FindRetiredContents(ctx, p.client, ids, p.planEpoch)
			})
			for _, file := range part {
				if entry, isRetired := retired[file.BLAKE3]; isRetired {
					return p.newRetiredContentError(file.Path, listing.NewFile(entry))
				}
			}
			return err
		})
	}
	return queries.Wait()
}

// startContentCheck runs checkContentsNotRetired beside the upload of files. waitForResult may be called repeatedly. The caller calls stop.
func (p *publication) startContentCheck(ctx context.Context, files []*plannedFile) (waitForResult func() error, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var check errgroup.Group
	check.Go(func() error { return p.checkContentsNotRetired(ctx, files) })
	return check.Wait, func() { cancel(); _ = check.Wait() }
}

// newRetiredContentError refuses the file at path, which has the bytes of retired.
func (p *publication) newRetiredContentError(path string, retired model.File) error {
	if purgeEpoch := p.members.FindPurgeEpoch(retired.BLAKE3, retired.RetiredEpoch, retired.PurgedEpoch); purgeEpoch != 0 {
		return fmt.Errorf("%w: %q has the bytes of %q, which the admins purged in epoch %d with reason=%q; leave it out, or pass --allow-purged",
			model.ErrPurged, path, retired.Path, purgeEpoch, retired.Reason)
	}
	return fmt.Errorf("%q would make retired bytes public again: %w; leave it out, or pass --allow-retired", path, &model.RetiredError{File: retired})
}
