package cache

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestScansDoNotEvictPopularPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, popular := newTestCache(t, Config{CapacityBytes: 3<<20 + 100_000}), newTestObject(0, 2*PieceSize)
		readObject(t, c, popular)
		readObject(t, c, popular)
		readObject(t, c, newTestObject(1, 10*PieceSize))
		for seed := range byte(200) {
			readObject(t, c, newTestObject(seed, 30_000))
		}
		readObject(t, c, popular)
		if actual := popular.fetchCount.Load(); actual != 2 || measureFiles(c) > c.config.CapacityBytes {
			t.Errorf("fetchCount=%d fileBytes=%d, expected 2 and at most %d", actual, measureFiles(c), c.config.CapacityBytes)
		}
	})
}

func TestScanThatReadsEachFileTwiceDoesNotEvictPopularPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, popular := newTestCache(t, Config{CapacityBytes: 3<<20 + 100_000}), newTestObject(0, 2*PieceSize)
		for range 50 {
			readObject(t, c, popular)
		}
		for seed := range byte(200) {
			scanned := newTestObject(seed, 30_000)
			readObject(t, c, scanned)
			readObject(t, c, scanned)
		}
		readObject(t, c, popular)
		if actual := popular.fetchCount.Load(); actual != 2 {
			t.Errorf("fetchCount=%d, expected 2", actual)
		}
	})
}

func TestFormerlyPopularPiecesGiveWayToNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCache(t, Config{CapacityBytes: 3<<20 + 100_000})
		former, current := newTestObject(0, 3*PieceSize), newTestObject(1, 3*PieceSize)
		for range 8 {
			readObject(t, c, former)
		}
		time.Sleep(4 * halfLife)
		readObject(t, c, current)
		readObject(t, c, current)
		if actual := current.fetchCount.Load(); actual != 3 {
			t.Errorf("fetchCount=%d, expected one for each of 3 pieces", actual)
		}
	})
}

func TestStalledReadersCannotOccupyTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, object := newTestCache(t, Config{CapacityBytes: 2<<20 + 100_000}), newTestObject(0, 6*PieceSize)
		var stalled []*Reader
		for offset := int64(0); offset < 5*PieceSize; offset += PieceSize {
			reader := openPiece(t, c, object, offset, object.fetchPiece)
			defer reader.Close()
			stalled = append(stalled, reader)
			if _, err := reader.ReadProof(t.Context(), FindPiece(object.Size, offset)); err != nil {
				t.Fatal(err)
			}
			if _, err := c.Open(object.Object, 5*PieceSize, object.fetchPiece); !errors.Is(err, ErrFull) {
				t.Fatalf("Open with half of the cache pinned = %v, expected ErrFull", err)
			}
			time.Sleep(pinTimeout + time.Millisecond)
		}
		var openBytes int64
		for _, reader := range stalled {
			info, _ := reader.file.Stat()
			openBytes += info.Size()
		}
		if openBytes > c.config.CapacityBytes {
			t.Errorf("the readers' open files have %d bytes, expected at most %d", openBytes, c.config.CapacityBytes)
		}
	})
}

func TestTrimYieldsSpareSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spareBytes := int64(8 << 20)
		c := newTestCache(t, Config{CapacityBytes: 8 << 20, GetSpareBytes: func() int64 { return spareBytes }})
		readObject(t, c, newTestObject(0, 4*PieceSize))
		spareBytes = 3 << 20
		c.Trim()
		if actual := len(listFiles(c)); actual != 2 {
			t.Errorf("fileCount=%d with 3 MiB spare, expected 2", actual)
		}
	})
}
