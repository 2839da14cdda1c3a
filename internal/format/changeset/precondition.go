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
	// CountsRetirements makes the retirement of a version that had already ended a change too. It needs format 4.
	CountsRetirements bool `cbor:"5,keyasint,omitempty"`
}

// IsViolatedBy reports whether entry, a version of a covered path, has changed after Epoch.
func (p *Precondition) IsViolatedBy(entry manifest.Entry) bool {
	return max(entry.AddedEpoch, entry.EndedEpoch()) > p.Epoch || (p.CountsRetirements && entry.RetiredEpoch > p.Epoch)
}

// IsValidExclusion reports whether pattern may be one of the Exclusions of a [Precondition].
func IsValidExclusion(pattern string) bool {
	return len(pattern) <= MaxExclusionBytes && countAlternatives(pattern) <= maxAlternativeCount && doublestar.ValidatePattern(pattern)
}

// MatchesExclusion reports whether path matches one of exclusions, which are valid.
func MatchesExclusion(exclusions []string, path string) bool {
	return slices.ContainsFunc(exclusions, func(pattern string) bool { return doublestar.MatchUnvalidated(pattern, path) })
}

// FindExcludedDirectory returns the highest directory above path all of whose paths match one of exclusions, which are valid.
// It recognizes the patterns that end in "/**" or "/**/*", and returns "" if they name no such directory.
func FindExcludedDirectory(exclusions []string, path string) (highest string) {
	for _, pattern := range exclusions {
		stem, isRecursive := strings.CutSuffix(strings.TrimSuffix(pattern, "/*"), "/**")
		if !isRecursive || !doublestar.ValidatePattern(stem) {
			continue
		}
		for directory := range listAncestors(path) {
			if (highest == "" || len(directory) < len(highest)) && doublestar.MatchUnvalidated(stem, directory) {
				highest = directory
			}
		}
	}
	return highest
}

// CanFenceRanges reports whether ranges are within the limits of a [Precondition].
func CanFenceRanges(ranges []manifest.PathRange) bool {
	return len(ranges) > 0 && len(ranges) <= MaxPreconditionRangeCount && len(signing.Encode(ranges)) <= maxFenceRangeBytes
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
func (p *Precondition) CoversPath(path string) bool { return coversPath(p, path, nil) }

// coversPath is true too if budget does not suffice to tell.
func coversPath(p *Precondition, path string, budget *workBudget) bool {
	index := sort.Search(len(p.Ranges), func(index int) bool { return !p.Ranges[index].IsBefore(path) })
	return index < len(p.Ranges) && p.Ranges[index].Start <= path && !p.isExcluded(path, budget)
}

// isExcluded is false too if budget does not suffice to tell.
func (p *Precondition) isExcluded(path string, budget *workBudget) bool {
	if len(p.Exclusions) == 0 || !budget.spendSteps(lookupStepCount) {
		return false
	}
	for _, pattern := range p.Exclusions {
		if !budget.spendSteps(countMatchSteps(pattern, path)) {
			return false
		}
		if doublestar.MatchUnvalidated(pattern, path) {
			return p.Filter == nil || !p.Filter.containsPath(path)
		}
	}
	return false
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
	} else if precondition.CountsRetirements {
		return newRejection(CodeInvalid, "", "a precondition that counts retirements needs format=4; run `mirrormesh admin upgrade` first")
	}
	for _, paths := range precondition.Ranges {
		path, err := s.Tree.FindChangedPath(paths, precondition.Epoch, func(entry manifest.Entry) bool {
			return precondition.IsViolatedBy(entry) && !precondition.isExcluded(entry.Path, s.budget)
		})
		if err != nil {
			return err
		}
		if s.budget.isExceeded {
			return newRejection(CodeInvalid, path, "comparing the exclusions with the paths that changed after epoch=%d takes more than stepCount=%d; run the command again",
				precondition.Epoch, maxSetStepCount)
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
func (s *preconditionSet) checkPublication(publication Publication, budget *workBudget) error {
	for _, precondition := range s.preconditions {
		if err := precondition.checkOperations(publication.Operations, budget); err != nil {
			return err
		}
	}
	if publication.Precondition != nil {
		for _, operations := range s.operations {
			if err := publication.Precondition.checkOperations(operations, budget); err != nil {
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

func (p *Precondition) checkOperations(operations []Operation, budget *workBudget) error {
	for index := range operations {
		if operation := &operations[index]; (operation.Kind == Add || operation.Prior.IsLive()) && coversPath(p, operation.Path, budget) {
			return newRejection(CodeDeferred, operation.Path, "one publication changes it, and the precondition of another names it")
		}
	}
	return nil
}
