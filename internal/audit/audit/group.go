package audit

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// FindGroupSpan returns the group of a non-empty object that contains a chunk.
func FindGroupSpan(size, chunkIndex int64) content.Span {
	offset := chunkIndex * content.ChunkSize / content.GroupSize * content.GroupSize
	return content.Span{Offset: offset, Length: min(content.GroupSize, size-offset)}
}

// ListGroupChunks returns the indexes of the chunks in the group at offset. A read verifies whole
// groups, so any of them may be the wrong one.
func ListGroupChunks(size, offset int64) []int64 {
	const groupChunkCount = content.GroupSize / content.ChunkSize
	var indexes []int64
	first := offset / content.GroupSize * groupChunkCount
	for index := first; index < min(first+groupChunkCount, content.ChunkCount(size)); index++ {
		indexes = append(indexes, index)
	}
	return indexes
}
