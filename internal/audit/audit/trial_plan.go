package audit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// The sizes of a small and of a large trial. journal/outsourcing.md has the alternatives.
const (
	smallSampleCount, largeSampleCount = 8, 24
	// MaxTrialChallengeCount bounds the challenges of one trial. Each has one sample.
	MaxTrialChallengeCount = largeSampleCount
	// SuspectSampleCount of those samples are one chunk of the suspect, if there is one.
	SuspectSampleCount = 4
	// Each witness costs a connection. A small trial without a suspect asks half of one shard's holders, within these limits.
	minWitnessCount, maxWitnessCount = 4, 32
)

// TrialPlan describes the next [WitnessTrial] of one server. Any plan is safe for an honest server.
type TrialPlan struct {
	// Suspect, unless it is zero, is a file that seemed fetched or was not proven. The trial starts with it.
	Suspect content.ID
	// IsLarge selects more samples, and all of their holders as witnesses.
	IsLarge bool
	Period  time.Duration

	// isOpening marks the first trial of an investigation that no trial of this auditor caused.
	isOpening bool
}

// CountSamples returns the number of challenges.
func (p TrialPlan) CountSamples() int {
	if p.IsLarge {
		return largeSampleCount
	}
	return smallSampleCount
}

// TrialShard is one shard that the tested server claims.
type TrialShard struct {
	Shard     uint32
	FileCount int
	// Holders are its other holders.
	Holders    []int
	HasSuspect bool

	coverage float64
}

// DrawWitnesses returns the holders of the suspect's shard or of a random one, and for a large trial those of
// further shards. It sorts shards, which is not empty, in the order in which to sample them: by the share of
// their holders that are witnesses, and otherwise at random.
func (p TrialPlan) DrawWitnesses(random *rand.Rand, shards []TrialShard) (witnesses []int) {
	random.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
	limit := minWitnessCount
	if index := slices.IndexFunc(shards, func(shard TrialShard) bool { return shard.HasSuspect }); index >= 0 {
		shards[0], shards[index], limit = shards[index], shards[0], len(shards[index].Holders)
	}
	limit = min(max(limit, len(shards[0].Holders)/2), maxWitnessCount)
	if p.IsLarge {
		limit = maxWitnessCount
	}
	for index, fileCount := 0, 0; index < len(shards) && fileCount < p.CountSamples(); index++ {
		holders := shards[index].Holders
		fileCount += shards[index].FileCount
		for _, position := range random.Perm(len(holders)) {
			if len(witnesses) < limit && !slices.Contains(witnesses, holders[position]) {
				witnesses = append(witnesses, holders[position])
			}
		}
	}
	for index := range shards {
		shard, witnessCount := &shards[index], 0
		for _, holder := range shard.Holders {
			if slices.Contains(witnesses, holder) {
				witnessCount++
			}
		}
		shard.coverage = float64(witnessCount) / float64(max(len(shard.Holders), 1))
	}
	slices.SortStableFunc(shards, func(a, b TrialShard) int { return cmp.Compare(b.coverage, a.coverage) })
	return witnesses
}
