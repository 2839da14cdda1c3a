package content

import "fmt"

// NarrowProof returns the proof of inner, given the proof of a span outer that contains it. It does
// not verify the nodes. The result does not alias proof.
func NarrowProof(size int64, outer Span, proof []byte, inner Span) ([]byte, error) {
	for _, span := range []Span{outer, inner} {
		if err := span.Validate(size); err != nil {
			return nil, fmt.Errorf("narrow span proof: %w", err)
		}
	}
	if inner.Offset < outer.Offset || inner.End() > outer.End() || len(proof) != ProofSize(size, outer) {
		return nil, fmt.Errorf("narrow span proof: outer=%+v inner=%+v proofLength=%d: %w", outer, inner, len(proof), ErrOutOfRange)
	}
	outerRuns := appendRuns(nil, rootSubtree(size), outer)
	innerRuns := appendRuns(nil, rootSubtree(size), inner)
	narrowed := make([]byte, 0, sumRuns(innerRuns))
	// Runs are maximal, so each inner run lies within one outer run.
	for _, run := range innerRuns {
		for outerRuns[0].end < run.end {
			proof = proof[outerRuns[0].end-outerRuns[0].start:]
			outerRuns = outerRuns[1:]
		}
		narrowed = append(narrowed, proof[run.start-outerRuns[0].start:run.end-outerRuns[0].start]...)
	}
	return narrowed, nil
}
