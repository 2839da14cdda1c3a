package audit

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// The size of a witness trial. journal/outsourcing.md has the alternatives.
const (
	// CandidateCount is the number of chunks that witnesses are asked about: the samples and the decoys.
	CandidateCount = 64
	// ClusterFileCount is the number of files, in neighboring shards, from which candidates are drawn.
	// Neighboring shards keep the witnesses few.
	ClusterFileCount = 16
	// MaxWitnessCount bounds the holders that one trial asks.
	MaxWitnessCount = 6
)

// hypotheses are the cheats that a trial is scored against: the share of a cluster's chunks that
// they fetch from the witnesses, and the weight of each.
var hypotheses = []struct{ fetchedShare, weight float64 }{{0.15, 0.9}, {0.8, 0.1}}

// WitnessTrial hides the samples of one challenge among decoys. The other holders, its witnesses, then
// say which candidates they delivered while the challenge was open.
//
// The samples are a uniform draw from the candidates, and only the challenged server learns them. Unless it
// fetches them, no answer can depend on which they are, whatever the traffic and however the witnesses lie.
type WitnessTrial struct {
	Candidates []challenge.Sample
	// SampleIndexes are the candidates that are challenged.
	SampleIndexes []int
}

// NewWitnessTrial draws the candidates from cluster, which is not empty, uniformly by file.
func NewWitnessTrial(random *rand.Rand, cluster []content.Object, sampleCount int) *WitnessTrial {
	trial := &WitnessTrial{Candidates: make([]challenge.Sample, CandidateCount), SampleIndexes: random.Perm(CandidateCount)[:sampleCount]}
	for index := range trial.Candidates {
		object := cluster[random.IntN(len(cluster))]
		trial.Candidates[index] = challenge.Sample{ID: object.ID, Index: random.Int64N(content.ChunkCount(object.Size))}
	}
	return trial
}

// WitnessQuery names a witness, and the candidates that it holds.
type WitnessQuery struct {
	Server           int
	CandidateIndexes []int
}

// DrawQueries draws witnesses in proportion to the candidates that they hold. It does not look at
// SampleIndexes. listWitnesses returns the holders of a file, except the challenged server.
func (t *WitnessTrial) DrawQueries(random *rand.Rand, listWitnesses func(content.ID) []int) []WitnessQuery {
	var servers []int
	candidateIndexes := map[int][]int{}
	for index, candidate := range t.Candidates {
		for _, server := range listWitnesses(candidate.ID) {
			servers = append(servers, server)
			candidateIndexes[server] = append(candidateIndexes[server], index)
		}
	}
	var queries []WitnessQuery
	for len(servers) > 0 && len(queries) < MaxWitnessCount {
		drawn := servers[random.IntN(len(servers))]
		queries = append(queries, WitnessQuery{drawn, candidateIndexes[drawn]})
		servers = slices.DeleteFunc(servers, func(server int) bool { return server == drawn })
	}
	return queries
}

// ComputeLikelihoodRatio returns how much better a cheat explains answers than chance does. Each
// answer has a bit for each candidate that one witness delivered. For an honest server the ratio's
// expected value is at most 1, for any answers.
func (t *WitnessTrial) ComputeLikelihoodRatio(answers []uint64) float64 {
	// Each witness has the same total weight, so one that names much hides little.
	var weights [CandidateCount]float64
	for _, answer := range answers {
		for rest := answer; rest != 0; rest &= rest - 1 {
			weights[bits.TrailingZeros64(rest)] += 1 / float64(bits.OnesCount64(answer))
		}
	}
	ratio := 0.0
	for _, hypothesis := range hypotheses {
		ratio += hypothesis.weight * t.computeRatio(weights, hypothesis.fetchedShare)
	}
	return ratio
}

// computeRatio compares each sample's weight with the mean of the candidates that it could have been.
func (t *WitnessTrial) computeRatio(weights [CandidateCount]float64, fetchedShare float64) float64 {
	ratio := 1.0
	for drawnCount, index := range t.SampleIndexes {
		total, relativeWeight := 0.0, 0.0
		for _, weight := range weights {
			total += weight
		}
		if total > 0 {
			relativeWeight = weights[index] * float64(CandidateCount-drawnCount) / total
		}
		ratio *= 1 - fetchedShare + fetchedShare*relativeWeight
		weights[index] = 0
	}
	return ratio
}
