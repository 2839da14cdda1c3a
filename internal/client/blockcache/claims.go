package blockcache

import (
	"iter"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// ClaimDuration is the time after which a claim that is not renewed expires, as that of a dead or paused process does.
	ClaimDuration = 2 * time.Second
	// A claim has a tag of its block above the low expiryBits of its expiry, in Unix milliseconds.
	expiryBits = 40
	expiryMask = 1<<expiryBits - 1
)

// Claims tells other processes which blocks this one is fetching. A claim is advice: a lost one causes a second fetch.
// The masks are those of [Cache.FindMissing].
type Claims struct {
	Cache *Cache
	// Namespace separates the claims of a process from those of the process from which it fetches.
	Namespace int64
}

func iterateBits(mask uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for mask != 0 && yield(bits.TrailingZeros64(mask)) {
			mask &= mask - 1
		}
	}
}

// visitClaims passes the table's entry for each block of mask, with its value and a new claim of that block.
func (c Claims) visitClaims(first Key, mask uint64, visit func(index int, entry *atomic.Uint64, value, claim uint64)) {
	first.Size ^= c.Namespace << 56
	expiry := uint64(time.Now().Add(ClaimDuration).UnixMilli()) & expiryMask
	c.Cache.useRing(func(r *ring) error {
		for index := range iterateBits(mask) {
			key := first.advance(index)
			entry := &r.claims[locateKey(key, len(r.claims))]
			visit(index, entry, entry.Load(), hashKey(key)&^expiryMask|expiry)
		}
		return nil
	})
}

func isSameBlock(value, claim uint64) bool { return (value^claim)>>expiryBits == 0 }

// Acquire claims the blocks of mask, and returns those that another process has claimed before.
func (c Claims) Acquire(first Key, mask uint64) (heldElsewhere uint64) {
	c.visitClaims(first, mask, func(index int, entry *atomic.Uint64, value, claim uint64) {
		// An age is negative if the other process has read the clock later, or if the clock was set back.
		age := time.Duration(int64(claim-value)<<(64-expiryBits)>>(64-expiryBits)) * time.Millisecond
		if age.Abs() >= ClaimDuration && entry.CompareAndSwap(value, claim) {
			return
		}
		if isSameBlock(entry.Load(), claim) {
			heldElsewhere |= 1 << index
		}
	})
	return heldElsewhere
}

// Renew extends the claims of mask by ClaimDuration.
func (c Claims) Renew(first Key, mask uint64) {
	c.visitClaims(first, mask, func(_ int, entry *atomic.Uint64, value, claim uint64) {
		if value == 0 || isSameBlock(value, claim) {
			entry.CompareAndSwap(value, claim)
		}
	})
}

// Release ends the claims of mask.
func (c Claims) Release(first Key, mask uint64) {
	c.visitClaims(first, mask, func(_ int, entry *atomic.Uint64, value, claim uint64) {
		if isSameBlock(value, claim) {
			entry.CompareAndSwap(value, 0)
		}
	})
}
