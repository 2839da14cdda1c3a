package lookup

import "context"

// TagFinder returns the epoch of the tag name of path, or of the nearest directory above it that has one.
// Both are valid, and "" is the root. Its errors are those of a Catalog.
type TagFinder func(ctx context.Context, path, name string) (epoch uint64, err error)
