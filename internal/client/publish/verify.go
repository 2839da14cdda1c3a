package publish

import (
	"context"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// checkSources is checkSourceSizes for every source file. A stored version has a fixed size, and the voters judge its retirement.
func (p *publication) checkSources(ctx context.Context) error {
	if p.options.RevertsVersions {
		return nil
	}
	batches := newBatcher(partLimits, measureFile, func(files []*plannedFile) error { return checkSourceSizes(ctx, listItems(files)) })
	for source, err := range p.sources.files {
		if err == nil {
			err = batches.addItem(newPlannedFile(source))
		}
		if err != nil {
			return err
		}
	}
	return batches.flush()
}

func runCheck(ctx context.Context, check func(context.Context) error) error {
	if check == nil {
		return nil
	}
	return check(ctx)
}

// checkSourceSizes opens the source of each item again, and checks its size if it can seek.
func checkSourceSizes(ctx context.Context, items []upload.Item) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error {
			if err := context.Cause(ctx); err != nil {
				return err
			}
			return checkSourceSize(item)
		})
	}
	return group.Wait()
}

func checkSourceSize(item upload.Item) error {
	reader, err := item.Open()
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	seeker, canSeek := reader.(io.Seeker)
	if !canSeek {
		return nil
	}
	start, startErr := seeker.Seek(0, io.SeekCurrent)
	end, endErr := seeker.Seek(0, io.SeekEnd)
	if startErr == nil && endErr == nil && end-start != item.Object.Size { // A pipe has a Seek method that fails.
		return fmt.Errorf("the source of %q changed after it was listed: it has size=%d, expected %d", item.Name, end-start, item.Object.Size)
	}
	return nil
}

// simulateUploads makes, for a dry run, the checks that the holders make of an upload: of their space, and for purged content.
func (p *publication) simulateUploads(ctx context.Context, part []*plannedFile) error {
	changed := selectFiles(part, func(file *plannedFile) bool { return file.isPending && file.source != nil })
	if err := describeFiles(ctx, changed); err != nil {
		return err
	}
	p.room.addFiles(changed)
	if !p.mayPublishRetired() || p.options.AllowPurged {
		return p.checkContentsNotRetired(ctx, changed) // Purged content is retired too.
	}
	contents := make([]model.File, len(changed))
	for index, file := range changed {
		contents[index].BLAKE3 = file.BLAKE3
	}
	located, err := session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]model.File, error) {
		return listing.LocateContents(ctx, p.client, contents)
	})
	for index, file := range located {
		if file.RetiredEpoch != 0 && p.members.FindPurgeEpoch(file.BLAKE3, file.RetiredEpoch, file.PurgedEpoch) != 0 {
			if err := p.checkPurged(ctx, changed[index].newItem()); err != nil {
				return err
			}
		}
	}
	return err
}
