package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

type closeCounter struct{ closeCount *int }

func (c closeCounter) Close() error {
	*c.closeCount++
	return nil
}

// requestKey returns the entry of key, which costs 1, or nil if it is not admitted.
func requestKey(c *cache[int, closeCounter], key int, closeCount *int) *cacheEntry[closeCounter] {
	entry := c.acquire(key)
	if entry == nil && c.reserve(key, 1) {
		entry = c.insert(key, closeCounter{closeCount}, 1)
	}
	return entry
}

func TestScanDoesNotEvictPopularEntries(t *testing.T) {
	c, closeCount := newCache[int, closeCounter](4, 2), 0
	defer c.clear()
	for key := range 4 * 50 {
		if entry := requestKey(c, key%4, &closeCount); entry != nil {
			c.release(entry)
		}
	}
	for key := range 2 * 200 {
		if entry := requestKey(c, 4+key/2, &closeCount); entry != nil {
			c.release(entry)
		}
	}
	if closeCount != 0 || c.readUsedCost() != 4 {
		t.Errorf("closeCount=%d usedCost=%d, expected 0 and 4", closeCount, c.readUsedCost())
	}
}

func TestEntryInUseStaysOpenAndCountsAgainstTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, closeCount := newCache[int, closeCounter](4, 2), 0
		var held []*cacheEntry[closeCounter]
		for key := range 4 {
			c.acquire(key)
			held = append(held, requestKey(c, key, &closeCount))
		}
		time.Sleep(2*sweepInterval + time.Second)
		for range 100 {
			if requestKey(c, 0, &closeCount) != nil || closeCount != 0 {
				t.Fatalf("an idle entry was kept, closed in use (closeCount=%d), or no longer counted", closeCount)
			}
		}
		for _, entry := range held {
			c.release(entry)
		}
		if closeCount != 4 || c.readUsedCost() != 0 {
			t.Errorf("closeCount=%d usedCost=%d, expected 4 and 0", closeCount, c.readUsedCost())
		}
	})
}

// A retired file gets no further requests, so this is how it leaves memory.
func TestUnusedEntryIsClosedWithinTwoSweeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		copies := newCache[int, *verifiedCopy](100, 1)
		defer copies.clear()
		for key := range 2 {
			copies.acquire(key)
			if !copies.reserve(key, 10) {
				t.Fatalf("key=%d was not admitted", key)
			}
			copies.release(copies.insert(key, newVerifiedCopy(1), 10))
		}
		for range 3 {
			time.Sleep(sweepInterval * 3 / 4)
			copies.release(copies.acquire(0))
		}
		if actual := copies.readUsedCost(); actual != 10 || copies.acquire(1) != nil {
			t.Errorf("usedCost = %d, expected only the 10 of the entry that is in use", actual)
		}
	})
}
