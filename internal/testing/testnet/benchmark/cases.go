package benchmark

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	rangeBytes   = 4 << 10
	hotFileBytes = 64 << 10
)

// accessPattern selects which bytes a case reads.
type accessPattern int

const (
	// zipfPattern reads whole files. The file of rank k has popularity 1/k.
	zipfPattern accessPattern = iota
	// hotPattern sends half of the measured reads to one file that is saved just before them.
	hotPattern
	// oncePattern reads each file once, after evicting it from the page cache.
	oncePattern
	// rangePattern reads rangeBytes at a uniformly random offset of a uniformly random file.
	rangePattern
)

// readCase is one row of the report.
type readCase struct {
	name           string
	specifyDataset func(Options) datasetSpec
	pattern        accessPattern
	// inject, if set, hits a further tenth of the servers during the case, and revert undoes it.
	inject, revert func(network *testnet.Network, names ...string) error
}

var readCases = []readCase{
	{name: "mixed", specifyDataset: specifyMixed},
	{name: "1mib", specifyDataset: specifyLarge},
	{name: "hot", specifyDataset: specifyMixed, pattern: hotPattern},
	{name: "cold", specifyDataset: specifyCold, pattern: oncePattern},
	{name: "range-1mib", specifyDataset: specifyLarge, pattern: rangePattern},
	{name: "range-huge", specifyDataset: specifyHuge, pattern: rangePattern},
	{name: "pause", specifyDataset: specifyMixed, inject: (*testnet.Network).Pause, revert: (*testnet.Network).Resume},
	{name: "partition", specifyDataset: specifyMixed, inject: (*testnet.Network).Partition,
		revert: func(network *testnet.Network, _ ...string) error { return network.Heal() }},
	{name: "kill", specifyDataset: specifyMixed, inject: (*testnet.Network).Kill, revert: (*testnet.Network).Start},
}

func selectReadCases(names []string) []readCase {
	var cases []readCase
	for _, name := range names {
		if index := slices.IndexFunc(readCases, func(candidate readCase) bool { return candidate.name == name }); index >= 0 {
			cases = append(cases, readCases[index])
		}
	}
	return cases
}

// plannedRead is one read with what is needed to check its answer.
type plannedRead struct {
	startOffset    time.Duration
	file           *dataset.File
	byHash         bool
	offset, length int64
}

func (p plannedRead) buildRequest() load.Request {
	request := load.Request{Offset: p.startOffset, Reference: p.file.Path}
	if p.byHash {
		request.Reference = "blake3:" + p.file.ID.String()
	}
	if p.length != p.file.Size {
		request.ByteRange = fmt.Sprintf("%d-%d", p.offset, p.offset+p.length-1)
	}
	return request
}

// planReads returns Poisson arrivals in time order, half by path and half by hash. The rate rises
// linearly during the first half of the warm-up. oncePattern ends early if it runs out of files,
// and spends at most a tenth of them on the warm-up.
func planReads(options Options, pattern accessPattern, files []dataset.File, hotFile *dataset.File) []plannedRead {
	random := rand.New(rand.NewPCG(options.Seed, uint64(pattern)))
	cumulativeWeights, totalWeight := make([]float64, len(files)), 0.0
	for index := range files {
		totalWeight += 1 / float64(index+1)
		cumulativeWeights[index] = totalWeight
	}
	onceOrder := random.Perm(len(files))
	var reads []plannedRead
	for startOffset := time.Duration(0); ; {
		startOffset += time.Duration(random.ExpFloat64() * float64(time.Second) / float64(options.Rate))
		if startOffset >= options.WarmupDuration+options.Duration || (pattern == oncePattern && len(reads) == len(files)) {
			return reads
		}
		isWarmup := startOffset < options.WarmupDuration
		if isWarmup && random.Float64()*float64(options.WarmupDuration) > 2*float64(startOffset) {
			continue
		}
		read := plannedRead{startOffset: startOffset.Truncate(time.Microsecond), byHash: random.IntN(2) == 0}
		switch {
		case pattern == oncePattern && isWarmup && len(reads) >= len(files)/10:
			continue
		case pattern == oncePattern:
			read.file = &files[onceOrder[len(reads)]]
		case pattern == rangePattern:
			read.file = &files[random.IntN(len(files))]
		case pattern == hotPattern && !isWarmup && random.IntN(2) == 0:
			read.file = hotFile
		default:
			read.file = &files[sort.SearchFloat64s(cumulativeWeights, random.Float64()*totalWeight)]
		}
		read.length = read.file.Size
		if pattern == rangePattern {
			read.offset, read.length = random.Int64N(read.file.Size-rangeBytes+1), rangeBytes
		}
		reads = append(reads, read)
	}
}
