package content

import (
	"fmt"
	"io"
)

// maxBlockCount blocks of bufferSize are hashed in one call of a [TaskRunner].
const maxBlockCount = 4096

// TaskRunner calls task for each index below count, perhaps concurrently, and returns one of their errors.
type TaskRunner func(count int, task func(index int) error) error

// ComputeID returns the ID of the first size bytes of data, in constant memory. Each task reads and hashes
// one block, and a higher index has a higher offset.
func ComputeID(data io.ReaderAt, size int64, run TaskRunner) (ID, error) {
	if err := validateSize(size); err != nil {
		return ID{}, fmt.Errorf("hash content: %w", err)
	}
	return hashBlocks(data, rootSubtree(size), run)
}

func hashBlocks(data io.ReaderAt, node subtree, run TaskRunner) (digest, error) {
	if node.length > maxBlockCount*bufferSize {
		left, right := node.split()
		leftDigest, err := hashBlocks(data, left, run)
		if err != nil {
			return digest{}, err
		}
		rightDigest, err := hashBlocks(data, right, run)
		return hashParent(leftDigest, rightDigest, node.isRoot()), err
	}
	digests := make([]digest, max(1, (node.length+bufferSize-1)/bufferSize))
	err := run(len(digests), func(index int) error {
		buffer := bufferPool.Get().(*[bufferSize]byte)
		defer bufferPool.Put(buffer)
		offset := node.offset + int64(index)*bufferSize
		block := buffer[:min(bufferSize, node.end()-offset)]
		err := readFullAt(data, block, offset)
		digests[index] = hashSubtree(block, offset, node.isRoot() && len(digests) == 1)
		return err
	})
	return mergeDigests(digests, node.isRoot()), err
}

func mergeDigests(digests []digest, isRoot bool) digest {
	if len(digests) == 1 {
		return digests[0]
	}
	split := splitLength(int64(len(digests)))
	return hashParent(mergeDigests(digests[:split], false), mergeDigests(digests[split:], false), isRoot)
}
