package changeset

import (
	"sort"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// MaxPreconditionRangeCount bounds the ranges of a [Precondition].
const MaxPreconditionRangeCount = 1024

// Precondition makes a publication depend on paths that it does not change: none of them may have
// a version that was added or ended after Epoch. Once it is false, it stays false. It needs format 3.
type Precondition struct {
	Epoch uint64 `cbor:"1,keyasint,omitempty"`
	// Ranges are disjoint and in ascending order.
	Ranges []manifest.PathRange `cbor:"2,keyasint"`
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

func (p *Precondition) containsPath(path string) bool {
	index := sort.Search(len(p.Ranges), func(index int) bool { return !p.Ranges[index].IsBefore(path) })
	return index < len(p.Ranges) && p.Ranges[index].Start <= path
}

// checkPrecondition accepts a nil precondition.
func (s State) checkPrecondition(precondition *Precondition) error {
	if precondition == nil {
		return nil
	}
	if !s.Members.HasFormat(3) {
		return newRejection(CodeInvalid, "", "a precondition needs format=3; run `mirrormesh admin upgrade` first")
	}
	if err := precondition.validateRanges(); err != nil {
		return err
	}
	for _, paths := range precondition.Ranges {
		path, err := s.Tree.FindChangedPath(paths, precondition.Epoch)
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
		if operation := &operations[index]; (operation.Kind == Add || operation.Prior.IsLive()) && p.containsPath(operation.Path) {
			return newRejection(CodeDeferred, operation.Path, "one publication changes it, and the precondition of another names it")
		}
	}
	return nil
}
