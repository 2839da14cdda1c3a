package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// findSavedEpoch returns an epoch that is proven to equal the source: the newest verified one, or
// else that of the last operation.
func (p *publication) findSavedEpoch(ctx context.Context) (Epoch, error) {
	newest := p.client.Epoch()
	err := p.compareEpoch(ctx, newest.Number)
	if lastEpoch := max(p.startEpoch, p.lastAppliedEpoch); errors.Is(err, ErrConflict) && lastEpoch < newest.Number {
		if err := p.compareEpoch(ctx, lastEpoch); err != nil {
			return Epoch{}, err
		}
		if chain, err := p.client.fetchChainUntil(ctx, lastEpoch); err == nil {
			return p.client.describeEpoch(chain.Latest.Header), nil
		}
		return Epoch{Number: lastEpoch}, nil
	}
	return newest, err
}

// compareEpoch returns an [ErrConflict] unless epoch has every source file and no extra path.
func (p *publication) compareEpoch(ctx context.Context, epoch uint64) error {
	newConflict := func(path string) error {
		return fmt.Errorf("%w: the changes are saved, but another publisher changed path %q meanwhile, so epoch %d differs from the source", ErrConflict, path, epoch)
	}
	keys, isSource := p.listKeys(epoch)
	entries, err := p.lookupVersionsWithRetry(ctx, keys)
	if err != nil {
		return err
	}
	for index, entry := range entries {
		if file := p.files[index]; entry.AddedEpoch == 0 || !entry.IsLiveAt(epoch) || entry.Object.ID != file.BLAKE3 {
			return newConflict(file.Path)
		}
	}
	extra, err := p.findExtraFiles(ctx, isSource, epoch)
	if len(extra) > 0 {
		return newConflict(extra[0].Path)
	}
	return err
}

// listKeys returns the key that finds each source path in epoch, and the set of those paths.
func (p *publication) listKeys(epoch uint64) (keys []manifest.Key, isSource map[string]bool) {
	keys, isSource = make([]manifest.Key, len(p.files)), make(map[string]bool, len(p.files))
	for index, file := range p.files {
		keys[index], isSource[file.Path] = manifest.Key{Path: file.Path, AddedEpoch: epoch}, true
	}
	return keys, isSource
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

// checkPlanForPurges makes, for a dry run, the check that the holders make of an upload.
func (p *publication) checkPlanForPurges(ctx context.Context) error {
	if p.options.AllowPurged || !p.members.HasFormat(2) {
		return nil
	}
	changed := p.selectFiles(func(file *plannedFile) bool { return file.Action != ActionUnchanged })
	if err := describeFiles(ctx, changed); err != nil {
		return err
	}
	contents := make([]File, len(changed))
	for index, file := range changed {
		contents[index].BLAKE3 = file.BLAKE3
	}
	located, err := retryUnavailable(ctx, p.Timeout, func(ctx context.Context) ([]File, error) { return p.client.LocateContents(ctx, contents) })
	for index, file := range located {
		if file.RetiredEpoch != 0 && p.members.FindPurgeEpoch(file.BLAKE3, file.RetiredEpoch, file.PurgedEpoch) != 0 {
			if err := p.checkPurged(ctx, changed[index].newItem()); err != nil {
				return err
			}
		}
	}
	return err
}
