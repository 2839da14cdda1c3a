package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// The bound on false failures follows from this: the mean over all times of the challenges is at most 1.
func TestNoTestimonyIsExpectedToRaiseTheScore(t *testing.T) {
	// With this period, the shortest delay limit is 1 ns, so the test can try every offset.
	const period = periodsPerMaxDelay << (delayCount - 1) * time.Nanosecond
	for _, challengeCount := range []int{1, 2} {
		random := rand.New(rand.NewPCG(1, 0))
		for range 200 {
			testimonies := map[int]Testimony{}
			for witness := range random.IntN(7) {
				testimonies[witness] = Testimony{}
				for index := range challengeCount {
					for range random.IntN(4) {
						testimonies[witness][index] = append(testimonies[witness][index], time.Duration(random.Int64N(int64(2*period)))-period/2)
					}
				}
			}
			challenges := make([]TrialChallenge, challengeCount)
			for index := range challenges {
				challenges[index] = TrialChallenge{Holders: random.Perm(6)[:1+random.IntN(6)], IsSuspect: random.IntN(2) == 0}
			}
			if actual := computeMeanRatio(NewWitnessTrial(random, challenges, period), testimonies); actual > 1+1e-9 {
				t.Fatalf("challengeCount=%d testimonies=%v: meanRatio=%v, expected at most 1", challengeCount, testimonies, actual)
			}
		}
	}
}

// computeMeanRatio returns the mean of Score over every combination of offsets.
func computeMeanRatio(trial *WitnessTrial, testimonies map[int]Testimony) float64 {
	shares := make([]map[time.Duration]float64, len(trial.Challenges))
	for index := range shares {
		shares[index] = groupOffsets(trial, index, testimonies)
	}
	var computeMean func(index int) float64
	computeMean = func(index int) (mean float64) {
		if index == len(shares) {
			mean, _ = trial.Score(testimonies)
			return mean
		}
		for offset, share := range shares[index] {
			trial.Challenges[index].Offset = offset
			mean += share * computeMean(index+1)
		}
		return mean
	}
	return computeMean(0)
}

// groupOffsets returns offsets of challenge index, and the share of all offsets that each represents. Two challenges
// have a million combinations, so in such a trial one offset represents all that have the same coincidences.
func groupOffsets(trial *WitnessTrial, index int, testimonies map[int]Testimony) map[time.Duration]float64 {
	shares, representatives := map[time.Duration]float64{}, map[[delayCount]float64]time.Duration{}
	offsetCount := trial.Period - trial.ComputeMaxDelay()
	for offset := range offsetCount {
		trial.Challenges[index].Offset = offset
		_, coincidences := trial.computeCoincidences(index, testimonies)
		if _, isKnown := representatives[coincidences]; !isKnown || len(trial.Challenges) == 1 {
			representatives[coincidences] = offset
		}
		shares[representatives[coincidences]] += 1 / float64(offsetCount)
	}
	return shares
}

func TestFetchAfterAnUnprovenChallengeIsNoCoincidence(t *testing.T) {
	for _, isUnproven := range []bool{false, true} {
		trial := NewWitnessTrial(rand.New(rand.NewPCG(1, 0)), []TrialChallenge{{Holders: []int{0}, IsUnproven: isUnproven}}, time.Minute)
		ratio, suspectIndex := trial.Score(map[int]Testimony{0: {0: {trial.Challenges[0].Offset}}})
		if (ratio < 1) != isUnproven || (suspectIndex < 0) != isUnproven {
			t.Errorf("isUnproven=%v: ratio=%v suspectIndex=%d, expected a coincidence only with a proof", isUnproven, ratio, suspectIndex)
		}
	}
}

func TestUnreachableWitnessesDoNotClearAServer(t *testing.T) {
	trial := NewWitnessTrial(rand.New(rand.NewPCG(1, 0)), []TrialChallenge{{Holders: []int{0, 1}}}, time.Minute)
	if actual, _ := trial.Score(nil); actual < 1-1e-9 {
		t.Errorf("ratio=%v without any testimony, expected 1", actual)
	}
}

func TestFalseAccusationsStartOneInvestigationInEachTermOfAnAuditor(t *testing.T) {
	var test OutsourcingTest
	policy, startTime, trialCount := membership.DefaultPolicy(), time.Unix(0, 0), 0
	for elapsed := time.Duration(0); elapsed < 70*time.Minute; elapsed += time.Minute {
		test.RecordAccusation(Accusation{}, startTime.Add(elapsed), &policy)
		if test.IsInvestigating() {
			trialCount++
			test.RecordTrial(TrialResult{Plan: test.PlanTrial(false, &policy), LikelihoodRatio: 0.3})
		}
	}
	if trialCount != 3 || test.IsFailed() {
		t.Errorf("trialCount=%d isFailed=%v, expected 3 trials and no failure", trialCount, test.IsFailed())
	}
}

func TestPendingAccusationBecomesUndecidedOnceServerIsUnverified(t *testing.T) {
	policy, now := membership.DefaultPolicy(), time.Unix(1_800_000_000, 0)
	var test OutsourcingTest
	if !test.RecordAccusation(Accusation{}, now, &policy) || test.IsUndecided() {
		t.Fatal("expected an investigation that waits for a passed audit")
	}
	if test.RecordAccusation(Accusation{IsUnverified: true}, now.Add(time.Second), &policy) || !test.IsUndecided() {
		t.Fatal("expected the same investigation, with a trial that runs despite failed audits")
	}
	test.RecordTrial(TrialResult{Plan: test.PlanTrial(false, &policy), LikelihoodRatio: 0.01})
	if test.RecordAccusation(Accusation{IsUnverified: true}, now.Add(time.Minute), &policy) || test.IsUndecided() {
		t.Error("a repeated accusation reopened the investigation")
	}
}
