package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// The bound on false failures follows from this: the mean over all times of a challenge is at most 1.
func TestNoTestimonyIsExpectedToRaiseTheScore(t *testing.T) {
	random, policy := rand.New(rand.NewPCG(1, 0)), membership.DefaultPolicy()
	for range 200 {
		testimonies := make([]Testimony, random.IntN(maxWitnessCount+1))
		for index := range testimonies {
			testimonies[index] = Testimony{}
			for range random.IntN(4) {
				testimonies[index][random.IntN(3)] = time.Duration(random.IntN(80)-10) * time.Second
			}
		}
		trial, total := NewWitnessTrial(random, 2, time.Duration(1+random.IntN(30))*time.Second, &policy), 0.0
		for slots := range trial.slotCount * trial.slotCount {
			trial.Challenges[0].Offset = time.Duration(slots/trial.slotCount) * trial.SlotDuration
			trial.Challenges[1].Offset = time.Duration(slots%trial.slotCount) * trial.SlotDuration
			total += trial.ComputeLikelihoodRatio(testimonies)
		}
		if actual := total / float64(trial.slotCount*trial.slotCount); actual > 1+1e-9 {
			t.Fatalf("testimonies=%v: meanRatio=%v, expected at most 1", testimonies, actual)
		}
	}
}
