package publish

import (
	"math/rand/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// minFilterBytes is the room for a filter beside the largest batch of operations.
const minFilterBytes = 64 << 10

// pathScope collects the paths that a command leaves as they are, and depends on: the source paths without
// an operation, and the paths of its directory that must stay absent.
type pathScope struct {
	// paths is the least range that holds them, or nil if there are none.
	paths *manifest.PathRange
	// filter holds the filteredCount source paths that match exclusions, among at most maxPathCount.
	exclusions                  []string
	filter                      *changeset.PathFilter
	filteredCount, maxPathCount int
}

func newPathScope(options model.PublishOptions, maxPathCount int) pathScope {
	if options.Directory == "" {
		return pathScope{exclusions: []string{"**"}, maxPathCount: maxPathCount}
	}
	return pathScope{paths: new(manifest.NewDirectoryRange(getDirectory(options))), exclusions: options.ExcludedPatterns, maxPathCount: maxPathCount}
}

func (s *pathScope) addPath(path string) {
	if s.paths == nil {
		s.paths = new(manifest.NewPathRange(path, path))
	}
	if s.paths.Start = min(s.paths.Start, path); s.paths.IsBefore(path) {
		*s.paths = manifest.NewPathRange(s.paths.Start, path)
	}
	if !changeset.MatchesExclusion(s.exclusions, path) {
		return
	}
	if s.filter == nil {
		s.filter = changeset.NewPathFilter(s.maxPathCount, rand.Uint64())
	}
	s.filter.AddPath(path)
	s.filteredCount++
}

// buildPrecondition returns the precondition that s has not changed after epoch, or nil if s is empty.
// Its filter has at most maxFilterBytes.
func (s *pathScope) buildPrecondition(publisher membership.Publisher, epoch uint64, maxFilterBytes int) *changeset.Precondition {
	if s.paths == nil {
		return nil
	}
	precondition := &changeset.Precondition{Epoch: epoch, Ranges: s.paths.Intersect(publisher.ListRanges())}
	if *s.paths != manifest.NewPathRange(s.paths.Start, s.paths.Start) {
		precondition.Exclusions = s.exclusions
		if s.filter != nil {
			precondition.Filter = s.filter.Shrink(s.filteredCount, maxFilterBytes)
		}
	}
	return precondition
}
