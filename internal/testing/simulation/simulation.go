// Package simulation runs the production state machines under faults that are drawn from one seed.
//
// Invariant: a seed determines the whole schedule, so a failure replays exactly. The checkers
// see every signature and every disk, and do their own counting.
package simulation

import (
	"fmt"
	"io"
	"time"
)

// Property names a promise that a schedule can violate.
type Property string

// The properties of the epoch protocol.
const (
	// Agreement: at most one header of an epoch ever has enough commits for a certificate.
	Agreement Property = "agreement"
	// OperatorQuorum: a committed certificate has the signatures of a quorum of operators.
	OperatorQuorum Property = "operator-quorum"
	// Durability: a certified manifest holds every file that was saved before it.
	Durability Property = "durability"
	// NoSelfEvidence: no honest process signs evidence against itself, with any number of faults.
	NoSelfEvidence Property = "no-self-evidence"
	// NoDoubleSignature: two incarnations of an honest key never sign conflicting votes.
	NoDoubleSignature Property = "no-double-signature"
	// NoFalseAccusation: no honest process reports or distrusts an honest one.
	NoFalseAccusation Property = "no-false-accusation"
	// Liveness: after faults stop, every honest server commits every pending change and a new epoch.
	Liveness Property = "liveness"
)

// The properties of audits and repair, besides NoSelfEvidence and NoFalseAccusation.
const (
	// OperatorCount: a server's auditors, and the holders that justify a release, are distinct operators.
	OperatorCount Property = "operator-count"
	// RepairDeadline: a repair starts within 2 minutes of a file's audited holders becoming too few.
	RepairDeadline Property = "repair-deadline"
	// HolderThreshold: displacements leave every shard claimed by as many operators as the repair threshold.
	HolderThreshold Property = "holder-threshold"
	// Recovery: after faults stop, honest servers are verified, cheats have no holder credit, and
	// every file with an intact copy has more holders than the repair threshold.
	Recovery Property = "recovery"
)

// Violation is the first broken property of a schedule.
type Violation struct {
	Seed     uint64
	Property Property
	At       time.Duration
	Detail   string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("SEED=%d violates %s at %v: %s", v.Seed, v.Property, v.At, v.Detail)
}

// Counters counts what schedules exercised, by name, so that a test can tell that a fault took effect.
type Counters map[string]int

// Simulator runs schedules one at a time. It is not safe for concurrent use.
type Simulator struct {
	// Trace, if set, receives a line for each event.
	Trace    io.Writer
	Counters Counters
	memo     *Memo
}

// NewSimulator returns a simulator with empty counters.
func NewSimulator(memo *Memo) *Simulator { return &Simulator{Counters: Counters{}, memo: memo} }

// RunEpochSchedule runs the schedule of seed, and returns a *[Violation] or nil.
func (s *Simulator) RunEpochSchedule(seed uint64) error {
	return s.runEpochScenario(seed, drawScenario(seed))
}

func (s *Simulator) runEpochScenario(seed uint64, scenario scenario) error {
	w := s.newWorld(seed, scenario)
	w.runGossip()
	w.injectFaults()
	w.runUntil(w.scenario.faultDuration, nil)
	w.checkLiveness()
	return w.getResult()
}

// RunStorageSchedule runs the audit and repair schedule of seed, and returns a *[Violation] or nil.
func (s *Simulator) RunStorageSchedule(seed uint64) error {
	w := s.newStorageWorld(seed)
	w.injectFaults()
	w.runUntil(storageFaultDuration, nil)
	w.checkRecovery()
	return w.getResult()
}
