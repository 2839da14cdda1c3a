package manifest

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// PathRange holds the paths from Start up to, but without, End, in byte order. An empty End is no limit.
type PathRange struct {
	Start string `cbor:"1,keyasint,omitempty"`
	End   string `cbor:"2,keyasint,omitempty"`
}

// NewPathRange returns the range from first to last, both included.
func NewPathRange(first, last string) PathRange { return PathRange{first, last + "\x00"} }

// NewDirectoryRange returns the range of the paths under directory, which is "" for the root.
func NewDirectoryRange(directory string) PathRange { return NewPrefixRange(FormatPrefix(directory)) }

// NewPrefixRange returns the range of the paths that start with prefix. If that is valid UTF-8, so is the range's end.
func NewPrefixRange(prefix string) PathRange {
	stem := strings.TrimRight(prefix, string(utf8.MaxRune))
	if stem == "" {
		return PathRange{Start: prefix}
	}
	last, size := utf8.DecodeLastRuneInString(stem)
	for last++; !utf8.ValidRune(last); {
		last++
	}
	return PathRange{prefix, stem[:len(stem)-size] + string(last)}
}

// MergeRanges returns the union of ranges as disjoint, ascending ones. It reuses their memory.
func MergeRanges(ranges []PathRange) []PathRange {
	slices.SortFunc(ranges, func(a, b PathRange) int { return strings.Compare(a.Start, b.Start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || merged[last].IsBefore(next.Start) {
			merged = append(merged, next)
		} else if next.End == "" || merged[last].IsBefore(next.End) {
			merged[last].End = next.End
		}
	}
	return merged
}

// IsBefore reports whether every path of r sorts before path.
func (r PathRange) IsBefore(path string) bool { return r.End != "" && r.End <= path }

// Intersect returns the parts of r that are in others, in their order.
func (r PathRange) Intersect(others []PathRange) (parts []PathRange) {
	for _, other := range others {
		part := PathRange{max(r.Start, other.Start), other.End}
		if other.End == "" || r.IsBefore(other.End) {
			part.End = r.End
		}
		if !part.IsBefore(part.Start) {
			parts = append(parts, part)
		}
	}
	return parts
}

// SubtractFrom returns the parts of others, which are disjoint and ascending, that are outside r.
func (r PathRange) SubtractFrom(others []PathRange) (parts []PathRange) {
	if r.Start != "" {
		parts = PathRange{End: r.Start}.Intersect(others)
	}
	if r.End != "" {
		parts = append(parts, PathRange{Start: r.End}.Intersect(others)...)
	}
	return parts
}

// FindChangedPath returns the first of paths with a version that has changed after afterEpoch and that isRelevant accepts, or "".
func (t Tree) FindChangedPath(paths PathRange, afterEpoch uint64, isRelevant func(Entry) bool) (path string, err error) {
	err = t.ScanSelection(Selection{Epoch: afterEpoch, ChangedOnly: true, Ranges: []PathRange{paths}}, func(entry Entry) bool {
		if isRelevant(entry) {
			path = entry.Path
		}
		return path == ""
	})
	return path, err
}
