package dataset

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

const (
	minScale = 0.0001
	maxScale = 100
	// chunksPerAxis is the number of entries in a directory of a Zarr-like tree.
	chunksPerAxis = 32
	// filesPerSubject is the number of files in a directory of any other tree.
	filesPerSubject = 20
)

// shape describes a data set at a scale of 1.
type shape struct {
	fileCount, byteCount float64
	// sigma is that of the log-normal file sizes.
	sigma      float64
	formatPath func(index int) string
}

var shapes = map[string]shape{
	"large":   {1, 1 << 30, 0, formatSubjectPath},
	"mixed":   {2900, 650e6, 2, formatSubjectPath},
	"chunks":  {37_000, 366e6, 0.5, formatChunkPath},
	"flat":    {12_000, 12e6, 0.5, strconv.Itoa},
	"million": {1e6, 25e9, 0.5, formatChunkPath},
}

func formatSubjectPath(index int) string {
	return fmt.Sprintf("subject-%04d/run-%02d.dat", index/filesPerSubject, index%filesPerSubject)
}

func formatChunkPath(index int) string {
	return fmt.Sprintf("0/%d/%d/%d", index/chunksPerAxis/chunksPerAxis, index/chunksPerAxis%chunksPerAxis, index%chunksPerAxis)
}

// Specification selects a data set as SHAPE or SHAPE:SCALE. The scale multiplies the bytes, and the
// number of files unless the shape has only one.
type Specification string

// Name returns a valid specification as a path segment.
func (s Specification) Name() string { return strings.ReplaceAll(string(s), ":", "-") }

// Validate checks that the shape exists, and that the scale is in its range.
func (s Specification) Validate() error {
	_, err := s.parseShape()
	return err
}

func (s Specification) parseShape() (shape, error) {
	name, scaleText, isScaled := strings.Cut(string(s), ":")
	if !isScaled {
		scaleText = "1"
	}
	scaled, isKnown := shapes[name]
	scale, err := strconv.ParseFloat(scaleText, 64)
	if !isKnown || err != nil || !(scale >= minScale && scale <= maxScale) {
		return shape{}, fmt.Errorf("data set %q must be SHAPE or SHAPE:SCALE, with a shape in %v and a scale from %v to %v",
			s, slices.Sorted(maps.Keys(shapes)), minScale, maxScale)
	}
	scaled.byteCount *= scale
	if scaled.fileCount > 1 {
		scaled.fileCount = max(1, math.Round(scaled.fileCount*scale))
	}
	return scaled, nil
}

// Plan returns the files of a valid specification under the directory prefix. Their sizes are evenly
// spaced quantiles in random order, so every seed gives the same total.
func (s Specification) Plan(seed uint64, prefix string) []File {
	scaled, _ := s.parseShape() // An invalid one has no files.
	weights, totalWeight := make([]float64, int(scaled.fileCount)), 0.0
	for index := range weights {
		weights[index] = math.Exp(scaled.sigma * math.Sqrt2 * math.Erfinv((2*float64(index)+1)/scaled.fileCount-1))
		totalWeight += weights[index]
	}
	files := make([]File, len(weights))
	for index, rank := range rand.New(rand.NewPCG(seed, 0)).Perm(len(files)) {
		size := math.Ceil(scaled.byteCount * weights[rank] / totalWeight)
		files[index] = File{Seed: seed, Path: prefix + "/" + scaled.formatPath(index), Size: int64(size)}
	}
	return files
}
