package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// maxContentQueryCount bounds the concurrent queries of one call of findRetiredContents.
	maxContentQueryCount = 4
	// maxListedRetiredCount bounds the other files that a refusal names.
	maxListedRetiredCount = 100
)

// mayPublishRetired is true for a revert too, whose versions the voters require to be readable.
func (p *publication) mayPublishRetired() bool {
	return p.options.AllowRetired || p.options.AllowPurged || p.options.RevertsVersions
}

// hasRetiredPriorContent reports whether a described file has the bytes of its path's last version, and that is retired.
func (f *plannedFile) hasRetiredPriorContent() bool {
	return f.retiredPrior != nil && f.retiredPrior.Object.ID == f.BLAKE3 && f.Size > 0
}

// checkPriorNotRetired needs no request, and applies even if another path has the same bytes.
func (p *publication) checkPriorNotRetired(file *plannedFile) error {
	if !file.hasRetiredPriorContent() || p.mayPublishRetired() {
		return nil
	}
	return p.newRetiredContentError(file.Path, listing.NewFile(*file.retiredPrior))
}

// checkContentsNotRetired refuses a described file whose bytes are in a retired version of any path, and in no readable one.
func (p *publication) checkContentsNotRetired(ctx context.Context, files []*plannedFile) error {
	if p.mayPublishRetired() {
		return nil
	}
	retired, err := p.findRetiredContents(ctx, files)
	for _, file := range files {
		if entry, isRetired := retired[file.BLAKE3]; isRetired && file.source != nil {
			return p.newRetiredContentError(file.Path, listing.NewFile(entry))
		}
	}
	return err
}

// findRetiredContents is [listing.FindRetiredContents] for any number of described files. It ignores empty ones.
func (p *publication) findRetiredContents(ctx context.Context, files []*plannedFile) (map[identity.Hash]manifest.Entry, error) {
	if p.planEpoch == 0 {
		return nil, nil
	}
	var mutex sync.Mutex
	retired := map[identity.Hash]manifest.Entry{}
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxContentQueryCount)
	for part := range slices.Chunk(selectFiles(files, func(file *plannedFile) bool { return file.source != nil && file.Size > 0 }), protocol.MaxVersionsQueryIDCount) {
		queries.Go(func() error {
			ids := make([]identity.Hash, len(part))
			for index, file := range part {
				ids[index] = file.BLAKE3
			}
			found, err := session.RetryUnavailable(ctx, p.Timeout, func(ctx context.Context) (map[identity.Hash]manifest.Entry, error) {
				return listing.FindRetiredContents(ctx, p.client, ids, p.planEpoch)
			})
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(retired, found)
			return err
		})
	}
	err := queries.Wait()
	return retired, err
}

// startContentCheck runs checkContentsNotRetired beside the upload of files. waitForResult may be called repeatedly. The caller calls stop.
func (p *publication) startContentCheck(ctx context.Context, files []*plannedFile) (waitForResult func() error, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var check errgroup.Group
	check.Go(func() error { return p.checkContentsNotRetired(ctx, files) })
	return check.Wait, func() { cancel(); _ = check.Wait() }
}

// retiredContentError refuses the source file at path.
type retiredContentError struct {
	path  string
	cause error
}

func (e *retiredContentError) Error() string { return e.cause.Error() }
func (e *retiredContentError) Unwrap() error { return e.cause }

// newRetiredContentError refuses the file at path, which has the bytes of retired.
func (p *publication) newRetiredContentError(path string, retired model.File) error {
	if purgeEpoch := p.members.FindPurgeEpoch(retired.BLAKE3, retired.RetiredEpoch, retired.PurgedEpoch); purgeEpoch != 0 {
		return &retiredContentError{path, fmt.Errorf("%w: %q has the bytes of %q, which the admins purged in epoch %d with reason=%q; leave it out, or pass --allow-purged",
			model.ErrPurged, path, retired.Path, purgeEpoch, retired.Reason)}
	}
	return &retiredContentError{path, fmt.Errorf("%q would make retired bytes public again: %w; leave it out, or pass --allow-retired", path, &model.RetiredError{File: retired})}
}

// appendOtherRetiredFiles adds the other files with retired bytes to err, if that refuses one. The option that permits it permits them all.
func (p *publication) appendOtherRetiredFiles(ctx context.Context, err error) error {
	refusal, isRefusal := errors.AsType[*retiredContentError](err)
	if !isRefusal || p.sources.fileCount == 1 {
		return err
	}
	search := &publication{Publisher: p.Publisher, options: p.options, sources: p.sources}
	search.options.AllowRetired, search.options.Replace, search.options.Delete = true, true, p.options.Directory != ""
	search.options.OnPlanned, search.options.MaxListedCount = nil, 1
	var lines strings.Builder
	otherCount := 0
	searchErr := search.planFromStart(ctx, func(ctx context.Context, _ *batchWindow, part []*plannedFile) error {
		files := selectFiles(part, func(file *plannedFile) bool { return file.isPending && file.source != nil && file.Path != refusal.path })
		if err := describeFiles(ctx, files); err != nil {
			return err
		}
		retired, err := search.findRetiredContents(ctx, files)
		for _, file := range files {
			entry, isRetired := retired[file.BLAKE3]
			if file.hasRetiredPriorContent() {
				entry, isRetired = *file.retiredPrior, true
			}
			if !isRetired {
				continue
			}
			if otherCount++; otherCount <= maxListedRetiredCount {
				fmt.Fprintf(&lines, "\n  %q: %v", file.Path, &model.RetiredError{File: listing.NewFile(entry)})
			}
		}
		return err
	})
	if otherCount > maxListedRetiredCount {
		fmt.Fprintf(&lines, "\n  and %d more", otherCount-maxListedRetiredCount)
	}
	if otherCount > 0 {
		err = fmt.Errorf("%w\n%d other files have retired bytes, and that flag would publish them too:%s", err, otherCount, &lines)
	}
	if searchErr != nil {
		err = fmt.Errorf("%w\nfurther files may have retired bytes; their search failed: %s", err, searchErr.Error())
	}
	return err
}
