package content

import "fmt"

// SpanVerifier checks the groups of one span. It is immutable, so it may be shared and cached;
// it holds 32 bytes for each group.
type SpanVerifier struct {
	id      ID
	size    int64
	span    Span
	digests []digest // One for each group of span, authenticated against id.
	inline  [4]digest
}

// NewSpanVerifier checks proof against id. The error wraps [ErrOutOfRange] for an invalid span
// and [ErrMismatch] for any fault of the proof. The result does not alias proof.
func NewSpanVerifier(id ID, size int64, span Span, proof []byte) (*SpanVerifier, error) {
	if err := span.Validate(size); err != nil {
		return nil, fmt.Errorf("verify span proof: id=%s: %w", id, err)
	}
	if size == 0 {
		// A caller has no group to pass to Verify, so the ID is checked here.
		if err := VerifyBytes(id, nil); err != nil {
			return nil, err
		}
	}
	verifier := &SpanVerifier{id: id, size: size, span: span}
	verifier.digests = verifier.inline[:0]
	if groupCount := GroupCount(span.Length); groupCount > int64(len(verifier.inline)) {
		verifier.digests = make([]digest, 0, groupCount)
	}
	if remainder, isValid := verifier.checkNodes(rootSubtree(size), id, proof); !isValid || len(remainder) != 0 {
		return nil, fmt.Errorf("verify span proof: id=%s size=%d offset=%d length=%d proofLength=%d: %w",
			id, size, span.Offset, span.Length, len(proof), ErrMismatch)
	}
	return verifier, nil
}

// checkNodes consumes the parent nodes of node from proof and collects its groups' digests.
func (v *SpanVerifier) checkNodes(node subtree, expected digest, proof []byte) (remainder []byte, isValid bool) {
	if !v.span.overlaps(node) {
		return proof, true
	}
	if node.length <= GroupSize {
		v.digests = append(v.digests, expected)
		return proof, true
	}
	if len(proof) < nodeSize {
		return nil, false
	}
	leftDigest, rightDigest := digest(proof), digest(proof[digestSize:])
	if hashParent(leftDigest, rightDigest, node.isRoot()) != expected {
		return nil, false
	}
	left, right := node.split()
	proof, isValid = v.checkNodes(left, leftDigest, proof[nodeSize:])
	if !isValid {
		return nil, false
	}
	return v.checkNodes(right, rightDigest, proof)
}

// Verify checks that groups are the object's bytes from offset, which counts from the start of
// the object. They are whole groups within the span; only the object's last group is shorter
// than [GroupSize]. It does not allocate, and it is fastest on a short last group when groups
// has the capacity for a full one.
func (v *SpanVerifier) Verify(offset int64, groups []byte) error {
	end := offset + int64(len(groups))
	if offset < v.span.Offset || offset > v.span.End() || end > v.span.End() || offset%GroupSize != 0 || (end%GroupSize != 0 && end != v.size) {
		return fmt.Errorf("verify groups: offset=%d length=%d must be whole groups of span offset=%d length=%d: %w",
			offset, len(groups), v.span.Offset, v.span.Length, ErrOutOfRange)
	}
	for ; len(groups) > 0; offset += GroupSize {
		length := min(len(groups), GroupSize)
		if hashSubtree(groups[:length], offset, v.size <= GroupSize) != v.digests[(offset-v.span.Offset)/GroupSize] {
			return fmt.Errorf("verify group: id=%s offset=%d: %w", v.id, offset, ErrMismatch)
		}
		groups = groups[length:]
	}
	return nil
}
