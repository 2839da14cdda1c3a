package changeset

import (
	"slices"
	"sort"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on a [Precondition].
const (
	MaxPreconditionRangeCount = 1024
	// maxFenceRangeBytes bounds the encoding of the ranges from format 4, so that they fit a row.
	maxFenceRangeBytes = manifest.MaxRowValueBytes - 8
	MaxExclusionCount  = 256
	// MaxExclusionBytes bounds one pattern, which starts with its directory.
	MaxExclusionBytes = manifest.MaxPathBytes + 1024
	// maxAlternativeCount bounds the product of the alternatives in the braces of one pattern, each of which is tried.
	maxAlternativeCount = 256
)

// Precondition makes a publication depend on paths that it does not change: none that it covers may have
// a version that was added or ended after Epoch. Once it is false, it stays false. It needs format 3.
type Precondition struct {
	Epoch uint64 `cbor:"1,keyasint,omitempty"`
	// Ranges are disjoint and in ascending order.
	Ranges []manifest.PathRange `cbor:"2,keyasint"`
	// Exclusions are glob patterns. A path that matches one is not covered, unless it is in Filter. They need format 4.
	Exclusions []string    `cbor:"3,keyasint,omitempty"`
	Filter     *PathFilter `cbor:"4,keyasint,omitempty"`
}

// IsValidExclusion reports whether pattern may be one of the Exclusions of a [Precondition].
func IsValidExclusion(pattern string) bool {
	alternativeCount := 1
	for _, group := range strings.Split(pattern, "{")[1:] {
		alternativeCount = min(alternativeCount*max(2, 1+strings.Count(group, ",")), maxAlternativeCount+1)
	}
	return len(pattern) <= MaxExclusionBytes && alternativeCount <= maxAlternativeCount && doublestar.ValidatePattern(pattern)
}

// MatchesExclusion reports whether path matches one of exclusions, which are valid.
func MatchesExclusion(exclusions []string, path string) bool {
	return slices.ContainsFunc(exclusions, func(pattern string) bool { return doublestar.MatchUnvalidated(pattern, path) })
}

// validateFence checks the rules of format 4. allowed holds the paths of the publisher.
func (p *Precondition) validateFence(allowed []manifest.PathRange) error {
	if byteCount := len(signing.Encode(p.Ranges)); byteCount > maxFenceRangeBytes || len(p.Exclusions) > MaxExclusionCount {
		return newRejection(CodeInvalid, "", "the precondition's rangeBytes=%d and exclusionCount=%d must be at most %d and %d",
			byteCount, len(p.Exclusions), maxFenceRangeBytes, MaxExclusionCount)
	}
	if p.Filter != nil && (len(p.Filter.Bits) == 0 || len(p.Filter.Bits) > MaxPathFilterBytes) {
		return newRejection(CodeInvalid, "", "the precondition's filterBytes=%d must be between 1 and %d", len(p.Filter.Bits), MaxPathFilterBytes)
	}
	for _, pattern := range p.Exclusions {
		if !IsValidExclusion(pattern) {
			return newRejection(CodeInvalid, "", "exclusion=%.200q must be a glob of at most %d bytes and %d alternatives", pattern, MaxExclusionBytes, maxAlternativeCount)
		}
	}
	for _, paths := range p.Ranges {
		if !slices.Equal(paths.Intersect(allowed), []manifest.PathRange{paths}) {
			return newRejection(CodeUnauthorized, paths.Start, "a range of the precondition leaves the publisher's prefixes")
		}
	}
	return nil
}

func (p *Precondition) validateRanges() error {
	if count := len(p.Ranges); count == 0 || count > MaxPreconditionRangeCount {
		return newRejection(CodeInvalid, "", "the precondition's rangeCount=%d must be between 1 and %d", count, MaxPreconditionRangeCount)
	}
	for index, paths := range p.Ranges {
		if paths.IsBefore(paths.Start) || (index > 0 && !p.Ranges[index-1].IsBefore(paths.Start)) {
			return newRejection(CodeInvalid, "", "range %d of the precondition is empty, or does not follow the previous one", index)
		}
	}
	return nil
}

// CoversPath reports whether the publication depends on path.
func (p *Precondition) CoversPath(path string) bool {
	index := sort.Search(len(p.Ranges), func(index int) bool { return !p.Ranges[index].IsBefore(path) })
	return index < len(p.Ranges) && p.Ranges[index].Start <= path && !p.isExcluded(path)
}

func (p *Precondition) isExcluded(path string) bool {
	return MatchesExclusion(p.Exclusions, path) && (p.Filter == nil || !p.Filter.containsPath(path))
}

// checkPrecondition accepts a nil precondition. signer is a publisher.
func (s State) checkPrecondition(signer signing.PublicKey, precondition *Precondition) error {
	if precondition == nil {
		return nil
	}
	if !s.Members.HasFormat(3) {
		return newRejection(CodeInvalid, "", "a precondition needs format=3; run `mirrormesh admin upgrade` first")
	}
	if err := precondition.validateRanges(); err != nil {
		return err
	}
	if s.Members.HasFormat(4) {
		publisher, _, _ := s.Members.FindPublisher(signer)
		if err := precondition.validateFence(publisher.ListRanges()); err != nil {
			return err
		}
	}
	for _, paths := range precondition.Ranges {
		path, err := s.Tree.FindChangedPath(paths, precondition.Epoch, precondition.isExcluded)
		if err != nil {
			return err
		}
		if path != "" {
			return newRejection(CodePrecondition, path, "another publisher changed it after epoch=%d", precondition.Epoch)
		}
	}
	return nil
}

// preconditionSet keeps a publication out of an epoch in which another changes a path of its precondition.
type preconditionSet struct {
	preconditions []*Precondition
	operations    [][]Operation
}

// checkPublication defers publication if it conflicts with an added one. The relation is symmetric,
// so a set is valid in any order.
func (s *preconditionSet) checkPublication(publication Publication) error {
	for _, precondition := range s.preconditions {
		if err := precondition.checkOperations(publication.Operations); err != nil {
			return err
		}
	}
	if publication.Precondition != nil {
		for _, operations := range s.operations {
			if err := publication.Precondition.checkOperations(operations); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *preconditionSet) addPublication(publication Publication) {
	s.operations = append(s.operations, publication.Operations)
	if publication.Precondition != nil {
		s.preconditions = append(s.preconditions, publication.Precondition)
	}
}

func (p *Precondition) checkOperations(operations []Operation) error {
	for index := range operations {
		if operation := &operations[index]; (operation.Kind == Add || operation.Prior.IsLive()) && p.CoversPath(operation.Path) {
			return newRejection(CodeDeferred, operation.Path, "one publication changes it, and the precondition of another names it")
		}
	}
	return nil
}
