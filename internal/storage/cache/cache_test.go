package cache

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOneFetchOutlivesItsFirstReaderAndStreamsToTheOthers(t *testing.T) {
	c, object := newTestCache(t, Config{CapacityBytes: 8 << 20}), newTestObject(0, 2*PieceSize+5)
	resumed := make(chan struct{})
	fetchInTwoParts := func(ctx context.Context, piece content.Span, output io.Writer) error {
		object.fetchCount.Add(1)
		encoded := object.encodeSpan(piece)
		_, _ = output.Write(encoded[:PieceSize/2])
		select {
		case <-resumed:
		case <-ctx.Done():
			return ctx.Err()
		}
		_, err := output.Write(encoded[PieceSize/2:])
		return err
	}
	openPiece(t, c, object, PieceSize, fetchInTwoParts).Close()
	var readers []*Reader
	for index := range int64(20) {
		readers = append(readers, openPiece(t, c, object, PieceSize+index, fetchInTwoParts))
		expectSentSpan(t, readers[index], object, content.Span{Offset: PieceSize + index*content.GroupSize, Length: 3 * content.GroupSize})
	}
	if _, err := c.Open(object.Object, PieceSize, nil); !errors.Is(err, ErrUnavailable) || c.Contains(object.Object, PieceSize) {
		t.Errorf("Open without a fetch = %v, expected an incomplete piece to be unavailable", err)
	}
	close(resumed)
	for _, reader := range readers {
		expectSentSpan(t, reader, object, FindPiece(object.Size, PieceSize))
		reader.Close()
	}
	if actual := object.fetchCount.Load(); actual != 1 || !c.Contains(object.Object, PieceSize) {
		t.Errorf("fetchCount=%d, expected 1 and a cached piece", actual)
	}
}

func TestFailedFetchFailsItsReadersAndLeavesNothing(t *testing.T) {
	for _, fetchError := range []error{nil, io.ErrUnexpectedEOF} {
		c, object := newTestCache(t, Config{CapacityBytes: 8 << 20}), newTestObject(0, 100_000)
		reader := openPiece(t, c, object, 0, func(_ context.Context, piece content.Span, output io.Writer) error {
			_, _ = output.Write(object.encodeSpan(piece)[:50_000])
			return fetchError
		})
		if err := readPiece(t, reader, object); !errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrUnavailable) {
			t.Errorf("read = %v, expected the failure of the fetch", err)
		}
		reader.Close()
		c.fetches.Wait()
		if c.DiskBytes() != 0 || len(listFiles(c)) != 0 {
			t.Errorf("usedBytes=%d files=%q, expected none", c.DiskBytes(), listFiles(c))
		}
		readObject(t, c, object)
	}
}

func TestDamagedFileIsNeverReadAndIsFetchedAgain(t *testing.T) {
	for name, damageFile := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 50_000) },
		"rotted": func(path string) error {
			data, _ := os.ReadFile(path)
			data[len(data)-1] ^= 1
			return os.WriteFile(path, data, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, object := newTestCache(t, Config{CapacityBytes: 8 << 20}), newTestObject(0, 100_000)
				readObject(t, c, object)
				require.NoError(t, damageFile(listFiles(c)[0]))
				reader, err := c.Open(object.Object, 0, nil)
				if err == nil {
					err = readPiece(t, reader, object)
					reader.Close()
				}
				if !errors.Is(err, ErrUnavailable) {
					t.Errorf("read = %v, expected ErrUnavailable", err)
				}
				readObject(t, c, object)

				require.NoError(t, damageFile(listFiles(c)[0]))
				time.Sleep(checkInterval)
				reader = openPiece(t, c, object, 0, object.fetchPiece)
				defer reader.Close()
				expectSentSpan(t, reader, object, content.Span{Length: object.Size})
			})
		})
	}
}

func TestRemovedObjectLeavesTheDiskAndEndsItsReads(t *testing.T) {
	c, removed, kept := newTestCache(t, Config{CapacityBytes: 8 << 20}), newTestObject(0, 2*PieceSize), newTestObject(1, 10)
	readObject(t, c, kept)
	complete := openPiece(t, c, removed, 0, removed.fetchPiece)
	expectSentSpan(t, complete, removed, FindPiece(removed.Size, 0))
	waiting := openPiece(t, c, removed, PieceSize, func(ctx context.Context, _ content.Span, _ io.Writer) error {
		<-ctx.Done()
		return ctx.Err()
	})
	c.RemoveObjects(func(id content.ID) bool { return id == removed.ID })
	for _, reader := range []*Reader{complete, waiting} {
		if err := readPiece(t, reader, removed); !errors.Is(err, ErrUnavailable) {
			t.Errorf("read = %v, expected ErrUnavailable", err)
		}
		reader.Close()
	}
	c.fetches.Wait()
	if actual := measureFiles(c); actual != kept.Size || len(listFiles(c)) != 1 {
		t.Errorf("files=%q have %d bytes, expected only the kept object", listFiles(c), actual)
	}
}

func TestNewDeletesOnlyLeftoverPieces(t *testing.T) {
	earlier := newTestCache(t, Config{CapacityBytes: 8 << 20})
	readObject(t, earlier, newTestObject(0, 10))
	expected := []string{filepath.Join(earlier.config.Directory, "notes.txt")}
	require.NoError(t, os.WriteFile(expected[0], nil, 0o600))
	if actual := listFiles(New(earlier.config)); !slices.Equal(actual, expected) {
		t.Errorf("files=%q, expected %q", actual, expected)
	}
}

func TestConcurrentUseKeepsTheAccountsRight(t *testing.T) {
	c := newTestCache(t, Config{CapacityBytes: 500_000})
	var objects []*testObject
	for seed := range byte(30) {
		objects = append(objects, newTestObject(seed, 40_000))
	}
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for index := range 300 {
				object := objects[rand.N(len(objects))]
				reader, err := c.Open(object.Object, 0, object.fetchPiece)
				if index%10 == 0 {
					c.RemoveObjects(func(id content.ID) bool { return id == object.ID })
				}
				if err == nil {
					err = readPiece(t, reader, object)
					reader.Close()
				}
				if (err != nil && !errors.Is(err, ErrUnavailable)) || c.DiskBytes() > c.config.CapacityBytes {
					t.Errorf("read = %v with usedBytes=%d", err, c.DiskBytes())
				}
			}
		})
	}
	readers.Wait()
	c.fetches.Wait()
	if c.pinnedBytes != 0 || len(c.evictable) != len(c.entries) || len(listFiles(c)) != len(c.entries) {
		t.Errorf("pinnedBytes=%d evictableCount=%d fileCount=%d with entryCount=%d", c.pinnedBytes, len(c.evictable), len(listFiles(c)), len(c.entries))
	}
}

func TestReadAheadHoldsNoDescriptor(t *testing.T) {
	c, object := newTestCache(t, Config{CapacityBytes: 8 << 20}), newTestObject(0, PieceSize)
	readObject(t, c, object)
	reader, err := c.OpenAhead(object.Object, 0, object.fetchPiece)
	require.NoError(t, err)
	defer reader.Close()
	if reader.file != nil {
		t.Error("the file is open before the first read")
	}
	require.NoError(t, readPiece(t, reader, object))
}
