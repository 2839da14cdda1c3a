package changeset

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// footprint records what some operations touch, in order to find conflicts with further ones.
type footprint struct {
	// versions holds the key of each prior version, whose epoch is 0 for a new path.
	versions map[manifest.Key]bool
	// files holds the added paths, and directories their ancestors.
	files, directories map[string]bool
	// byID and bySHA256 hold the added objects.
	byID, bySHA256 map[signing.Hash]*content.Object
}

func newFootprint(capacity int) *footprint {
	return &footprint{
		make(map[manifest.Key]bool, capacity), make(map[string]bool, capacity), map[string]bool{},
		make(map[signing.Hash]*content.Object, capacity), make(map[signing.Hash]*content.Object, capacity),
	}
}

// PriorKey returns the key of the version that o is judged against. Its epoch is 0 for a new path.
func (o Operation) PriorKey() manifest.Key {
	return manifest.Key{Path: o.Path, AddedEpoch: o.Prior.AddedEpoch}
}

// findConflict returns why operation cannot share an epoch with those in f, or nil.
func (f *footprint) findConflict(operation *Operation) *Rejection {
	path := operation.Path
	if f.versions[operation.PriorKey()] {
		return newRejection(CodeInvalid, path, "another operation has the same path")
	}
	if !operation.Kind.addsEntry() {
		return nil
	}
	if f.directories[path] {
		return newRejection(CodePathConflict, path, "another operation adds a file under it")
	}
	for directory := range listAncestors(path) {
		if f.directories[directory] {
			break
		}
		if f.files[directory] {
			return newRejection(CodePathConflict, path, "another operation adds the file %q", directory)
		}
	}
	for _, known := range [...]*content.Object{f.byID[operation.Object.ID], f.bySHA256[operation.Object.SHA256]} {
		if known != nil && *known != operation.Object {
			return newRejection(CodeDescription, path, "%s in another operation", describeMismatch(operation.Object, *known))
		}
	}
	return nil
}

func (f *footprint) add(operation *Operation) {
	f.versions[operation.PriorKey()] = true
	if !operation.Kind.addsEntry() {
		return
	}
	f.files[operation.Path] = true
	for directory := range listAncestors(operation.Path) {
		if f.directories[directory] {
			break
		}
		f.directories[directory] = true
	}
	f.byID[operation.Object.ID], f.bySHA256[operation.Object.SHA256] = &operation.Object, &operation.Object
}

// mergePublication is merge, and also reserves the keys that publication removes from its stage.
func (f *footprint) mergePublication(publication Publication) error {
	var removed []manifest.Key
	if publication.Stage != nil {
		removed = publication.Stage.Removed
	}
	for _, key := range removed {
		if f.versions[key] {
			return newRejection(CodeDeferred, key.Path, "another operation has the same path")
		}
	}
	if err := f.merge(publication.Operations); err != nil {
		return err
	}
	for _, key := range removed {
		f.versions[key] = true
	}
	return nil
}

// merge adds the operations of one publication, or none of them. A conflict among them rejects the
// publication; a conflict with an earlier one only defers it.
func (f *footprint) merge(operations []Operation) error {
	own := newFootprint(len(operations))
	for index := range operations {
		if conflict := own.findConflict(&operations[index]); conflict != nil {
			return conflict
		}
		own.add(&operations[index])
	}
	if len(f.versions) == 0 {
		*f = *own
		return nil
	}
	for index := range operations {
		if conflict := f.findConflict(&operations[index]); conflict != nil {
			conflict.Code = CodeDeferred
			return conflict
		}
	}
	for index := range operations {
		f.add(&operations[index])
	}
	return nil
}
