package merge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// Choices tells a plan where a lost change may end a version of the archive. No manifest shows that a publication
// has confirmed a version as unchanged, so only the publisher can decide that. Each element is the path of a file
// or a directory, and "" is the root. The longest match applies.
type Choices struct {
	// Overwrite repeats every change that would otherwise be [Undecided].
	Overwrite []string `json:"overwrite"`
	// Keep makes each of them a [Conflict], and each lost addition too unless the match is the root.
	Keep []string `json:"keep"`
}

// Validate refuses a path that both lists have, or that matches no version in any of trees.
func (c Choices) Validate(trees ...manifest.Tree) error {
	for index, path := range slices.Concat(c.Overwrite, c.Keep) {
		if index < len(c.Overwrite) && slices.Contains(c.Keep, path) {
			return fmt.Errorf("path=%q is named both to overwrite and to keep", path)
		}
		var reader treeReader
		isFound := path == ""
		for _, tree := range trees {
			isFound = isFound || len(reader.readHistory(tree, path)) > 0
			reader.recordError(tree.Scan(path+"/", manifest.Key{}, func(manifest.Entry) bool { isFound = true; return false }))
		}
		if reader.err != nil {
			return reader.err
		} else if !isFound {
			return fmt.Errorf("path=%q is no file or directory of the archive or of a lost history", path)
		}
	}
	return nil
}

// forbidsAddition reports whether the longest match of path is kept, and is not the root. A lost file would mix two versions of that directory.
func forbidsAddition(c Choices, path string) bool {
	c.Keep = slices.DeleteFunc(slices.Clone(c.Keep), func(kept string) bool { return kept == "" })
	_, isKept := c.findChoice(path)
	return isKept
}

// findChoice reports which list has the longest match of path. Both results are false without a match.
func (c Choices) findChoice(path string) (isOverwritten, isKept bool) {
	for ; ; path = path[:max(0, strings.LastIndexByte(path, '/'))] {
		isKept = slices.Contains(c.Keep, path)
		isOverwritten = !isKept && slices.Contains(c.Overwrite, path)
		if isOverwritten || isKept || path == "" {
			return isOverwritten, isKept
		}
	}
}
