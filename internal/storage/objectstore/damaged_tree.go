package objectstore

import (
	"errors"
	"fmt"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// listSpans returns the largest spans that cover an object.
func listSpans(size int64) iter.Seq[content.Span] {
	return func(yield func(content.Span) bool) {
		for offset := int64(0); offset < size && yield(content.AlignSpan(size, offset, size-offset)); {
			offset += content.MaxSpanSize
		}
	}
}

// HasIntactTree reports whether the stored tree proves every group.
func (c *DamagedCopy) HasIntactTree() bool {
	for span := range listSpans(c.reader.object.Size) {
		if _, err := c.ReadProof(span); err != nil {
			return false
		}
	}
	return true
}

// RecoverTree replaces a lost or damaged tree, which damaged bytes cannot rebuild. fetchProofs yields
// unverified candidates for each span that the stored tree does not prove. c does not use the new tree.
func (c *DamagedCopy) RecoverTree(fetchProofs func(content.Span) iter.Seq[[]byte]) error {
	s, d, object := c.reader.store, c.reader.file.disk, c.reader.object
	temporaryPath := newTemporaryPath()
	defer func() { _ = d.Remove(temporaryPath) }() // Absent after the rename.
	writes := d.NewWriter()
	defer writes.Close()
	err := fillFile(writes, writes.Create, temporaryPath, func(tree backend.File) error {
		for span := range listSpans(object.Size) {
			proof, err := c.findProof(span, fetchProofs(span))
			if err == nil {
				err = content.WriteProof(tree, object.Size, span, proof)
			}
			if err != nil {
				return fmt.Errorf("recover tree of %s at offset=%d: %w", object.ID, span.Offset, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := writes.Sync(nil); err != nil {
		return err
	}
	s.prefixLocks[object.ID[0]].Lock()
	defer s.prefixLocks[object.ID[0]].Unlock()
	if hasFile, _ := s.hasAnyFile(object.ID); !hasFile { // An unreadable name gets no tree either.
		return fmt.Errorf("recover tree of %s: %w", object.ID, ErrNotFound)
	}
	return d.replace(object.ID, temporaryPath, formatPath(treesName, object.ID), content.TreeSize(object.Size))
}

func (c *DamagedCopy) findProof(span content.Span, candidates iter.Seq[[]byte]) ([]byte, error) {
	if proof, err := c.ReadProof(span); err == nil {
		return proof, nil
	}
	for proof := range candidates {
		if _, err := content.NewSpanVerifier(c.reader.object.ID, c.reader.object.Size, span, proof); err == nil {
			return proof, nil
		}
	}
	return nil, errors.New("no holder sent a valid proof")
}
