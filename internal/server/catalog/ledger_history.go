package catalog

import (
	"cmp"
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// UncachedPages reads pages without evicting those that readers use from the ledger's cache.
type UncachedPages struct{ Ledger *ledger.Ledger }

// Page implements manifest.PageSource.
func (p UncachedPages) Page(hash signing.Hash) (*manifest.Page, error) {
	return p.Ledger.ReadUncachedPage(hash)
}

// Pages implements manifest.BatchSource.
func (p UncachedPages) Pages(hashes []signing.Hash) ([]*manifest.Page, error) {
	return manifest.LoadPages(p.Ledger.Pages(), hashes)
}

// LedgerHistory is the lookup.History of a server.
type LedgerHistory struct{ Ledger *ledger.Ledger }

// waitForEpoch returns a state that has epoch. The catalog may have learned of it before the ledger, which never stores it while its disk is full.
func (h LedgerHistory) waitForEpoch(ctx context.Context, epoch uint64) (*ledger.State, error) {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	for {
		state := h.Ledger.Current()
		if state.Header.Epoch >= epoch {
			return state, checkNotSkipped(state, epoch)
		}
		select {
		case <-state.Superseded():
		case <-ctx.Done():
			return nil, publicerror.Errorf("this server is behind, and has not stored epoch=%d; ask another", epoch)
		}
	}
}

// ScanChanges implements lookup.History.
func (h LedgerHistory) ScanChanges(ctx context.Context, fromEpoch, toEpoch uint64, visit func(lookup.Change)) error {
	state, err := h.waitForEpoch(ctx, toEpoch)
	if err != nil {
		return err
	}
	tree := manifest.Tree{Root: state.Tree.Root, Source: manifest.NewReadAhead(UncachedPages(h), fromEpoch)}
	var pending lookup.Change // The versions of a path are adjacent, so its new one follows the one that ended.
	err = tree.ScanChanged("", manifest.Key{}, fromEpoch, func(entry manifest.Entry) bool {
		if isLive := entry.IsLiveAt(toEpoch); isLive != entry.IsLiveAt(fromEpoch) {
			if pending.Path != "" && pending.Path != entry.Path {
				visit(pending)
			}
			if pending = (lookup.Change{Path: entry.Path}); isLive {
				pending.File = new(convertEntry(entry))
			}
		}
		return ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err()); err == nil && pending.Path != "" {
		visit(pending)
	}
	return err
}

// MeasureDirectory implements lookup.History. It reads only the pages at the directory's ends, and those that changed after epoch.
func (h LedgerHistory) MeasureDirectory(ctx context.Context, directory string, view lookup.View) (totals lookup.Totals, _ error) {
	epoch := view.Epoch
	state, err := h.waitForEpoch(ctx, view.NewestEpoch)
	if err == nil {
		err = checkNotSkipped(state, epoch)
	}
	if err != nil || state.Tree.Root == (signing.Hash{}) {
		return totals, err
	}
	prefix, paths := manifest.FormatPrefix(directory), manifest.NewDirectoryRange(directory)
	// addPage adds the subtree whose paths are at most lastPath, which is "" for no limit.
	var addPage func(hash signing.Hash, lastPath string) error
	addPage = func(hash signing.Hash, lastPath string) error {
		page, err := state.Tree.Source.Page(hash)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if page.Level() == 0 {
			return manifest.Tree{Root: hash, Source: state.Tree.Source}.ScanLive(prefix, manifest.Key{}, epoch, func(entry manifest.Entry) bool {
				totals.FileCount, totals.ByteCount = totals.FileCount+1, totals.ByteCount+entry.Object.Size
				if entry.IsRetired() {
					totals.AddRetiredFile(entry.Path)
				}
				return true
			})
		}
		children := page.Children()
		for index, child := range children {
			first, last, summary := child.FirstKey.Path, lastPath, child.Summary
			if index+1 < len(children) {
				last = children[index+1].FirstKey.Path
			}
			isInside := first >= prefix && (prefix == "" || (last != "" && !paths.IsBefore(last)))
			switch {
			case paths.IsBefore(first), last != "" && last < prefix, summary.FirstEpoch > epoch:
			case isInside && summary.LastEpoch <= epoch:
				totals.FileCount, totals.ByteCount = totals.FileCount+int64(summary.FileCount), totals.ByteCount+int64(summary.ByteCount)
			default:
				if err := addPage(child.Hash, last); err != nil {
					return err
				}
			}
		}
		return nil
	}
	err = addPage(state.Tree.Root, "")
	return totals, err
}

// ListTags implements lookup.History.
func (h LedgerHistory) ListTags(ctx context.Context, directory string, minEpoch uint64) (tags []lookup.Tag, parseErr error) {
	state, err := h.waitForEpoch(ctx, minEpoch)
	if err != nil {
		return nil, err
	}
	err = state.Table.Scan(changeset.FormatTagPrefix(directory), "", func(row manifest.Row) bool {
		var tag changeset.Tag
		tag, _, parseErr = changeset.ParseTag(row)
		tags = append(tags, lookup.Tag{Name: tag.Name, Epoch: tag.Epoch})
		return parseErr == nil
	})
	return tags, cmp.Or(err, parseErr)
}
