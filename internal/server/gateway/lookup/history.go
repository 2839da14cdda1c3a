package lookup

import "context"

// Change is a path whose live file differs between two epochs.
type Change struct {
	Path string
	// File is nil if the later epoch has none.
	File *File
}

// Totals counts the files under a directory.
type Totals struct {
	FileCount, ByteCount int64
	// RetiredCount of those files have been retired in a later epoch. RetiredPath is the first of them.
	RetiredCount int64
	RetiredPath  string
}

// AddRetiredFile counts path as retired.
func (t *Totals) AddRetiredFile(path string) {
	if t.RetiredCount++; t.RetiredPath == "" || path < t.RetiredPath {
		t.RetiredPath = path
	}
}

// Tag names a directory in one epoch.
type Tag struct {
	Name  string
	Epoch uint64
}

// History is what the pages and the search need of the manifest beyond a Catalog. Its epochs are results of that Catalog, or earlier.
type History interface {
	// ScanChanges visits the changes after fromEpoch and up to toEpoch in byte order. Its cost grows with their number.
	ScanChanges(ctx context.Context, fromEpoch, toEpoch uint64, visit func(Change)) error
	MeasureDirectory(ctx context.Context, directory string, view View) (Totals, error)
	// ListTags returns the tags of directory in byte order, as of minEpoch or a later one.
	ListTags(ctx context.Context, directory string, minEpoch uint64) ([]Tag, error)
}
