package audit

import (
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// The last 1/periodsPerMaxDelay of a trial has no challenge, so that every fetch precedes the queries.
	periodsPerMaxDelay = 5
	// delayCount limits on the time from a challenge to its fetch are tested, each half of the previous one.
	delayCount = 9
)

// hypotheses are the cheats that a trial is scored against: the share of the challenges for which they fetch from
// a verified holder, that share for a suspect, and the weight of each. A cheat may keep a file that it has fetched.
var hypotheses = []struct{ fetchShare, suspectFetchShare, weight float64 }{
	{0.1, 0.85, 0.3}, {0.1, 0.2, 0.1}, {0.35, 0.85, 0.2}, {0.35, 0.1, 0.05}, {0.8, 0.85, 0.3}, {0.8, 0.1, 0.05},
}

// ComputeTrialPeriod returns the longest duration of a trial (1 minute by default).
func ComputeTrialPeriod(policy *membership.Policy) time.Duration { return 2 * policy.AuditInterval }

// WitnessTrial sends a server challenges at secret times. Afterwards the other holders, its witnesses,
// say when they delivered each challenged chunk to anyone.
//
// Each time is a uniform draw that only the challenged server learns. Unless that server fetches the
// chunks, no testimony can depend on it, whatever the traffic and however many witnesses lie.
type WitnessTrial struct {
	Challenges []TrialChallenge
	// Period is the time from the start of the trial to the queries. Those must not wait for the
	// server's answers, since a witness could infer the time of the last challenge.
	Period time.Duration
}

// TrialChallenge asks for one chunk, at Offset from the start of its trial.
type TrialChallenge struct {
	// Holders are the other holders of the chunk.
	Holders   []int
	IsSuspect bool
	Offset    time.Duration
	// IsUnproven gives the challenge no coincidence: an honest server that has lost the file fetches it then.
	IsUnproven bool
}

// NewWitnessTrial draws the offset of each of challenges.
func NewWitnessTrial(random *rand.Rand, challenges []TrialChallenge, period time.Duration) *WitnessTrial {
	trial := &WitnessTrial{Challenges: challenges, Period: period}
	for index := range challenges {
		challenges[index].Offset = time.Duration(random.Int64N(int64(period - trial.ComputeMaxDelay())))
	}
	return trial
}

// ComputeMaxDelay returns the longest time after a challenge in which the trial notices a fetch.
func (t *WitnessTrial) ComputeMaxDelay() time.Duration { return t.Period / periodsPerMaxDelay }

// Testimony maps the index of each challenge to the offsets at which one witness delivered its chunk.
type Testimony map[int][]time.Duration

// Score returns how much better a cheat explains testimonies than chance does. For an honest server the
// expected value of that ratio is at most 1, for any testimonies. Those are by witness, and omit the
// witnesses that did not answer. suspectIndex is the challenge that seems fetched most, or -1.
func (t *WitnessTrial) Score(testimonies map[int]Testimony) (ratio float64, suspectIndex int) {
	ratios := make([][delayCount]float64, len(hypotheses))
	for index, hypothesis := range hypotheses {
		for delayIndex := range delayCount {
			ratios[index][delayIndex] = hypothesis.weight / delayCount
		}
	}
	suspectIndex, highestSum := -1, float64(delayCount)
	for challengeIndex, sent := range t.Challenges {
		coverage, coincidences := t.computeCoincidences(challengeIndex, testimonies)
		for index, hypothesis := range hypotheses {
			hitChance := hypothesis.fetchShare * coverage
			if sent.IsSuspect {
				hitChance = hypothesis.suspectFetchShare * coverage
			}
			for delayIndex, coincidence := range coincidences {
				ratios[index][delayIndex] *= 1 - hitChance + hitChance*coincidence
			}
		}
		if sum := sumValues(coincidences); sum > highestSum {
			suspectIndex, highestSum = challengeIndex, sum
		}
	}
	for _, byDelay := range ratios {
		ratio += sumValues(byDelay)
	}
	return ratio, suspectIndex
}

func sumValues(values [delayCount]float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// computeCoincidences returns the share of a challenge's holders that testified and, for each delay limit,
// the deliveries that follow the challenge within it, relative to their mean over all offsets.
// Each witness has the same total weight, so a liar that names many deliveries hides little.
func (t *WitnessTrial) computeCoincidences(index int, testimonies map[int]Testimony) (coverage float64, coincidences [delayCount]float64) {
	sent, maxDelay, deliveringCount := t.Challenges[index], t.ComputeMaxDelay(), 0
	for _, holder := range sent.Holders {
		testimony, hasAnswered := testimonies[holder]
		if !hasAnswered {
			continue
		}
		coverage += 1 / float64(len(sent.Holders))
		deliveringCount += min(len(testimony[index]), 1)
		for _, offset := range testimony[index] {
			for delayIndex := range coincidences {
				if !sent.IsUnproven && offset >= sent.Offset && offset < sent.Offset+maxDelay>>delayIndex {
					coincidences[delayIndex] += 1 / float64(len(testimony[index]))
				}
			}
		}
	}
	for delayIndex := range coincidences {
		coincidences[delayIndex] *= float64(t.Period-maxDelay) / float64(maxDelay>>delayIndex) / float64(max(deliveringCount, 1))
	}
	return coverage, coincidences
}
