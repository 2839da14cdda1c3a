package simulation

import "math/bits"

// indexSet holds indexes of servers or operators, up to those of an archive with 150 operators. The zero value is empty.
type indexSet [5]uint64

func (s indexSet) withIndex(index int) indexSet {
	s[index/64] |= 1 << (index % 64)
	return s
}

func (s indexSet) hasIndex(index int) bool { return s[index/64]>>(index%64)&1 == 1 }

func (s indexSet) countIndexes() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}
