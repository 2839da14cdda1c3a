package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// schedule holds the clock, the randomness and the outcome of one run.
type schedule struct {
	*Simulator
	eventQueue
	seed      uint64
	random    *rand.Rand
	violation *Violation
	isOver    bool
}

func (s *Simulator) newSchedule(seed uint64) *schedule {
	return &schedule{Simulator: s, seed: seed, random: rand.New(rand.NewPCG(seed, 1))}
}

// reportViolation ends the schedule.
func (s *schedule) reportViolation(property Property, format string, arguments ...any) {
	if !s.isOver {
		s.isOver, s.violation = true, &Violation{Seed: s.seed, Property: property, At: s.now, Detail: fmt.Sprintf(format, arguments...)}
	}
}

// getResult returns the violation, or nil.
func (s *schedule) getResult() error {
	s.Counters["events"] += s.eventCount
	if s.violation != nil {
		return s.violation
	}
	return nil
}

// runUntil runs events until deadline, a violation, or isDone, which may be nil.
func (s *schedule) runUntil(deadline time.Duration, isDone func() bool) {
	for !s.isOver && (isDone == nil || !isDone()) && s.runNext(deadline) {
		continue
	}
}

func (s *schedule) trace(format string, arguments ...any) {
	if s.Trace != nil {
		fmt.Fprintf(s.Trace, "%12.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// record counts and traces a noteworthy event.
func (s *schedule) record(name string, serverIndex int) {
	s.Counters[name]++
	s.trace("%s: server %d", name, serverIndex)
}

func (s *schedule) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *schedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit))) + 1
}
