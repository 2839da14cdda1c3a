package content

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
)

const (
	// MaxSpanSize is the largest number of object bytes that one span proof covers.
	MaxSpanSize = 8 << 20
	// MaxProofSize bounds [ProofSize]: a full span's nodes, and two paths to the root.
	MaxProofSize = (MaxSpanSize/GroupSize + 2*MaxPathLength) * nodeSize
	// treeWindowSize is the extent within which separate nodes are fetched by one read.
	treeWindowSize = 4096
)

var treeWindowPool = sync.Pool{New: func() any { return new([treeWindowSize]byte) }}

// Span is a run of whole groups of an object, in bytes. It is empty only for an empty object.
type Span struct{ Offset, Length int64 }

// End returns the offset of the first byte after s.
func (s Span) End() int64 { return s.Offset + s.Length }

// AlignSpan returns the span that starts at the group of offset and covers length bytes from
// offset, cut at the end of the object and at [MaxSpanSize]. A caller with a longer range
// continues at [Span.End]. offset is less than size, or 0.
func AlignSpan(size, offset, length int64) Span {
	start := offset - offset%GroupSize
	end := offset + min(max(length, 1), MaxSpanSize)
	end = min((end+GroupSize-1)/GroupSize*GroupSize, size, start+MaxSpanSize)
	return Span{Offset: start, Length: end - start}
}

// Validate checks that s is a group-aligned span of an object of this size.
func (s Span) Validate(size int64) error {
	if err := validateSize(size); err != nil {
		return err
	}
	if s.Offset < 0 || s.Offset >= max(size, 1) || s != AlignSpan(size, s.Offset, s.Length) {
		return fmt.Errorf("span offset=%d length=%d must be 1 to %d whole groups of %d bytes within size=%d: %w",
			s.Offset, s.Length, MaxSpanSize/GroupSize, GroupSize, size, ErrOutOfRange)
	}
	return nil
}

func (s Span) overlaps(node subtree) bool { return s.Offset < node.end() && node.offset < s.End() }

// treeRun is a range of bytes of the stored tree.
type treeRun struct{ start, end int64 }

// appendRuns appends, in order, the ranges of the stored tree that hold the parent nodes at or
// below node that overlap span.
func appendRuns(runs []treeRun, node subtree, span Span) []treeRun {
	if node.length <= GroupSize || !span.overlaps(node) {
		return runs
	}
	if span.Offset <= node.offset && node.end() <= span.End() {
		return extendRuns(runs, node.treeOffset, node.nodeBytes())
	}
	left, right := node.split()
	return appendRuns(appendRuns(extendRuns(runs, node.treeOffset, nodeSize), left, span), right, span)
}

func extendRuns(runs []treeRun, start, length int64) []treeRun {
	if last := len(runs) - 1; last >= 0 && runs[last].end == start {
		runs[last].end += length
		return runs
	}
	return append(runs, treeRun{start, start + length})
}

// ProofSize returns the length in bytes of the proof of a valid span. It is 0 for an object
// of one group.
func ProofSize(size int64, span Span) int {
	var storage [MaxPathLength]treeRun
	return sumRuns(appendRuns(storage[:0], rootSubtree(size), span))
}

func sumRuns(runs []treeRun) (byteCount int) {
	for _, run := range runs {
		byteCount += int(run.end - run.start)
	}
	return byteCount
}

// AppendProof appends the proof of span to destination: every parent node above the span's
// groups, in pre-order. It reads only those parts of tree, and does not verify them.
func AppendProof(destination []byte, tree io.ReaderAt, size int64, span Span) ([]byte, error) {
	if err := span.Validate(size); err != nil {
		return destination, fmt.Errorf("read span proof: %w", err)
	}
	var storage [MaxPathLength]treeRun
	runs := appendRuns(storage[:0], rootSubtree(size), span)
	proof := slices.Grow(destination, sumRuns(runs))
	for len(runs) > 0 {
		runCount := 1
		for runCount < len(runs) && runs[runCount].end-runs[0].start <= treeWindowSize {
			runCount++
		}
		var err error
		proof, err = readRuns(proof, tree, runs[:runCount])
		if err != nil {
			return destination, fmt.Errorf("read span proof: %w", err)
		}
		runs = runs[runCount:]
	}
	return proof, nil
}

// WriteProof writes the nodes of a verified proof of span, and the header, to their offsets in an outboard tree.
func WriteProof(tree io.WriterAt, size int64, span Span, proof []byte) error {
	_, err := tree.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(size)), 0)
	for _, run := range appendRuns(nil, rootSubtree(size), span) {
		if err == nil {
			_, err = tree.WriteAt(proof[:run.end-run.start], run.start)
		}
		proof = proof[run.end-run.start:]
	}
	return err
}

// readRuns appends runs to proof, which has the capacity for them, with one read.
func readRuns(proof []byte, tree io.ReaderAt, runs []treeRun) ([]byte, error) {
	start, end := runs[0].start, runs[len(runs)-1].end
	if len(runs) == 1 {
		extended := proof[:len(proof)+int(end-start)]
		return extended, readFullAt(tree, extended[len(proof):], start)
	}
	window := treeWindowPool.Get().(*[treeWindowSize]byte)
	defer treeWindowPool.Put(window)
	if err := readFullAt(tree, window[:end-start], start); err != nil {
		return nil, err
	}
	for _, run := range runs {
		proof = append(proof, window[run.start-start:run.end-start]...)
	}
	return proof, nil
}
