package blockcache

import (
	"math/bits"

	"golang.org/x/sys/unix"
)

// PreloadBlocks asks the kernel to read the cached blocks of mask from the disk. It assumes that they are adjacent.
func PreloadBlocks(c *Cache, first Key, mask uint64) {
	c.useRing(func(r *ring) error {
		units, isFile := r.units.(fileUnits)
		if slot, value := r.findSlot(first.advance(bits.TrailingZeros64(mask))); isFile && slot != nil {
			_ = unix.Fadvise(int(units.file.Fd()), units.start+int64(r.getUnit(value))*unitBytes, int64(bits.OnesCount64(mask))*BlockBytes, unix.FADV_WILLNEED)
		}
		return nil
	})
}
