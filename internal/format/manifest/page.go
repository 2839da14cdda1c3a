package manifest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxPageBytes bounds the encoding of a page, whatever keys a publisher chooses.
	MaxPageBytes = 32 << 10
	// MaxLevel bounds the height of a tree. A full page has at least 5 records, so no tree reaches it.
	MaxLevel = 24

	pageDomain     = "manifest-page/1"
	maxRecordCount = 64
)

// pageKind is the first byte of a page. All pages of a tree have the same.
type pageKind byte

const (
	manifestPage pageKind = 1
	tablePage    pageKind = 2
)

// ErrInvalidPage is wrapped by every error for a page that is malformed or contradicts its parent.
var ErrInvalidPage = errors.New("invalid manifest page")

// Page is a validated node of the tree. It is immutable and safe for concurrent use.
type Page struct {
	data    []byte
	hash    signing.Hash
	summary Summary
	// prefix is the longest common prefix of the page's paths; records store the remainder.
	prefix string
	// offsets holds the start of each record in data, then len(data).
	offsets []uint16
	level   int
	kind    pageKind
}

// ParsePage validates data and computes its hash. The page keeps data, which the caller must not modify.
func ParsePage(data []byte) (*Page, error) {
	page, err := parsePage(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidPage, err)
	}
	page.hash = signing.HashBytes(pageDomain, data)
	return page, nil
}

// ParseStoredPage is [ParsePage] for a copy of a page that has been validated or built before, and had hash then.
// It validates nothing but that hash. The caller must not take hash from an untrusted source.
func ParseStoredPage(data []byte, hash signing.Hash) (*Page, error) {
	if actual := signing.HashBytes(pageDomain, data); actual != hash {
		return nil, fmt.Errorf("%w: hash=%s, expected %s", ErrInvalidPage, actual, hash)
	}
	fields, count := decoder{data: data[3:]}, int(data[2])
	page := &Page{data: data, hash: hash, kind: pageKind(data[0]), level: int(data[1]), prefix: string(fields.readString()), offsets: make([]uint16, count+1)}
	for index := range count {
		page.offsets[index] = uint16(len(data) - len(fields.data))
		fields.readString()
		page.summary.merge(page.readSummary(fields.readNumber(), &fields))
	}
	page.offsets[count] = uint16(len(data))
	return page, nil
}

func parsePage(data []byte) (*Page, error) {
	if len(data) < 3 || len(data) > MaxPageBytes {
		return nil, fmt.Errorf("length=%d must be between 3 and %d bytes", len(data), MaxPageBytes)
	}
	kind, level, count := pageKind(data[0]), int(data[1]), int(data[2])
	if (kind != manifestPage && kind != tablePage) || level > MaxLevel || count == 0 || count > maxRecordCount {
		return nil, fmt.Errorf("kind=%d level=%d recordCount=%d, expected kind 1 or 2, a level of at most %d and 1 to %d records",
			kind, level, count, MaxLevel, maxRecordCount)
	}
	fields := decoder{data: data[3:]}
	page := &Page{data: data, kind: kind, level: level, prefix: string(fields.readString()), offsets: make([]uint16, count+1)}
	var first, previous Key
	for index := range count {
		page.offsets[index] = uint16(len(data) - len(fields.data))
		key := Key{page.prefix + string(fields.readString()), fields.readNumber()}
		summary, err := validateValue(&fields, kind, level, key)
		switch {
		case fields.failed:
			return nil, fmt.Errorf("record %d is truncated or has an overlong integer", index)
		case err != nil:
			return nil, fmt.Errorf("record %d: %w", index, err)
		case key.Compare(previous) <= 0:
			return nil, fmt.Errorf("record %d is not in ascending key order", index)
		case index == 0:
			first = key
		}
		page.summary.merge(summary)
		previous = key
	}
	if len(fields.data) > 0 {
		return nil, fmt.Errorf("%d bytes follow the last record", len(fields.data))
	}
	if expected := measureCommonPrefix(first.Path, previous.Path); len(page.prefix) != expected {
		return nil, fmt.Errorf("prefix length=%d, expected %d", len(page.prefix), expected)
	}
	page.offsets[count] = uint16(len(data))
	return page, nil
}

func validateValue(fields *decoder, kind pageKind, level int, key Key) (Summary, error) {
	if level == 0 && kind == tablePage {
		row := readRowValue(fields, key.Path)
		return summarizeRow(row), cmp.Or(validateRowKey(key), row.validateValue())
	}
	if level == 0 {
		entry := fields.readEntryValue(key)
		return summarizeEntry(entry), entry.Validate()
	}
	_, summary := fields.readReferenceValue()
	if kind == tablePage {
		return summary, validateRowKey(key)
	}
	return summary, ValidatePath(key.Path)
}

// buildPage encodes records, which are valid and in ascending order.
func buildPage(kind pageKind, level int, records []record) *Page {
	first := records[0].key.Path
	page := &Page{kind: kind, level: level, offsets: make([]uint16, 0, len(records)+1)}
	page.prefix = strings.Clone(first[:measureCommonPrefix(first, records[len(records)-1].key.Path)])
	capacity := len(page.prefix) + 5
	for _, record := range records {
		capacity += len(record.key.Path) - len(page.prefix) + len(record.value) + 6
	}
	data := appendString(append(make([]byte, 0, capacity), byte(kind), byte(level), byte(len(records))), page.prefix)
	for _, record := range records {
		page.offsets = append(page.offsets, uint16(len(data)))
		data = binary.AppendUvarint(appendString(data, record.key.Path[len(page.prefix):]), record.key.AddedEpoch)
		data = append(data, record.value...)
		page.summary.merge(record.summary)
	}
	page.data, page.offsets, page.hash = data, append(page.offsets, uint16(len(data))), signing.HashBytes(pageDomain, data)
	return page
}

func measureCommonPrefix(left, right string) int {
	length := 0
	for length < len(left) && length < len(right) && left[length] == right[length] {
		length++
	}
	return length
}

// Hash returns the page's address.
func (p *Page) Hash() signing.Hash { return p.hash }

// Bytes returns the page's encoding. The caller must not modify it.
func (p *Page) Bytes() []byte { return p.data }

// Level returns the page's height above the leaves.
func (p *Page) Level() int { return p.level }

// Reference returns the record that the parent of p holds.
func (p *Page) Reference() Reference { return Reference{p.hash, p.level, p.key(0), p.summary} }

// Children returns the references of an interior page, and nil for a leaf.
func (p *Page) Children() []Reference {
	if p.level == 0 {
		return nil
	}
	children := make([]Reference, p.count())
	for index := range children {
		children[index] = readChild(p, index)
	}
	return children
}

func readChild(parent *Page, index int) Reference {
	_, _, value := parent.split(index)
	hash, summary := value.readReferenceValue()
	return Reference{hash, parent.level - 1, parent.key(index), summary}
}

func (p *Page) count() int { return len(p.offsets) - 1 }

// split returns the parts of record index: its path after the prefix, its added epoch and its value.
func (p *Page) split(index int) (suffix []byte, addedEpoch uint64, value decoder) {
	value.data = p.data[p.offsets[index]:p.offsets[index+1]]
	suffix = value.readString()
	addedEpoch = value.readNumber()
	return suffix, addedEpoch, value
}

func (p *Page) key(index int) Key {
	suffix, addedEpoch, _ := p.split(index)
	return Key{p.prefix + string(suffix), addedEpoch}
}

func (p *Page) entry(index int) Entry {
	_, _, value := p.split(index)
	return value.readEntryValue(p.key(index))
}

func (p *Page) summarize(index int) Summary {
	_, addedEpoch, value := p.split(index)
	return p.readSummary(addedEpoch, &value)
}

// readSummary consumes the value of a record.
func (p *Page) readSummary(addedEpoch uint64, value *decoder) Summary {
	if p.level == 0 && p.kind == tablePage {
		return summarizeRow(readRowValue(value, ""))
	}
	if p.level == 0 {
		return summarizeEntry(value.readEntryValue(Key{AddedEpoch: addedEpoch}))
	}
	_, summary := value.readReferenceValue()
	return summary
}

func (p *Page) record(index int) record {
	_, _, value := p.split(index)
	return record{p.key(index), value.data, p.summarize(index)}
}

// compare orders the key of record index against key, without allocating.
func (p *Page) compare(index int, key Key) int {
	shared := min(len(p.prefix), len(key.Path))
	if order := cmp.Compare(p.prefix, key.Path[:shared]); order != 0 {
		return order
	}
	suffix, addedEpoch, _ := p.split(index)
	switch remainder := key.Path[shared:]; {
	case string(suffix) < remainder:
		return -1
	case string(suffix) > remainder:
		return 1
	}
	return cmp.Compare(addedEpoch, key.AddedEpoch)
}

// findFloor returns the index of the last record whose key is at most key, or -1.
func (p *Page) findFloor(key Key) int {
	return sort.Search(p.count(), func(index int) bool { return p.compare(index, key) > 0 }) - 1
}

// compareRecords orders record leftIndex of left against record rightIndex of right.
func compareRecords(left *Page, leftIndex int, right *Page, rightIndex int) int {
	var leftBuffer, rightBuffer [256]byte // Typical paths stay on the stack.
	leftSuffix, leftEpoch, _ := left.split(leftIndex)
	rightSuffix, rightEpoch, _ := right.split(rightIndex)
	leftPath := append(append(leftBuffer[:0], left.prefix...), leftSuffix...)
	rightPath := append(append(rightBuffer[:0], right.prefix...), rightSuffix...)
	return cmp.Or(bytes.Compare(leftPath, rightPath), cmp.Compare(leftEpoch, rightEpoch))
}
