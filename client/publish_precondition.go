package client

import (
	"math/rand/v2"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// minFilterBytes is the room for a filter beside the largest batch of operations.
const minFilterBytes = 64 << 10

// pathScope holds the paths that a command leaves as they are, and depends on.
type pathScope struct {
	// unchanged are the source paths without an operation.
	unchanged []string
	// directory, if not nil, holds further paths that must stay absent, except those that match exclusions.
	directory  *manifest.PathRange
	exclusions []string
}

// buildPrecondition returns the precondition that s has not changed after epoch, or nil if s is empty.
// Its filter has at most maxFilterBytes.
func (s pathScope) buildPrecondition(publisher membership.Publisher, epoch uint64, maxFilterBytes int) *changeset.Precondition {
	if s.directory == nil && len(s.unchanged) == 0 {
		return nil
	}
	precondition := &changeset.Precondition{Epoch: epoch, Ranges: s.computeRange().Intersect(publisher.ListRanges()), Exclusions: s.exclusions}
	if s.directory == nil && len(s.unchanged) > 1 {
		precondition.Exclusions = []string{"**"}
	}
	if excluded := slices.DeleteFunc(slices.Clone(s.unchanged), precondition.CoversPath); len(excluded) > 0 {
		precondition.Filter = changeset.NewPathFilter(excluded, rand.Uint64(), maxFilterBytes)
	}
	return precondition
}

// computeRange returns the least range that holds s, which is not empty.
func (s pathScope) computeRange() (paths manifest.PathRange) {
	if s.directory != nil {
		paths = *s.directory
	} else {
		paths = manifest.NewPathRange(s.unchanged[0], s.unchanged[0])
	}
	for _, path := range s.unchanged {
		if paths.Start = min(paths.Start, path); paths.IsBefore(path) {
			paths = manifest.NewPathRange(paths.Start, path)
		}
	}
	return paths
}

// buildPrecondition returns the precondition of the publication that completes the plan with operations of operationBytes.
func (p *publication) buildPrecondition(operationBytes int) *changeset.Precondition {
	var scope pathScope
	for index := range p.files {
		if file := &p.files[index]; !file.isPending {
			scope.unchanged = append(scope.unchanged, file.Path)
		}
	}
	if p.options.Directory != "" {
		directory, _ := parseDirectory(p.options.Directory) // Publish has checked it.
		scope.directory, scope.exclusions = new(manifest.NewDirectoryRange(directory)), p.options.ExcludedPatterns
	}
	publisher, _, _ := p.members.FindPublisher(p.key.Public())
	return scope.buildPrecondition(publisher, p.planEpoch, max(minFilterBytes, maxChangeOperationBytes-operationBytes))
}
