package objectstore

import "testing"

func TestVolumeWithoutSpareInodesHasNoSpace(t *testing.T) {
	for _, c := range []struct {
		freeCount, totalCount uint64
		expected              bool
	}{{0, 0, false}, {0, 1000, true}, {49, 1000, true}, {50, 1000, false}, {maxReserveInodeCount - 1, 1 << 30, true}, {maxReserveInodeCount, 1 << 30, false}} {
		if actual := isInodeReserveReached(c.freeCount, c.totalCount); actual != c.expected {
			t.Errorf("isInodeReserveReached(%d, %d) = %v, expected %v", c.freeCount, c.totalCount, actual, c.expected)
		}
	}
}
