// Package dataset generates file trees for tests and benchmarks.
//
// Invariant: a file's bytes depend only on its seed, its path and its size, so a checker can
// compute the expected bytes of any read without access to the files or the servers.
package dataset

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	filesPerDirectory = 1000
	// The log-normal distribution of MixedSizes has a mean of about 49 KiB and a p99 of 520 KiB.
	medianSizeBytes = 16 << 10
	sizeSigma       = 1.5
	maxSizeBytes    = 8 << 20
)

// File describes one generated file.
type File struct {
	Seed uint64 `json:"seed"`
	// Path is relative and /-separated.
	Path string `json:"path"`
	Size int64  `json:"size"`
	// ID is set by [Write].
	ID content.ID `json:"id"`
}

// SizeDistribution draws one file size in bytes.
type SizeDistribution func(random *rand.Rand) int64

// MixedSizes is log-normal with a median of 16 KiB, from 1 byte to 8 MiB.
func MixedSizes(random *rand.Rand) int64 {
	return min(maxSizeBytes, 1+int64(medianSizeBytes*math.Exp(sizeSigma*random.NormFloat64())))
}

// FixedSize gives every file sizeBytes.
func FixedSize(sizeBytes int64) SizeDistribution {
	return func(*rand.Rand) int64 { return sizeBytes }
}

// Plan returns fileCount files under the directory prefix. Different prefixes give different contents.
func Plan(seed uint64, prefix string, fileCount int, drawSize SizeDistribution) []File {
	random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", seed, prefix))))
	files := make([]File, fileCount)
	for index := range files {
		path := fmt.Sprintf("%s/%04d/%07d.bin", prefix, index/filesPerDirectory, index)
		files[index] = File{Seed: seed, Path: path, Size: drawSize(random)}
	}
	return files
}

// NewReader returns length bytes of the file, starting at offset.
func (f File) NewReader(offset, length int64) io.Reader {
	return io.LimitReader(keystreamReader{f.NewKeystream(offset)}, length)
}

// NewKeystream returns the stream that turns the file's bytes from offset into zeros.
func (f File) NewKeystream(offset int64) cipher.Stream {
	key := sha256.Sum256(fmt.Appendf(nil, "%d/%s", f.Seed, f.Path))
	block, _ := aes.NewCipher(key[:]) // The key size is valid.
	counter := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter)
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	return stream
}

// Open returns the whole file, as a publisher's source.
func (f File) Open() (io.ReadCloser, error) { return io.NopCloser(f.NewReader(0, f.Size)), nil }

type keystreamReader struct{ stream cipher.Stream }

func (r keystreamReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	r.stream.XORKeyStream(buffer, buffer)
	return len(buffer), nil
}

// ComputeSHA256 returns the hexadecimal SHA-256 of length bytes of the file, starting at offset.
func (f File) ComputeSHA256(offset, length int64) string {
	digest := sha256.New()
	_, _ = io.Copy(digest, f.NewReader(offset, length)) // Neither side can fail.
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// Write creates files under directory and sets the ID of each.
func Write(directory string, files []File) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range files {
		group.Go(func() error { return writeFile(directory, &files[index]) })
	}
	return group.Wait()
}

func writeFile(directory string, file *File) error {
	path := filepath.Join(directory, filepath.FromSlash(file.Path))
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	hasher := blake3.New(len(file.ID), nil)
	_, err = io.Copy(io.MultiWriter(output, hasher), file.NewReader(0, file.Size))
	file.ID = content.ID(hasher.Sum(nil))
	return errors.Join(err, output.Close())
}
