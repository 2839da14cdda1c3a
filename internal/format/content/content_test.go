package content_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/bao"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const (
	chunk = content.ChunkSize
	group = content.GroupSize
	// baoGroupLog is log2(GroupSize / ChunkSize).
	baoGroupLog = 4
)

var boundarySizes = []int64{0, 1, chunk - 1, chunk, chunk + 1, 3 * chunk, group - 1, group, group + 1,
	2 * group, 2*group + 1, 3 * group, 7*group + 5, 16 * group, 16*group + 1, 133*group + chunk}

type fixture struct {
	data, tree []byte
	id         content.ID
	size       int64
}

// newFixture takes the tree and the ID from the library's Bao, not from the code under test.
func newFixture(size int64) fixture {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	tree, id := bao.EncodeBuf(data, baoGroupLog, true)
	return fixture{data, tree, id, size}
}

func (f fixture) proveChunk(index int64) (content.ChunkProof, error) {
	return content.ProveChunk(bytes.NewReader(f.data), bytes.NewReader(f.tree), f.id, f.size, index)
}

func (f fixture) proveSpan(t testing.TB, span content.Span) []byte {
	t.Helper()
	proof, err := content.AppendProof(nil, bytes.NewReader(f.tree), f.size, span)
	require.NoError(t, err)
	return proof
}

func (f fixture) verifySpan(span content.Span, proof, data []byte) error {
	verifier, err := content.NewSpanVerifier(f.id, f.size, span, proof)
	if err != nil {
		return err
	}
	return verifier.Verify(span.Offset, data)
}

func flipBit(data []byte, index int) []byte {
	data = bytes.Clone(data)
	data[index] ^= 1
	return data
}

type sliceWriter []byte

func (w sliceWriter) WriteAt(data []byte, offset int64) (int, error) {
	return copy(w[offset:], data), nil
}

func TestTreesAndHashesEqualTheLibrarys(t *testing.T) {
	for _, size := range append(boundarySizes, 16<<20, 33<<20+1) {
		f := newFixture(size)
		expected := content.Object{ID: blake3.Sum256(f.data), SHA256: sha256.Sum256(f.data), Size: size}
		if actual, err := content.Describe(iotest.DataErrReader(bytes.NewReader(f.data))); err != nil || actual != expected || content.DescribeBytes(f.data) != expected {
			t.Errorf("Describe(size=%d) = %v, %v, expected %v", size, actual, err, expected)
		}
		tree := make(sliceWriter, content.TreeSize(size))
		source := bytes.NewReader(append(f.data, "next"...))
		if id, err := content.BuildTree(tree, source, size); err != nil || id != f.id || !bytes.Equal(tree, f.tree) || source.Len() != 4 {
			t.Errorf("BuildTree(size=%d): err=%v id=%s unread=%d, or the tree differs from Bao's", size, err, id, source.Len())
		}
		if tree, id := content.ComputeTree(f.data); id != f.id || !bytes.Equal(tree, f.tree) {
			t.Errorf("ComputeTree(size=%d) differs from Bao", size)
		}
		if _, err := content.BuildTree(make(sliceWriter, len(tree)+64), bytes.NewReader(f.data), size+1); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("BuildTree of short input, size=%d: err=%v", size, err)
		}
	}
}

func TestChunkProofVerifiesOnlyUnchanged(t *testing.T) {
	for _, size := range boundarySizes {
		f, chunkCount := newFixture(size), content.ChunkCount(size)
		for _, index := range []int64{0, chunkCount / 3, chunkCount / 2, chunkCount - 1} {
			proof, err := f.proveChunk(index)
			if err != nil || !bytes.Equal(proof.Chunk, f.data[index*chunk:min(size, (index+1)*chunk)]) {
				t.Fatalf("size=%d index=%d: err=%v, or the chunk differs", size, index, err)
			}
			altered := []content.ChunkProof{
				{Chunk: append(bytes.Clone(proof.Chunk), 0), Path: proof.Path},
				{Chunk: proof.Chunk, Path: append(slices.Clone(proof.Path), signing.Hash{})},
			}
			if size > 0 {
				altered = append(altered, content.ChunkProof{}, content.ChunkProof{Chunk: flipBit(proof.Chunk, 0), Path: proof.Path})
			}
			for level := range proof.Path {
				path := slices.Clone(proof.Path)
				path[level][31] ^= 1
				altered = append(altered, content.ChunkProof{Chunk: proof.Chunk, Path: path}, content.ChunkProof{Chunk: proof.Chunk, Path: proof.Path[:level]})
			}
			for number, invalid := range altered {
				if err := content.VerifyChunk(f.id, size, index, invalid); !errors.Is(err, content.ErrMismatch) {
					t.Errorf("size=%d index=%d alteration=%d: err=%v", size, index, number, err)
				}
			}
			if chunkCount > 1 && content.VerifyChunk(f.id, size, (index+1)%chunkCount, proof) == nil {
				t.Errorf("size=%d: proof of index=%d verifies at the next index", size, index)
			}
		}
		for _, index := range []int64{-1, chunkCount} {
			if _, err := f.proveChunk(index); !errors.Is(err, content.ErrOutOfRange) {
				t.Errorf("size=%d index=%d: err=%v", size, index, err)
			}
		}
	}
}

func TestProveChunkNeverReturnsAnInvalidProof(t *testing.T) {
	intact := newFixture(5*group + 100)
	var damaged []fixture
	for index := 0; index < len(intact.tree); index += 16 {
		damaged = append(damaged, fixture{intact.data, flipBit(intact.tree, index), intact.id, intact.size},
			fixture{intact.data, intact.tree[:index], intact.id, intact.size})
	}
	for index := 0; index < len(intact.data); index += 5000 {
		damaged = append(damaged, fixture{flipBit(intact.data, index), intact.tree, intact.id, intact.size},
			fixture{intact.data[:index], intact.tree, intact.id, intact.size})
	}
	failureCount := 0
	for _, f := range damaged {
		for index := int64(0); index < content.ChunkCount(f.size); index += 8 {
			if proof, err := f.proveChunk(index); err != nil {
				failureCount++
			} else if err := content.VerifyChunk(f.id, f.size, index, proof); err != nil {
				t.Fatalf("ProveChunk returned an invalid proof: %v", err)
			}
		}
	}
	if failureCount < len(damaged) {
		t.Errorf("failureCount=%d, expected at least one for each of %d damaged copies", failureCount, len(damaged))
	}
}

func TestEverySpanVerifiesAndHoldsTheNodesOfABaoSlice(t *testing.T) {
	for _, size := range boundarySizes[1:] {
		f, step := newFixture(size), group*(1+size/(20*group))
		for offset := int64(0); offset < size; offset += step {
			for length := int64(1); offset+length <= size; length += step {
				span := content.AlignSpan(size, offset, length)
				proof := f.proveSpan(t, span)
				if err := f.verifySpan(span, proof, f.data[span.Offset:span.End()]); err != nil || len(proof) != content.ProofSize(size, span) {
					t.Fatalf("size=%d span=%+v proofLength=%d: err=%v", size, span, len(proof), err)
				}
				var slice bytes.Buffer
				groups := bytes.NewReader(f.data[span.Offset:])
				require.NoError(t, bao.ExtractSlice(&slice, groups, bytes.NewReader(f.tree), baoGroupLog, uint64(span.Offset), uint64(span.Length)))
				isSingleGroup := span.Length <= group
				if slice.Len() != 8+len(proof)+int(span.Length) || isSingleGroup && !bytes.HasPrefix(slice.Bytes()[8:], proof) {
					t.Fatalf("size=%d span=%+v: proof differs from Bao's slice", size, span)
				}
			}
		}
	}
}

func TestSpanVerifierRejectsEveryAlteration(t *testing.T) {
	f := newFixture(11*group + 7)
	span := content.AlignSpan(f.size, 3*group+1, f.size)
	proof, data := f.proveSpan(t, span), f.data[span.Offset:]
	expect := func(name string, actual, expected error) {
		t.Helper()
		if !errors.Is(actual, expected) {
			t.Errorf("%s: err=%v, expected %v", name, actual, expected)
		}
	}
	for index := range proof {
		expect("altered proof", f.verifySpan(span, flipBit(proof, index), data), content.ErrMismatch)
		expect("short proof", f.verifySpan(span, proof[:index], data), content.ErrMismatch)
	}
	for index := 0; index < len(data); index += group {
		expect("altered group", f.verifySpan(span, proof, flipBit(data, index)), content.ErrMismatch)
	}
	expect("long proof", f.verifySpan(span, append(bytes.Clone(proof), make([]byte, 64)...), data), content.ErrMismatch)
	expect("shifted bytes", f.verifySpan(span, proof, data[group:2*group]), content.ErrMismatch)
	expect("partial group", f.verifySpan(span, proof, data[:len(data)-1]), content.ErrOutOfRange)
	expect("bytes past the span", f.verifySpan(span, proof, f.data), content.ErrOutOfRange)
	for _, invalid := range []content.Span{{0, 0}, {group, 0}, {1, group}, {0, group + 1}, {-group, group}, {12 * group, group}, {0, 1 << 62}, {0, -1}} {
		expect(fmt.Sprintf("span %+v", invalid), f.verifySpan(invalid, nil, nil), content.ErrOutOfRange)
	}
	expect("empty object", newFixture(0).verifySpan(content.Span{}, nil, nil), nil)
	expect("empty span of another ID", fixture{id: f.id}.verifySpan(content.Span{}, nil, nil), content.ErrMismatch)
	expect("whole object", content.VerifyBytes(f.id, f.data), nil)
	expect("truncated object", content.VerifyBytes(f.id, f.data[:8*group]), content.ErrMismatch)
}

// zeroTree counts the reads of a tree of any size.
type zeroTree struct{ readCount, byteCount int }

func (z *zeroTree) ReadAt(buffer []byte, _ int64) (int, error) {
	z.readCount, z.byteCount = z.readCount+1, z.byteCount+len(buffer)
	return len(buffer), nil
}

func TestProofReadsAndSizesAreBounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var tree zeroTree
		span := content.AlignSpan(1<<30, random.Int64N(1<<30), 1)
		if _, err := content.AppendProof(nil, &tree, 1<<30, span); err != nil || tree.readCount > 11 || tree.byteCount > 8192 {
			t.Fatalf("span=%+v of 1 GiB: err=%v reads=%+v", span, err, tree)
		}
		span = content.AlignSpan(content.MaxObjectSize, random.Int64N(content.MaxObjectSize), 1<<62)
		if size := content.ProofSize(content.MaxObjectSize, span); size > content.MaxProofSize || span.Validate(content.MaxObjectSize) != nil {
			t.Fatalf("span=%+v: proofSize=%d, limit %d", span, size, content.MaxProofSize)
		}
	}
}

func TestVerifyDoesNotAllocate(t *testing.T) {
	f := newFixture(4 * group)
	span := content.AlignSpan(f.size, 0, f.size)
	verifier, err := content.NewSpanVerifier(f.id, f.size, span, f.proveSpan(t, span))
	require.NoError(t, err)
	if count := testing.AllocsPerRun(10, func() { err = verifier.Verify(0, f.data) }); count != 0 || err != nil {
		t.Errorf("allocationCount=%v err=%v, expected neither", count, err)
	}
}

func TestShardIsThePrefix(t *testing.T) {
	for shardBits, expected := range map[int]uint32{0: 0, 1: 1, 8: 0xab, 14: 0xabcd >> 2, 16: 0xabcd} {
		if actual := content.Shard(content.ID{0xab, 0xcd, 0xef}, shardBits); actual != expected {
			t.Errorf("Shard(shardBits=%d) = %#x, expected %#x", shardBits, actual, expected)
		}
	}
}

// TestGoldenProofs uses the input of the official BLAKE3 vectors: byte i is i mod 251.
func TestGoldenProofs(t *testing.T) {
	f := fixture{data: make([]byte, 102400), size: 102400}
	for index := range f.data {
		f.data[index] = byte(index % 251)
	}
	f.tree, f.id = content.ComputeTree(f.data)
	proof, err := f.proveChunk(70)
	require.NoError(t, err)
	golden.Check(t, "testdata/proofs.txt", fmt.Appendf(nil, "size %d\nid %s\ntree %x\nspan 32768 49152 %x\nchunk 70 %s\n",
		f.size, f.id, f.tree, f.proveSpan(t, content.Span{Offset: 2 * group, Length: 3 * group}), hex.EncodeToString(signing.Encode(proof))))
}

func FuzzVerifyChunk(fuzz *testing.F) {
	f := newFixture(3*group + 9)
	for _, index := range []int64{0, 17, 48} {
		proof, _ := f.proveChunk(index)
		fuzz.Add(f.size, index, signing.Encode(proof))
	}
	fuzz.Fuzz(func(t *testing.T, size, index int64, encoded []byte) {
		proof, err := signing.Decode[content.ChunkProof](encoded)
		if err == nil && content.VerifyChunk(f.id, size, index, proof) == nil && !bytes.Equal(proof.Chunk, f.data[index*chunk:min(f.size, (index+1)*chunk)]) {
			t.Fatalf("accepted other bytes: size=%d index=%d", size, index)
		}
	})
}

func FuzzSpanVerifier(fuzz *testing.F) {
	f := newFixture(3*group + 9)
	for _, span := range []content.Span{{group, group}, {3 * group, 9}} {
		fuzz.Add(f.size, span.Offset, span.Length, span.Offset, f.proveSpan(fuzz, span), f.data[span.Offset:span.End()])
	}
	fuzz.Fuzz(func(t *testing.T, size, spanOffset, spanLength, offset int64, proof, data []byte) {
		verifier, err := content.NewSpanVerifier(f.id, size, content.Span{Offset: spanOffset, Length: spanLength}, proof)
		if err == nil && verifier.Verify(offset, data) == nil && len(data) > 0 && !bytes.HasPrefix(f.data[offset:], data) {
			t.Fatalf("accepted other bytes: size=%d offset=%d", size, offset)
		}
	})
}
