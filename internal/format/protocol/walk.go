package protocol

import (
	"errors"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

var errAnswerFull = errors.New("answer is full")

// Trace records the pages that a walk read.
type Trace struct {
	// Pages holds every page that was read.
	Pages manifest.PageSet
	// NewPages holds the encoding of each page that Query.KnownPages does not list.
	NewPages [][]byte
	// Entries holds the result for each of Query.Paths that the walk reached. A path without an
	// entry has the zero value.
	Entries []manifest.Entry
	// Rows holds the rows of Query.Rows that the walk reached.
	Rows []manifest.Row
	// IsPartial is set if the walk stopped at its limit of bytes.
	IsPartial bool
	// Interruption says where a partial scan stopped, and ScannedCount how many entries a scan reached.
	Interruption *manifest.InterruptedScanError
	ScannedCount int

	source                 manifest.PageSource
	knownPages             map[signing.Hash]bool
	newByteCount, maxBytes int
}

// Page implements [manifest.PageSource].
func (t *Trace) Page(hash signing.Hash) (*manifest.Page, error) {
	if page, ok := t.Pages[hash]; ok {
		return page, nil
	}
	isNew := !t.knownPages[hash]
	if isNew && t.newByteCount >= t.maxBytes {
		return nil, errAnswerFull
	}
	page, err := t.source.Page(hash)
	if err != nil {
		return nil, err
	}
	t.Pages[hash] = page
	if isNew {
		t.NewPages = append(t.NewPages, page.Bytes())
		t.newByteCount += len(page.Bytes())
	}
	return page, nil
}

// Locate returns q with its digest replaced by the lookup of location. With a nil location the
// result has no walk.
func (q Query) Locate(location *Location) Query {
	if q.Digest != nil && location != nil {
		q.Paths, q.AsOf = []string{location.Path}, location.AsOf
	}
	return q
}

// Walk runs the walk of q over tree. The server runs it to select the pages of an answer, and the
// client to check that none is missing. With an error, the trace holds the pages read until then.
func (q Query) Walk(tree manifest.Tree) (*Trace, error) {
	trace := &Trace{Pages: manifest.PageSet{}, source: tree.Source, knownPages: make(map[signing.Hash]bool, len(q.KnownPages))}
	if trace.maxBytes = AnswerPageBytes; q.Scan != nil && q.Scan.IsShort {
		trace.maxBytes = ShortAnswerPageBytes
	}
	for _, hash := range q.KnownPages {
		trace.knownPages[hash] = true
	}
	tree.Source = trace
	var err error
	switch {
	case q.Scan != nil:
		err = q.RunScan(tree, func(manifest.Entry) bool { trace.ScannedCount++; return true })
	case q.Rows != nil:
		err = manifest.Table(tree).Scan(string(q.Rows.Prefix), string(q.Rows.After), func(row manifest.Row) bool {
			trace.Rows = append(trace.Rows, row)
			return len(trace.Rows) < q.Rows.Limit
		})
	default:
		trace.Entries, err = q.runLookups(tree)
	}
	if errors.Is(err, errAnswerFull) {
		trace.Interruption, _ = errors.AsType[*manifest.InterruptedScanError](err)
		trace.IsPartial, err = true, nil
	}
	return trace, err
}

func (q Query) selectEpoch() uint64 {
	if q.AsOf == 0 {
		return manifest.NewestEpoch
	}
	return q.AsOf
}

func (q Query) runLookups(tree manifest.Tree) ([]manifest.Entry, error) {
	entries := make([]manifest.Entry, 0, len(q.Paths))
	for _, path := range q.Paths {
		entry, _, err := tree.Lookup(path, q.selectEpoch())
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// RunScan runs q.Scan until visit returns false.
func (q Query) RunScan(tree manifest.Tree, visit func(manifest.Entry) bool) error {
	selection := manifest.Selection{
		Prefix: q.Scan.Prefix, After: manifest.Key{Path: q.Scan.AfterPath, AddedEpoch: q.Scan.AfterAddedEpoch},
		Epoch: q.selectEpoch(), ChangedOnly: q.Scan.ChangedOnly, Ranges: q.Scan.Ranges, IsShallow: q.Scan.IsShallow,
	}
	if q.Scan.ChangedOnly {
		selection.Epoch = q.AsOf
	}
	return tree.ScanSelection(selection, visit)
}
