package ledger

import (
	"cmp"
	"context"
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
	entries *changeSorter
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
	stored, err := d.ledger.pages.stored.findPages(hashes)
	if err != nil {
		return nil, err
	}
	var missing []signing.Hash
	for index, page := range stored {
		if page == nil {
			missing = append(missing, hashes[index])
		}
	}
	stored = slices.DeleteFunc(stored, func(page *manifest.Page) bool { return page == nil })
	var fetched []*manifest.Page
	if len(missing) > 0 {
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
	} else if err == nil && len(fetched) >= minRecentPageCount {
		d.ledger.pages.bulk.addPages(fetched)
	}
	return pages, err
}
