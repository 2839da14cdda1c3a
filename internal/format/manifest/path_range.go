package manifest

// PathRange holds the paths from Start up to, but without, End, in byte order. An empty End is no limit.
type PathRange struct {
	Start string `cbor:"1,keyasint,omitempty"`
	End   string `cbor:"2,keyasint,omitempty"`
}

// NewPathRange returns the range from first to last, both included.
func NewPathRange(first, last string) PathRange { return PathRange{first, last + "\x00"} }

// NewDirectoryRange returns the range of the paths under directory, which is "" for the root.
func NewDirectoryRange(directory string) PathRange {
	if directory == "" {
		return PathRange{}
	}
	return PathRange{directory + "/", directory + string('/'+1)}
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

// FindChangedPath returns the first of paths that is not excluded and has a version that was added or ended after afterEpoch, or "".
func (t Tree) FindChangedPath(paths PathRange, afterEpoch uint64, isExcluded func(path string) bool) (path string, err error) {
	scan := t.newScanner("", Key{Path: paths.Start}, func(s Summary) bool { return s.LastEpoch > afterEpoch })
	if paths.End != "" {
		scan.end = Key{Path: paths.End}
	}
	err = scan.run(func(entry Entry) bool {
		if max(entry.AddedEpoch, entry.EndedEpoch()) > afterEpoch && !isExcluded(entry.Path) {
			path = entry.Path
		}
		return path == ""
	})
	return path, err
}
