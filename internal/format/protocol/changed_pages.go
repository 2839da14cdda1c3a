package protocol

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxChangedPageBytes is the size after which [FindChangedPages] stops.
const MaxChangedPageBytes = 64 << 10

// ListChangedPages returns the pages that q.WithChangedPages adds to those of trace, in an answer under root.
func (q Query) ListChangedPages(root signing.Hash, source manifest.PageSource, trace *Trace) (encoded [][]byte) {
	if !q.WithChangedPages {
		return nil
	}
	for hash, page := range FindChangedPages(manifest.Tree{Root: root, Source: source}, manifest.Tree{Root: q.Root, Source: source}) {
		if trace.Pages[hash] == nil {
			encoded = append(encoded, page.Bytes())
		}
	}
	return encoded
}

// FindChangedPages returns the root of next and the interior pages under it that previous lacks, the upper levels
// first. With them, a reader who has cached previous still finds every unchanged leaf. It omits a page that it cannot read.
func FindChangedPages(next, previous manifest.Tree) manifest.PageSet {
	changed, byteCount := manifest.PageSet{}, 0
	nextLevel, previousLevel := []signing.Hash{next.Root}, []signing.Hash{previous.Root}
	for len(nextLevel) > 0 {
		var nextChildren, previousChildren []signing.Hash
		for _, hash := range subtractHashes(nextLevel, previousLevel) {
			if byteCount >= MaxChangedPageBytes {
				return changed
			}
			if page, err := next.Source.Page(hash); err == nil {
				changed.Add(page)
				byteCount, nextChildren = byteCount+len(page.Bytes()), appendInteriorChildren(nextChildren, page)
			}
		}
		removed := subtractHashes(previousLevel, nextLevel)
		for _, hash := range removed[:min(len(removed), 2*len(changed))] {
			if page, err := previous.Source.Page(hash); err == nil {
				previousChildren = appendInteriorChildren(previousChildren, page)
			}
		}
		nextLevel, previousLevel = nextChildren, previousChildren
	}
	return changed
}

func subtractHashes(hashes, removed []signing.Hash) []signing.Hash {
	isRemoved := make(map[signing.Hash]bool, len(removed))
	for _, hash := range removed {
		isRemoved[hash] = true
	}
	return slices.DeleteFunc(slices.Clone(hashes), func(hash signing.Hash) bool { return isRemoved[hash] })
}

func appendInteriorChildren(hashes []signing.Hash, page *manifest.Page) []signing.Hash {
	if page.Level() > 1 {
		for _, child := range page.Children() {
			hashes = append(hashes, child.Hash)
		}
	}
	return hashes
}
