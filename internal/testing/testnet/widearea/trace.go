package widearea

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const (
	// mediumFileBytes ends the middle size class.
	mediumFileBytes = 4 << 20
	// One file of popularLargeBytes or more is among the popularRankCount most read.
	popularLargeBytes = 16 << 20
	popularRankCount  = 20
	// A few popular files decide the mean read, so popularity is drawn until that is within
	// meanReadTolerance of meanReadBytes: half of the live links' capacity at the reference rate.
	meanReadBytes      = 1.12e6
	meanReadTolerance  = 0.05
	maxPopularityDraws = 200
	crowdCapacityShare = 0.25
	bytesPerMegabit    = 1e6 / 8
)

// readerKind says who performs a request.
type readerKind uint8

const (
	kindWarm readerKind = iota
	kindOneShot
	kindPlain
	// kindCrowd is a warm reader of the crowd's file.
	kindCrowd
	kindSave
	kindCount
)

func (k readerKind) String() string {
	return [kindCount]string{"warm", "one-shot", "plain", "crowd", "save"}[k]
}

// request is one row of a trace.
type request struct {
	offset time.Duration
	kind   readerKind
	file   dataset.File
	// The answer is length bytes of file from firstByte or, if isMiss, that there is no such file.
	firstByte, length int64
	isMiss            bool
}

func (r request) formatRange() string {
	if r.length == r.file.Size {
		return ""
	}
	return fmt.Sprintf("%d-%d", r.firstByte, r.firstByte+r.length-1)
}

// popularity holds files by rank, and the cumulative weight of each rank.
type popularity struct {
	files             []dataset.File
	cumulativeWeights []float64
}

func (s Scenario) drawPopularity(files Files) (popularity, error) {
	var p popularity
	totalWeight := 0.0
	for index := range files.FileCount {
		if file := files.describeFile(index); s.RangeBytes == 0 || file.Size > mediumFileBytes {
			p.files = append(p.files, file)
			totalWeight += math.Pow(float64(len(p.files)), -s.ZipfExponent)
			p.cumulativeWeights = append(p.cumulativeWeights, totalWeight)
		}
	}
	if len(p.files) == 0 {
		return p, fmt.Errorf("range-bytes needs a file above %d bytes, and files=%d has none", mediumFileBytes, files.FileCount)
	}
	random := s.newRandom("popularity")
	for range maxPopularityDraws {
		random.Shuffle(len(p.files), p.swapRanks)
		largeRank := slices.IndexFunc(p.files, func(file dataset.File) bool { return file.Size >= popularLargeBytes })
		if largeRank >= popularRankCount {
			p.swapRanks(largeRank, random.IntN(popularRankCount))
		}
		if s.RangeBytes > 0 || math.Abs(p.computeMeanBytes()/meanReadBytes-1) <= meanReadTolerance {
			break
		}
	}
	return p, nil
}

func (p popularity) swapRanks(a, b int) { p.files[a], p.files[b] = p.files[b], p.files[a] }

func (p popularity) computeMeanBytes() float64 {
	sum, previousWeight := 0.0, 0.0
	for rank, weight := range p.cumulativeWeights {
		sum += (weight - previousWeight) * float64(p.files[rank].Size)
		previousWeight = weight
	}
	return sum / previousWeight
}

func (p popularity) drawFile(random *rand.Rand) dataset.File {
	rank, _ := slices.BinarySearch(p.cumulativeWeights, random.Float64()*p.cumulativeWeights[len(p.files)-1])
	return p.files[rank]
}

// drawArrivals returns the times of a Poisson process from start to end.
func drawArrivals(random *rand.Rand, perSecond float64, start, end time.Duration) (offsets []time.Duration) {
	for seconds := start.Seconds() + random.ExpFloat64()/perSecond; seconds < end.Seconds(); seconds += random.ExpFloat64() / perSecond {
		offsets = append(offsets, time.Duration(seconds*float64(time.Second)))
	}
	return offsets
}

// drawTrace returns the reads of one group, in no order.
func (s Scenario) drawTrace(p popularity, servers []testnet.Server, group readerGroup) (requests []request) {
	random := s.newRandom("trace", group.index)
	perSecond := readsPerServerSecond * float64(len(servers)) * s.RateMultiple * group.share
	offsets := drawArrivals(random, perSecond, 0, s.Duration)
	if s.Event == eventBurst {
		offsets = append(offsets, drawArrivals(random, perSecond*(s.BurstMultiple-1), s.EventStart, s.getEventEnd())...)
	}
	for _, offset := range offsets {
		requests = append(requests, s.drawRead(random, p, offset))
	}
	if s.Event == eventCrowd {
		file, capacity := s.describeCrowdFile(), 0.0
		for _, server := range servers {
			capacity += float64(server.LinkMbit) * bytesPerMegabit
		}
		for _, offset := range drawArrivals(random, crowdCapacityShare*capacity*group.share/float64(file.Size), s.EventStart, s.getEventEnd()) {
			requests = append(requests, request{offset: offset, kind: kindCrowd, file: file, length: file.Size})
		}
	}
	return requests
}

func (s Scenario) drawRead(random *rand.Rand, p popularity, offset time.Duration) request {
	read := request{offset: offset, file: p.drawFile(random)}
	switch draw := random.Float64(); {
	case draw < s.OneShotFraction:
		read.kind = kindOneShot
	case draw < s.OneShotFraction+s.PlainFraction:
		read.kind = kindPlain
	}
	switch {
	case random.Float64() < s.MissFraction:
		read.file = dataset.File{Path: read.file.Path + ".absent"}
		read.isMiss = true
	case s.RangeBytes > 0:
		read.firstByte = random.Int64N(read.file.Size - s.RangeBytes + 1)
		read.length = s.RangeBytes
	default:
		read.length = read.file.Size
	}
	return read
}

func (s Scenario) describeCrowdFile() dataset.File {
	return dataset.File{Seed: s.Seed, Path: fmt.Sprintf("releases/%d-%d.dat", s.Seed, s.CrowdFileBytes), Size: s.CrowdFileBytes}
}
