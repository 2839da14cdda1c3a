package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// The size of a witness trial. journal/outsourcing.md has the alternatives.
const (
	// TrialSampleCount samples, each of another file, are sent in trialChallengeCount challenges.
	TrialSampleCount    = 24
	trialChallengeCount = 4
	// maxWitnessCount bounds the holders that one trial asks. Each costs a connection.
	maxWitnessCount  = 6
	minTimeSlotCount = 4
)

// hypotheses are the cheats that a trial is scored against: the share of the challenges for which they
// fetch something from a witness, and the weight of each.
var hypotheses = []struct{ fetchShare, weight float64 }{{0.3, 0.8}, {0.9, 0.2}}

// ComputeTrialPeriod returns the time over which a trial's challenges are spread (1 minute by default).
func ComputeTrialPeriod(policy *membership.Policy) time.Duration { return 2 * policy.AuditInterval }

// DrawWitnesses returns the other holders of anchor, which is one of shards. It sorts shards by the
// number of those witnesses that hold them, most first and otherwise at random.
func DrawWitnesses(random *rand.Rand, anchor uint32, shards []uint32, listOtherHolders func(shard uint32) []int) []int {
	random.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
	witnesses := slices.Clone(listOtherHolders(anchor))
	random.Shuffle(len(witnesses), func(a, b int) { witnesses[a], witnesses[b] = witnesses[b], witnesses[a] })
	witnesses = witnesses[:min(len(witnesses), maxWitnessCount)]
	witnessCounts := map[uint32]int{}
	for _, shard := range shards {
		for _, holder := range listOtherHolders(shard) {
			if slices.Contains(witnesses, holder) {
				witnessCounts[shard]++
			}
		}
	}
	slices.SortStableFunc(shards, func(a, b uint32) int { return witnessCounts[b] - witnessCounts[a] })
	return witnesses
}

// WitnessTrial sends a server challenges at secret times. Afterwards the other holders, its witnesses,
// say when they first delivered each challenged chunk to anyone.
//
// Each time is a uniform draw that only the challenged server learns. Unless that server fetches the
// chunks, no testimony can depend on it, whatever the traffic and however many witnesses lie.
type WitnessTrial struct {
	// Challenges may share a time slot.
	Challenges   []TrialChallenge
	SlotDuration time.Duration
	slotCount    int
}

// TrialChallenge is sent at Offset from the start of its trial.
type TrialChallenge struct {
	Offset        time.Duration
	SampleIndexes []int
}

// NewWitnessTrial schedules sampleCount samples for a server that has so far answered within responseTime.
func NewWitnessTrial(random *rand.Rand, sampleCount int, responseTime time.Duration, policy *membership.Policy) *WitnessTrial {
	period := ComputeTrialPeriod(policy)
	// A delivery seems later by the time that the witness's answer travels: up to 150 ms by default.
	trial := &WitnessTrial{SlotDuration: min(responseTime*5/4+period/400, period/minTimeSlotCount)}
	trial.slotCount = int(period / trial.SlotDuration)
	for first := range min(sampleCount, trialChallengeCount) {
		next := TrialChallenge{Offset: time.Duration(random.IntN(trial.slotCount)) * trial.SlotDuration}
		for index := first; index < sampleCount; index += trialChallengeCount {
			next.SampleIndexes = append(next.SampleIndexes, index)
		}
		trial.Challenges = append(trial.Challenges, next)
	}
	return trial
}

// Testimony maps the index of each sample that one witness delivered to the offset of that delivery.
type Testimony map[int]time.Duration

// ComputeLikelihoodRatio returns how much better a cheat explains testimonies than chance does. For an
// honest server its expected value is at most 1, for any testimonies.
func (t *WitnessTrial) ComputeLikelihoodRatio(testimonies []Testimony) float64 {
	total := 0.0
	for _, hypothesis := range hypotheses {
		ratio := hypothesis.weight
		for _, sent := range t.Challenges {
			ratio *= 1 - hypothesis.fetchShare + hypothesis.fetchShare*t.computeCoincidence(sent, testimonies)
		}
		total += ratio
	}
	return total
}

// computeCoincidence returns the deliveries in the slot of sent, relative to the mean of all slots.
// Each witness has the same total weight, so a liar that names many deliveries hides little.
func (t *WitnessTrial) computeCoincidence(sent TrialChallenge, testimonies []Testimony) float64 {
	weightInSlot, witnessCount := 0.0, 0
	for _, testimony := range testimonies {
		countInSlot, count := 0, 0
		for _, index := range sent.SampleIndexes {
			offset, isDelivered := testimony[index]
			if !isDelivered {
				continue
			}
			count++
			if t.isInSlot(sent, offset) {
				countInSlot++
			}
		}
		if count > 0 {
			weightInSlot += float64(countInSlot) / float64(count)
			witnessCount++
		}
	}
	return weightInSlot * float64(t.slotCount) / float64(max(witnessCount, 1))
}

func (t *WitnessTrial) isInSlot(sent TrialChallenge, offset time.Duration) bool {
	return offset >= sent.Offset && offset < sent.Offset+t.SlotDuration
}

// FindCoincidentSample returns the lowest index of a sample that was delivered in the slot of its challenge.
func (t *WitnessTrial) FindCoincidentSample(testimonies []Testimony) (lowest int, found bool) {
	for _, testimony := range testimonies {
		for index, offset := range testimony {
			if t.isInSlot(t.Challenges[index%trialChallengeCount], offset) && (!found || index < lowest) {
				lowest, found = index, true
			}
		}
	}
	return lowest, found
}
