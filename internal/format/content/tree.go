package content

import (
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// treeHeaderSize is the length of the little-endian object size that starts a Bao encoding.
	treeHeaderSize = 8
	// flushLength is the largest subtree, in object bytes, whose nodes are written in one call.
	flushLength = 16 << 20
)

// TreeSize returns the length in bytes of the outboard tree of an object.
func TreeSize(size int64) int64 { return treeHeaderSize + rootSubtree(size).nodeBytes() }

// BuildTree reads exactly size bytes from data, in constant memory, writes their Bao outboard
// encoding to tree, and returns their ID. Writes to tree are not sequential.
func BuildTree(tree io.WriterAt, data io.Reader, size int64) (ID, error) {
	if err := validateSize(size); err != nil {
		return ID{}, fmt.Errorf("build tree: %w", err)
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	builder := treeBuilder{tree: tree, data: data, buffer: buffer[:]}
	builder.nodes = make([]byte, rootSubtree(min(size, flushLength)).nodeBytes())
	builder.write(binary.LittleEndian.AppendUint64(nil, uint64(size)), 0)
	id := builder.writeSubtree(rootSubtree(size))
	if builder.err != nil {
		return ID{}, fmt.Errorf("build tree: size=%d: %w", size, builder.err)
	}
	return id, nil
}

// ComputeTree returns the Bao outboard encoding and the ID of data.
func ComputeTree(data []byte) (tree []byte, id ID) {
	size := int64(len(data))
	tree = make([]byte, TreeSize(size))
	binary.LittleEndian.PutUint64(tree, uint64(size))
	builder := treeBuilder{unread: data}
	return tree, builder.fillNodes(rootSubtree(size), tree[treeHeaderSize:])
}

// treeBuilder hashes an object from left to right. After the first error it does nothing.
type treeBuilder struct {
	tree   io.WriterAt
	data   io.Reader
	buffer []byte
	unread []byte // Bytes that were read and are not yet hashed.
	nodes  []byte
	err    error
}

func (b *treeBuilder) writeSubtree(node subtree) digest {
	if b.err != nil {
		return digest{}
	}
	if node.length <= flushLength {
		nodes := b.nodes[:node.nodeBytes()]
		result := b.fillNodes(node, nodes)
		b.write(nodes, node.treeOffset)
		return result
	}
	left, right := node.split()
	leftDigest := b.writeSubtree(left)
	rightDigest := b.writeSubtree(right)
	b.write(append(leftDigest[:], rightDigest[:]...), node.treeOffset)
	return hashParent(leftDigest, rightDigest, node.isRoot())
}

// fillNodes hashes node and stores its parent nodes, in pre-order, in nodes.
func (b *treeBuilder) fillNodes(node subtree, nodes []byte) digest {
	if b.err == nil && len(b.unread) == 0 && node.length > 0 && node.length <= bufferSize {
		b.unread = b.buffer[:node.length]
		if _, err := io.ReadFull(b.data, b.unread); err != nil {
			b.err = fmt.Errorf("read at offset=%d: %w", node.offset, noEOF(err))
		}
	}
	if b.err != nil {
		return digest{}
	}
	if node.length <= GroupSize {
		group := b.unread[:node.length]
		b.unread = b.unread[node.length:]
		return hashSubtree(group, node.offset, node.isRoot())
	}
	left, right := node.split()
	leftDigest := b.fillNodes(left, nodes[nodeSize:])
	rightDigest := b.fillNodes(right, nodes[nodeSize+left.nodeBytes():])
	copy(nodes, leftDigest[:])
	copy(nodes[digestSize:], rightDigest[:])
	return hashParent(leftDigest, rightDigest, node.isRoot())
}

func (b *treeBuilder) write(data []byte, treeOffset int64) {
	if b.err == nil && len(data) > 0 {
		_, b.err = b.tree.WriteAt(data, treeOffset)
	}
}

// readFullAt fills buffer from offset. A short source yields [io.ErrUnexpectedEOF].
func readFullAt(source io.ReaderAt, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	if byteCount, err := source.ReadAt(buffer, offset); byteCount < len(buffer) {
		return fmt.Errorf("read length=%d at offset=%d: %w", len(buffer), offset, noEOF(err))
	}
	return nil
}

func noEOF(err error) error {
	if err == io.EOF { //nolint:errorlint // Readers return io.EOF unwrapped.
		return io.ErrUnexpectedEOF
	}
	return err
}
