//go:build unix

package blockcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newTestKey(number int) Key { return Key{ID: content.ID{1, byte(number), byte(number >> 8)}} }

func generateObject(number, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8(newTestKey(number).ID).Read(data)
	return data
}

func newTestConfig(t testing.TB) (config Config, path string) {
	config = Config{Directory: t.TempDir(), SizeBytes: MinSizeBytes, OnError: func(err error) { t.Error(err) }}
	return config, filepath.Join(config.Directory, fmt.Sprintf("content-1-%d", os.Getuid()), fileName)
}

// readObject returns the length that c has of an object, and fails the test at a wrong byte.
func readObject(t *testing.T, c *Cache, number int, expected []byte) int {
	t.Helper()
	actual := make([]byte, len(expected))
	length := c.ReadBlocks(newTestKey(number), actual)
	if !bytes.Equal(actual[:length], expected[:length]) {
		t.Errorf("object number=%d has wrong bytes", number)
	}
	return length
}

func TestFileStaysWithinItsSizeAndKeepsWhatIsRead(t *testing.T) {
	config, path := newTestConfig(t)
	c, data := New(config), generateObject(0, 100_000)
	for number := range 1000 {
		c.WriteBlocks(newTestKey(number), data)
		if length := readObject(t, c, 0, data); length != len(data) {
			t.Fatalf("length=%d of the popular object after number=%d, expected %d", length, number, len(data))
		}
	}
	reopened := New(Config{Directory: config.Directory})
	if oldLength, newLength := readObject(t, reopened, 1, data), readObject(t, reopened, 900, data); oldLength != 0 || newLength != len(data) {
		t.Errorf("oldLength=%d newLength=%d, expected 0 and %d", oldLength, newLength, len(data))
	}
	if info, err := os.Stat(path); err != nil || info.Size() > config.SizeBytes {
		t.Errorf("info=%v err=%v, expected at most sizeBytes=%d", info, err, config.SizeBytes)
	}
}

func TestRacingWritersAndDamageCauseOnlyMisses(t *testing.T) {
	config, path := newTestConfig(t)
	objects := make([][]byte, 200)
	for number := range objects {
		objects[number] = generateObject(number, 1+rand.N(400_000))
	}
	var users sync.WaitGroup
	for range 8 {
		c := New(config)
		users.Go(func() {
			hitCount := 0
			for range 1000 {
				if number := rand.N(len(objects)); readObject(t, c, number, objects[number]) < len(objects[number]) {
					c.WriteBlocks(newTestKey(number), objects[number])
				} else {
					hitCount++
				}
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				if err == nil {
					limit := []int64{fixedBytes, MinSizeBytes}[rand.N(2)] + 256<<10
					_, err = file.WriteAt(generateObject(rand.N(100), 8), 32+rand.N(limit))
					_ = file.Close()
				}
				if err != nil {
					t.Error(err)
				}
			}
			if hitCount < 50 {
				t.Errorf("hitCount=%d, expected at least 50", hitCount)
			}
		})
	}
	users.Wait()
}

// After a power loss, each page of the file may be from any earlier time.
func TestAnyMixOfOldAndNewPagesCausesOnlyMisses(t *testing.T) {
	config, path := newTestConfig(t)
	c, objects := New(config), make([][]byte, 400)
	var images [][]byte
	for number := range objects {
		objects[number] = generateObject(number, 1+rand.N(200_000))
		if c.WriteBlocks(newTestKey(number), objects[number]); number%100 == 99 {
			image, _ := os.ReadFile(path)
			images = append(images, append(image, make([]byte, MinSizeBytes-len(image))...))
		}
	}
	for range 5 {
		mixed := bytes.Clone(images[len(images)-1])
		for offset := 0; offset < len(mixed); offset += unitBytes {
			if offset == 0 || rand.N(10) == 0 {
				copy(mixed[offset:offset+unitBytes], images[rand.N(len(images))][offset:])
			}
		}
		require.NoError(t, os.WriteFile(path, mixed, 0o600))
		c = New(config)
		for number, data := range objects {
			readObject(t, c, number, data)
			if c.WriteBlocks(newTestKey(number), data); readObject(t, c, number, data) != len(data) {
				t.Errorf("object number=%d is missing after its write", number)
			}
		}
	}
}

func TestMemoryReplacesAFailedFileForAMinute(t *testing.T) {
	for name, damage := range map[string]func(c *Cache, path string) error{
		"truncated file": func(_ *Cache, path string) error { return os.Truncate(path, 0) },
		"failing writes": func(c *Cache, _ string) error { return c.current.Load().units.(fileUnits).file.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, path := newTestConfig(t)
				errorCount, data := 0, generateObject(0, 100_000)
				config.OnError = func(error) { errorCount++ }
				c := New(config)
				c.WriteBlocks(newTestKey(0), data)
				require.NoError(t, damage(c, path))
				c.WriteBlocks(newTestKey(1), data)
				if c.WriteBlocks(newTestKey(2), data); readObject(t, c, 2, data) != len(data) || errorCount != 1 {
					t.Errorf("errorCount=%d, expected 1 and a cache that works", errorCount)
				}
				time.Sleep(reopenInterval + time.Second)
				if c.WriteBlocks(newTestKey(3), data); readObject(t, New(Config{Directory: config.Directory}), 3, data) != len(data) {
					t.Error("the file is not in use again")
				}
			})
		})
	}
}

func TestDirectoryThatOthersCanWriteIsNotUsed(t *testing.T) {
	for name, share := range map[string]func(directory string) error{
		"mode": func(directory string) error { return os.Chmod(directory, 0o777) },
		"link": func(directory string) error {
			_ = os.Rename(directory, directory+"2")
			return os.Symlink(directory+"2", directory)
		},
		"owner": func(directory string) error { return os.Chown(directory, os.Getuid()+1, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			config, path := newTestConfig(t)
			data, errorCount := generateObject(0, 10), 0
			New(config).WriteBlocks(newTestKey(0), data)
			if err := share(filepath.Dir(path)); os.IsPermission(err) {
				t.Skip("only root can change the owner")
			}
			config.OnError = func(error) { errorCount++ }
			if length := readObject(t, New(config), 0, data); length != 0 || errorCount != 1 {
				t.Errorf("length=%d errorCount=%d, expected a miss and one error", length, errorCount)
			}
		})
	}
}

func TestAllProcessesFollowANewSize(t *testing.T) {
	config, path := newTestConfig(t)
	first, data := New(config), generateObject(0, 10)
	first.WriteBlocks(newTestKey(0), data)
	config.SizeBytes *= 2
	second := New(config)
	second.WriteBlocks(newTestKey(1), data)
	if capacityBytes, _ := first.GetSpace(); capacityBytes <= MinSizeBytes || readObject(t, first, 1, data) == 0 {
		t.Errorf("capacityBytes=%d, expected the first process to use the new file", capacityBytes)
	}
	first.Clear()
	if image, err := os.ReadFile(path); err != nil || bytes.Contains(image, data) || second.FindMissing(newTestKey(1), 1) == 0 {
		t.Errorf("err=%v, or the object is still there after Clear", err)
	}
}

func TestErasedObjectLeavesNoCopyInTheFile(t *testing.T) {
	config, path := newTestConfig(t)
	c, erased, kept := New(config), generateObject(0, 50_000), generateObject(1, 50_000)
	c.WriteBlocks(newTestKey(0), erased)
	c.WriteBlocks(newTestKey(1), kept)
	c.WriteBlocks(newTestKey(0), erased)
	c.EraseObjects(map[content.ID]bool{newTestKey(0).ID: true})
	image, err := os.ReadFile(path)
	for offset := 0; offset < len(erased); offset += 1000 {
		if err != nil || bytes.Contains(image, erased[offset:][:16]) {
			t.Fatalf("err=%v, or the file still has the bytes at offset=%d", err, offset)
		}
	}
	if c.FindMissing(newTestKey(0), 0b1111) != 0b1111 || readObject(t, c, 1, kept) != len(kept) {
		t.Error("expected only the erased object to be missing")
	}
}

func BenchmarkReadBlocks(b *testing.B) {
	config, _ := newTestConfig(b)
	config.SizeBytes = 512 << 20
	c, data := New(config), make([]byte, 128<<10)
	c.WriteBlocks(Key{}, make([]byte, 256<<20))
	b.SetBytes(int64(len(data)))
	for index := int64(0); b.Loop(); index += 8 {
		if length := c.ReadBlocks(Key{Index: index % (256 << 20 / BlockBytes)}, data); length != len(data) {
			b.Fatalf("length=%d, expected %d", length, len(data))
		}
	}
}
