package manifest

import (
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// Objects yields the record index and the object of each live entry of a leaf, without allocating.
// It yields nothing for an interior page or a page of a [Table].
func (p *Page) Objects() iter.Seq2[int, content.Object] {
	return func(yield func(int, content.Object) bool) {
		for index := 0; p.kind == manifestPage && p.level == 0 && index < p.count(); index++ {
			_, _, value := p.split(index)
			if entry := value.readEntryValue(Key{}); entry.IsLive() && !yield(index, entry.Object) {
				return
			}
		}
	}
}

// Path returns the path of a record that [Page.Objects] yielded.
func (p *Page) Path(index int) string { return p.key(index).Path }
