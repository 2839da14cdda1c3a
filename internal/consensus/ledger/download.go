package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxFetchedPageCount bounds the hashes in one call of a [PageFetcher].
	MaxFetchedPageCount = 256
	// concurrentFetchCount is the number of calls in flight for leaves, which are most of the bytes.
	concurrentFetchCount = 8
)

// pageDownload passes to its spool every missing page of a certified tree, depth first in batches, so that its
// memory depends on the height of the tree and not on its size. A subtree is skipped only if the
// base tree has it: any other stored page may lack descendants, so it saves only its own fetch.
type pageDownload struct {
	ledger *Ledger
	base   manifest.Tree
	fetch  PageFetcher
	spool  *pageSpool
	// entries, unless it is nil, receives every leaf that base lacks.
	entries *entrySorter
}

func (d *pageDownload) run(ctx context.Context, root signing.Hash) error {
	if root == d.base.Root || root == (signing.Hash{}) {
		return nil
	}
	leaves, ctx := errgroup.WithContext(ctx)
	leaves.SetLimit(concurrentFetchCount)
	err := d.storeSubtrees(ctx, leaves, []signing.Hash{root})
	return cmp.Or(leaves.Wait(), err)
}

// storeSubtrees stores the pages with the given hashes, which are of one level, and their descendants.
func (d *pageDownload) storeSubtrees(ctx context.Context, leaves *errgroup.Group, hashes []signing.Hash) error {
	pages, err := d.storePages(ctx, hashes)
	if err != nil {
		return err
	}
	var children []signing.Hash
	for _, page := range pages {
		for _, child := range page.Children() {
			isShared, err := d.base.Contains(child)
			if err != nil {
				return err
			}
			if !isShared {
				children = append(children, child.Hash)
			}
		}
	}
	areLeaves := pages[0].Level() == 1
	for chunk := range slices.Chunk(children, MaxFetchedPageCount) {
		if areLeaves {
			leaves.Go(func() error { _, err := d.storePages(ctx, chunk); return err })
		} else if err := d.storeSubtrees(ctx, leaves, chunk); err != nil {
			return err
		}
	}
	return nil
}

// storePages returns the pages with the given hashes in any order, and fetches those that are not stored.
func (d *pageDownload) storePages(ctx context.Context, hashes []signing.Hash) ([]*manifest.Page, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var stored []*manifest.Page
	var missing []signing.Hash
	for _, hash := range hashes {
		switch page, err := d.ledger.pages.stored.Page(hash); {
		case err == nil:
			stored = append(stored, page)
		case errors.Is(err, manifest.ErrMissingPage):
			missing = append(missing, hash)
		default:
			return nil, err
		}
	}
	var fetched []*manifest.Page
	if len(missing) > 0 {
		var err error
		if fetched, err = d.fetch(ctx, missing); err != nil {
			return nil, err
		}
	}
	if !slices.EqualFunc(fetched, missing, func(page *manifest.Page, hash signing.Hash) bool { return page.Hash() == hash }) {
		return nil, fmt.Errorf("the %d fetched pages are not the %d requested ones", len(fetched), len(missing))
	}
	pages, err := append(stored, fetched...), d.spool.add(ctx, fetched)
	if err == nil && d.entries != nil {
		err = d.ledger.database.use(func() error { return d.entries.addLeaves(pages) })
	}
	return pages, err
}
