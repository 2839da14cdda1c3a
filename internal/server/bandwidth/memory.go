package bandwidth

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// MinBufferBytes is the unit of verification, with which any response can make progress.
	MinBufferBytes = content.GroupSize
	// sharedBufferBytes bounds the sum of the reservations above MinBufferBytes.
	sharedBufferBytes = 32 << 20
	// A reservation gets at most this fraction of the free memory.
	freeMemoryDivisor = 16
)

// Memory shares buffer space between responses. It never refuses and never waits: the more is
// in use, the smaller a reservation gets, down to MinBufferBytes. A response reserves again for
// each block, so that all converge to equal shares. The zero value is ready for concurrent use.
type Memory struct {
	usedBytes atomic.Int64
	// pools is indexed by the base 2 logarithm of a buffer's size.
	pools [bits.UintSize]sync.Pool
}

// Reserve returns a power of two between MinBufferBytes and 2 MiB, for Release. It is at most
// desiredBytes, rounded up to such a size.
func (m *Memory) Reserve(desiredBytes int64) int64 {
	for {
		usedBytes := m.usedBytes.Load()
		share := (sharedBufferBytes - usedBytes) / freeMemoryDivisor
		size := int64(MinBufferBytes)
		for size < desiredBytes && 2*size <= share {
			size *= 2
		}
		if m.usedBytes.CompareAndSwap(usedBytes, usedBytes+size) {
			return size
		}
	}
}

// Release ends a reservation.
func (m *Memory) Release(size int64) { m.usedBytes.Add(-size) }

// UsedBytes returns the sum of the reservations.
func (m *Memory) UsedBytes() int64 { return m.usedBytes.Load() }

// GetBuffer is Reserve with a recycled buffer of the reserved size, for PutBuffer.
func (m *Memory) GetBuffer(desiredBytes int64) *[]byte {
	size := m.Reserve(desiredBytes)
	if buffer, ok := m.pools[bits.TrailingZeros64(uint64(size))].Get().(*[]byte); ok {
		return buffer
	}
	return new(make([]byte, size))
}

// PutBuffer releases a result of GetBuffer, whose length is unchanged.
func (m *Memory) PutBuffer(buffer *[]byte) {
	m.Release(int64(len(*buffer)))
	m.pools[bits.TrailingZeros(uint(len(*buffer)))].Put(buffer)
}
