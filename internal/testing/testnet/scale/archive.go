// Package scale fills and loads an archive of millions of files from several machines.
//
// Invariant: a file's path, size and bytes follow from the seed and its index, so the machines
// exchange no file list, and every reader can check every answer.
package scale

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	medianSmallBytes = 1536
	maxSmallBytes    = 256 << 10
	// One file in largeFileInterval has from minLargeBytes to four times that.
	largeFileInterval = 20_000
	minLargeBytes     = 4 << 20
	filesPerDirectory = 1000
)

// Archive is a generated set of files.
type Archive struct {
	Seed      uint64
	FileCount int
	// FileBytes, if not 0, is the size of every file.
	FileBytes int64
}

// DescribeFile returns the file with the given index.
func (a Archive) DescribeFile(index int) dataset.File {
	random := rand.New(rand.NewPCG(a.Seed, uint64(index)))
	size := min(maxSmallBytes, 1+int64(medianSmallBytes*math.Exp(random.NormFloat64())))
	if a.FileBytes > 0 {
		size = a.FileBytes
	} else if random.IntN(largeFileInterval) == 0 {
		size = minLargeBytes + random.Int64N(3*minLargeBytes)
	}
	directory := index / filesPerDirectory
	path := fmt.Sprintf("archive-%d/collection-%03d/series-%02d/sample-%07d.dat", a.Seed, directory/50, directory%50, index)
	return dataset.File{Seed: a.Seed, Path: path, Size: size}
}

// drawIndex draws a rank k with a probability close to 1/k, and scatters the ranks over the indexes.
func (a Archive) drawIndex(random *rand.Rand) int {
	const scatteringPrime = 2_147_483_647
	rank := int(math.Pow(float64(a.FileCount+1), random.Float64())) - 1
	return min(rank, a.FileCount-1) * scatteringPrime % a.FileCount
}

// PopulateResult describes one publisher's part.
type PopulateResult struct {
	// FileCount and ByteCount total the files that were not yet in the archive.
	FileCount int     `json:"file_count"`
	ByteCount int64   `json:"byte_count"`
	Seconds   float64 `json:"seconds"`
}

func (r PopulateResult) String() string {
	return fmt.Sprintf("certified %d files, %.1f MB, in %.1f s: %.0f files/s, %.1f MB/s",
		r.FileCount, float64(r.ByteCount)/1e6, r.Seconds, float64(r.FileCount)/r.Seconds, float64(r.ByteCount)/1e6/r.Seconds)
}

// Populate publishes one of partCount equal ranges of the archive. Repeating it resumes.
func (a Archive) Populate(ctx context.Context, publisher *client.Publisher, part, partCount int, options client.PublishOptions) (PopulateResult, error) {
	var files []client.SourceFile
	for index := a.FileCount * part / partCount; index < a.FileCount*(part+1)/partCount; index++ {
		files = append(files, load.NewSourceFile(a.DescribeFile(index)))
	}
	startTime := time.Now()
	published, err := publisher.Publish(ctx, files, options)
	result := PopulateResult{Seconds: time.Since(startTime).Seconds()}
	for _, file := range published.Files {
		if file.Action != client.ActionUnchanged {
			result.FileCount, result.ByteCount = result.FileCount+1, result.ByteCount+file.Size
		}
	}
	return result, err
}
