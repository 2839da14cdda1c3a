package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// The bound on false failures follows from this: the mean over all times of a challenge is at most 1.
func TestNoTestimonyIsExpectedToRaiseTheScore(t *testing.T) {
	// With this period, the shortest delay limit is 1 ns, so the test can try every offset.
	const period = periodsPerMaxDelay << (delayCount - 1) * time.Nanosecond
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		testimonies := map[int]Testimony{}
		for witness := range random.IntN(7) {
			testimonies[witness] = Testimony{}
			for range random.IntN(4) {
				testimonies[witness][0] = append(testimonies[witness][0], time.Duration(random.Int64N(int64(2*period)))-period/2)
			}
		}
		trial := NewWitnessTrial(random, []TrialChallenge{{Holders: random.Perm(6)[:1+random.IntN(6)], IsSuspect: random.IntN(2) == 0}}, period)
		offsetCount, total := period-trial.ComputeMaxDelay(), 0.0
		for trial.Challenges[0].Offset = range offsetCount {
			ratio, _ := trial.Score(testimonies)
			total += ratio
		}
		if actual := total / float64(offsetCount); actual > 1+1e-9 {
			t.Fatalf("testimonies=%v: meanRatio=%v, expected at most 1", testimonies, actual)
		}
	}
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
