package manifest

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// PageSource supplies pages by hash. A source that lacks a page returns a [*MissingPageError].
// A tree checks the hash of every page that it receives, so a source need not be trusted.
type PageSource interface {
	Page(hash signing.Hash) (*Page, error)
}

// BatchSource is a [PageSource] that reads many pages faster together. It keeps none of them in a cache, since a scan needs each once.
type BatchSource interface {
	Pages(hashes []signing.Hash) ([]*Page, error)
}

// LoadPages returns the pages of source with hashes, in that order. It does not check their hashes.
func LoadPages(source PageSource, hashes []signing.Hash) (pages []*Page, err error) {
	if batches, ok := source.(BatchSource); ok {
		return batches.Pages(hashes)
	}
	pages = make([]*Page, len(hashes))
	for index := 0; index < len(hashes) && err == nil; index++ {
		pages[index], err = source.Page(hashes[index])
	}
	return pages, err
}

// LoadMissingPages returns the result of find for each of hashes, or else its page from one call of load.
func LoadMissingPages(hashes []signing.Hash, find func(signing.Hash) *Page, load func([]signing.Hash) ([]*Page, error)) ([]*Page, error) {
	pages, missing := make([]*Page, len(hashes)), []signing.Hash(nil)
	for index, hash := range hashes {
		if pages[index] = find(hash); pages[index] == nil {
			missing = append(missing, hash)
		}
	}
	loaded, err := load(missing)
	for index := 0; index < len(pages) && err == nil; index++ {
		if pages[index] != nil {
			continue
		}
		if pages[index], loaded = loaded[0], loaded[1:]; pages[index] == nil {
			err = &MissingPageError{hashes[index]}
		}
	}
	return pages, err
}

// ErrMissingPage matches every [*MissingPageError].
var ErrMissingPage = errors.New("missing manifest page")

// MissingPageError names the page that a query needs in order to continue.
type MissingPageError struct{ Hash signing.Hash }

func (e *MissingPageError) Error() string { return fmt.Sprintf("%v %s", ErrMissingPage, e.Hash) }

func (e *MissingPageError) Unwrap() error { return ErrMissingPage }

// PageSet is an in-memory [PageSource], such as a received proof.
type PageSet map[signing.Hash]*Page

// NewPageSet parses encodedPages, which it keeps. The caller bounds their number.
func NewPageSet(encodedPages [][]byte) (PageSet, error) {
	set := make(PageSet, len(encodedPages))
	for index, data := range encodedPages {
		page, err := ParsePage(data)
		if err != nil {
			return nil, fmt.Errorf("page %d of %d: %w", index, len(encodedPages), err)
		}
		set.Add(page)
	}
	return set, nil
}

// Add stores pages under their hashes.
func (s PageSet) Add(pages ...*Page) {
	for _, page := range pages {
		s[page.hash] = page
	}
}

// Page implements [PageSource].
func (s PageSet) Page(hash signing.Hash) (*Page, error) {
	if page, ok := s[hash]; ok {
		return page, nil
	}
	return nil, &MissingPageError{hash}
}

// LayeredPages adds pages that are not yet stored to a source.
type LayeredPages struct {
	Added  PageSet
	Source PageSource
}

// Page implements [PageSource].
func (p LayeredPages) Page(hash signing.Hash) (*Page, error) {
	if page, ok := p.Added[hash]; ok {
		return page, nil
	}
	return p.Source.Page(hash)
}

// Pages implements [BatchSource].
func (p LayeredPages) Pages(hashes []signing.Hash) ([]*Page, error) {
	find := func(hash signing.Hash) *Page { return p.Added[hash] }
	return LoadMissingPages(hashes, find, func(missing []signing.Hash) ([]*Page, error) { return LoadPages(p.Source, missing) })
}

// Recorder is a [PageSource] that remembers the pages read through it. After some queries, they
// are the proof of those queries' results. It is not safe for concurrent use.
type Recorder struct {
	source    PageSource
	recorded  PageSet
	encoded   [][]byte
	byteCount int
}

// NewRecorder returns an empty recorder over source.
func NewRecorder(source PageSource) *Recorder { return &Recorder{source: source, recorded: PageSet{}} }

// Page implements [PageSource].
func (r *Recorder) Page(hash signing.Hash) (*Page, error) {
	if page, ok := r.recorded[hash]; ok {
		return page, nil
	}
	page, err := r.source.Page(hash)
	if err != nil {
		return nil, err
	}
	r.recorded[hash], r.encoded, r.byteCount = page, append(r.encoded, page.data), r.byteCount+len(page.data)
	return page, nil
}

// Pages returns the encoding of each recorded page once, in the order of first use: the input of [NewPageSet].
func (r *Recorder) Pages() [][]byte { return r.encoded }

// ByteCount returns the total length of [Recorder.Pages].
func (r *Recorder) ByteCount() int { return r.byteCount }
