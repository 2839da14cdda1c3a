package simulation

import (
	"math/rand/v2"
	"time"
)

const roundTimeout = time.Second

// scenario holds the parameters of one schedule. Each fault is switched on for some seeds only:
// a schedule with every fault at once makes too little progress to reach deep states.
type scenario struct {
	operatorCount int
	// isGrown leaves every operator but the first out of the genesis.
	isGrown bool
	// faultLimit bounds the operators that are Byzantine, cloned or without their voting state.
	faultLimit     int
	byzantineCount int
	// isBeyondLimit lets any number of disks be lost. Only NoSelfEvidence must hold then.
	isBeyondLimit bool
	// hasRestores restores servers of an archive whose voters tolerate no fault.
	hasRestores bool

	epochInterval, faultDuration, faultInterval time.Duration
	maxDelay                                    time.Duration
	lossRate, duplicationRate, stragglerRate    float64
	// maxWorkTime bounds the CPU time of building or checking a proposal with changes. It outlasts the faults, as maxDelay does.
	maxWorkTime time.Duration
	// crashRate is the probability of a crash within a step that signs or saves.
	crashRate float64
	faults    []faultKind
	changes   []changeKind
	// hasLargeChangeSets sends change sets through relays.
	hasLargeChangeSets bool
	// hasFullChangeSets gives each one the largest size.
	hasFullChangeSets bool
	// hasWrongSuspicion makes each process suspect live voters for the whole schedule.
	hasWrongSuspicion bool
	// hasCorruption makes the Byzantine operators change random fields of their messages.
	hasCorruption bool
}

func drawScenario(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	s := scenario{
		operatorCount: chooseOption(random, 1, 2, 3, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 7, 7, 7, 7, 4, 4, 5, 10),
		epochInterval: chooseOption(random, 300*time.Millisecond, time.Second, time.Second, time.Minute),
		faultDuration: chooseOption(random, 2*time.Second, 4*time.Second, 8*time.Second),
		faultInterval: chooseOption(random, 200*time.Millisecond, 500*time.Millisecond, 2*time.Second),
		maxDelay:      chooseOption(random, 5*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond),
		lossRate:      chooseOption(random, 0, 0, 0.02, 0.15), duplicationRate: chooseOption(random, 0, 0, 0.05),
		stragglerRate: chooseOption(random, 0, 0.02, 0.1), crashRate: chooseOption(random, 0, 0, 0.01, 0.05),
		isBeyondLimit: random.IntN(20) == 0, hasLargeChangeSets: random.IntN(30) == 0, hasWrongSuspicion: random.IntN(6) == 0,
	}
	for kind := range faultKindCount {
		if random.IntN(2) == 0 {
			s.faults = append(s.faults, kind)
		}
	}
	voterCount := s.operatorCount
	for _, kind := range []changeKind{addFile, addFile, claimVote, claimVote, admitOperator, removeOperator} {
		if random.IntN(5) < 2 && (kind != removeOperator || s.operatorCount > 2) {
			s.changes = append(s.changes, kind)
			if kind == removeOperator {
				voterCount--
			}
		}
	}
	s.faultLimit = (voterCount - 1) / 3
	s.byzantineCount = random.IntN(s.faultLimit + 1)
	return s
}

func chooseOption[T any](random *rand.Rand, options ...T) T {
	return options[random.IntN(len(options))]
}
