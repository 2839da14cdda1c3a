// Package deadline holds the rules by which a voter signs freshness statements and acknowledges epochs.
//
// Invariant: once [State.Acknowledge] has returned a wait for an epoch, every statement that this voter
// has signed or will sign for an earlier epoch ends within that wait. Every "now" is a reading of one
// monotonic clock, so a step of the wall clock shortens no wait. Nothing here performs I/O.
package deadline

import (
	"errors"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
)

// NonceRemaining is the argument of [State.Sign] for a statement with a nonce. Its verifier needs no
// margin for an offset between clocks, so half of the margin remains for their rates.
const NonceRemaining = freshness.NonceLifetime - freshness.ClockMargin/2

// The refusals of [State.Sign].
var (
	ErrExpiry     = errors.New("the expiry is not within the lifetime of a statement")
	ErrRestarting = errors.New("the voter has not finished Restart")
	ErrUnverified = errors.New("the voter has not verified the epoch")
	// ErrLocked means that a later epoch may have been certified without this voter's knowledge.
	ErrLocked     = errors.New("the voter awaits the epoch of its lock")
	ErrSuperseded = errors.New("the expiry is after the deadline of a later epoch")
)

// entry says that no statement for an epoch before epoch expires after deadline.
type entry struct {
	epoch    uint64
	deadline time.Duration
}

// Lock is a header that the voter has locked.
type Lock struct {
	Epoch         uint64
	ChangesVoters bool
	// IsSoleSigner means that this voter's statement is a certificate by itself. No voter may then lie, and one
	// that is cut off after its commit would otherwise deny the certified epoch for as long as that lasts.
	IsSoleSigner bool
}

// State is one process of one voter. It is not safe for concurrent use.
type State struct {
	// entries is in ascending order of epoch, and ends with the newest verified one.
	entries []entry
	// horizon is the latest expiry of a statement of this voter, of its earlier processes and of former voters.
	horizon time.Duration
	// minEpoch is the earliest epoch that may be signed.
	minEpoch uint64
	// lock is the newest lock, and lockedAt the time of the first in its epoch.
	lock         Lock
	lockedAt     time.Duration
	hasRestarted bool
	// advancedAt is when the newest epoch was verified, and acknowledgedEpoch the highest argument of Acknowledge.
	advancedAt        time.Duration
	acknowledgedEpoch uint64
}

// New returns the state of a process that starts at now with epoch. Its predecessor may have just signed.
func New(now time.Duration, epoch uint64) *State {
	horizon := now + freshness.Lifetime
	return &State{entries: []entry{{epoch, horizon}}, horizon: horizon, minEpoch: epoch}
}

// GetEpoch returns the newest verified epoch.
func (s *State) GetEpoch() uint64 { return s.entries[len(s.entries)-1].epoch }

// Advance records a later verified epoch. It may skip a change of voters: a quorum of the new voters has then
// verified that change, in order to certify the next epoch.
//
// While statements are outstanding, the deadline is at least slotRemaining away, so that the collection of the
// current slot still succeeds. That is at most a lifetime. Otherwise the deadline is in the past, and commands do not wait.
func (s *State) Advance(now time.Duration, epoch uint64, changesVoters bool, slotRemaining time.Duration) {
	if changesVoters {
		// The former voters do not acknowledge. They stopped signing when they locked this change.
		// Earlier deadlines are void: a new voter has fixed them without knowing their statements.
		s.entries, s.horizon, s.minEpoch = nil, now+freshness.Lifetime, max(s.minEpoch, epoch)
	}
	next := entry{epoch, s.horizon}
	if s.horizon > now {
		next.deadline = max(s.horizon, now+slotRemaining)
	}
	s.entries, s.advancedAt = append(s.entries, next), now
	for index, older := range slices.Backward(s.entries) {
		if older.deadline+freshness.ClockMargin <= now {
			s.entries = slices.Delete(s.entries, 0, index) // older overrules the entries before it.
			break
		}
	}
}

// Lock records a lock, before the voter sends its commit.
func (s *State) Lock(now time.Duration, lock Lock) {
	if lock.Epoch != s.lock.Epoch {
		s.lockedAt = now
	}
	s.lock = lock
}

// BeginRestart stops signing until [State.FinishRestart].
func (s *State) BeginRestart() { s.hasRestarted = false }

// FinishRestart records that a quorum was deciding epoch, after any lock of theirs was passed to
// [State.Lock]. An earlier process may have acknowledged that epoch only if there is such a lock.
func (s *State) FinishRestart(epoch uint64) {
	s.hasRestarted, s.minEpoch = true, max(s.minEpoch, epoch-1, min(epoch, s.lock.Epoch))
}

// Sign records a statement for epoch that expires remaining after now, or returns the rule that forbids it.
// Where a voter may lie, only a lock that changes the voters stops statements, so a hidden certificate does not mark reads.
func (s *State) Sign(now time.Duration, epoch uint64, remaining time.Duration) error {
	if remaining <= 0 || remaining > freshness.Lifetime {
		return ErrExpiry
	}
	deadline, isSuperseded := s.findDeadline(epoch + 1)
	if err := s.checkEpoch(epoch, now+remaining, isSuperseded && now+remaining > deadline); err != nil {
		return err
	}
	s.horizon = max(s.horizon, now+remaining)
	return nil
}

// SignInstant is [State.Sign] for a statement without a lifetime, which delays no command. So that a collection
// outlasts a new epoch, its parent may be signed for a moment, until that epoch is acknowledged.
func (s *State) SignInstant(now time.Duration, epoch uint64) error {
	deadline, isSuperseded := s.findDeadline(epoch + 1)
	isRecentParent := epoch+1 == s.GetEpoch() && epoch >= s.acknowledgedEpoch && now <= s.advancedAt+freshness.ClockMargin
	return s.checkEpoch(epoch, now, isSuperseded && now > deadline && !isRecentParent)
}

func (s *State) checkEpoch(epoch uint64, expiry time.Duration, isPastDeadline bool) error {
	isLocked := epoch < s.lock.Epoch && (s.lock.ChangesVoters || (s.lock.IsSoleSigner && expiry > s.lockedAt+freshness.MaxWait))
	switch {
	case epoch > s.GetEpoch():
		return ErrUnverified
	case isPastDeadline || (epoch < s.GetEpoch() && (epoch < s.minEpoch || isLocked)):
		return ErrSuperseded
	case !s.hasRestarted:
		return ErrRestarting
	case epoch < s.minEpoch || isLocked:
		return ErrLocked
	default:
		return nil
	}
}

// Acknowledge returns how long after now a command in epoch may return. ok is false until epoch is verified.
func (s *State) Acknowledge(now time.Duration, epoch uint64) (wait time.Duration, ok bool) {
	deadline, ok := s.findDeadline(epoch)
	if ok {
		s.acknowledgedEpoch = max(s.acknowledgedEpoch, epoch)
	}
	return max(0, deadline+freshness.ClockMargin-now), ok
}

// findDeadline returns the earliest deadline of epoch and the later ones.
func (s *State) findDeadline(epoch uint64) (deadline time.Duration, ok bool) {
	for _, later := range s.entries {
		if later.epoch >= epoch && (!ok || later.deadline < deadline) {
			deadline, ok = later.deadline, true
		}
	}
	return deadline, ok
}
