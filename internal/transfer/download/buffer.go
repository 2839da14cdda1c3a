package download

import (
	"math/bits"
	"sync"
)

// bufferPools holds one pool for each power of two.
var bufferPools [32]sync.Pool

// buffer is pooled memory with one owner. A nil *buffer is empty.
type buffer struct {
	data      []byte
	sizeClass int
}

func acquireBuffer(length int) *buffer {
	sizeClass := bits.Len(uint(max(length, 4096) - 1))
	pooled, ok := bufferPools[sizeClass].Get().(*buffer)
	if !ok {
		pooled = &buffer{data: make([]byte, 1<<sizeClass), sizeClass: sizeClass}
	}
	pooled.data = pooled.data[:length]
	return pooled
}

func (b *buffer) release() {
	if b != nil {
		bufferPools[b.sizeClass].Put(b)
	}
}
