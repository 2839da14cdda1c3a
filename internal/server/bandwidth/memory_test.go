package bandwidth

import (
	"slices"
	"testing"
)

func TestBuffersConvergeToEqualSharesWithinTheBound(t *testing.T) {
	for _, responseCount := range []int{1, 256, 5000} {
		var memory Memory
		sizes := make([]int64, responseCount)
		for range 10 {
			for index := range sizes {
				memory.Release(sizes[index])
				sizes[index] = memory.Reserve(1 << 20)
				if limit := int64(sharedBufferBytes + responseCount*MinBufferBytes); memory.UsedBytes() > limit {
					t.Fatalf("responseCount=%d: usedBytes=%d, expected at most %d", responseCount, memory.UsedBytes(), limit)
				}
			}
		}
		equalShare := min(int64(sharedBufferBytes/responseCount), 1<<20)
		if slices.Min(sizes) < equalShare/4 || slices.Max(sizes) > 4*equalShare {
			t.Errorf("responseCount=%d: sizes from %d to %d, expected about %d", responseCount, slices.Min(sizes), slices.Max(sizes), equalShare)
		}
	}
}
