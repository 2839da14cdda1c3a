// Package renewal decides when a reader may answer from its checkpoint, and when it asks for the next
// freshness certificate. It performs no I/O and reads no clock.
//
// Invariants: a reader is [Valid] only while a certificate that it has verified lasts, and a reader
// without a certificate asks no more often, in the long run, than one with a certificate.
package renewal

import (
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// margin is the remaining validity at which a read starts a renewal. A certificate arrives with at least 1.5 s.
	margin = 900 * time.Millisecond
	// The first delay leaves room for two further servers within margin. The last exceeds a healthy reader's interval.
	firstRetryDelay = 200 * time.Millisecond
	maxRetryDelay   = 2 * time.Second
	// markLifetime is how long after an attempt without a certificate reads wait for no other.
	markLifetime = 5 * time.Second
	// searchInterval follows a search that has found no certificate, and each failed renewal after it.
	searchInterval = 10 * time.Second
	// nonceDuration is how long a reader sends nonces after its clock has rejected a certificate.
	nonceDuration = time.Minute
)

// Mode says what a read may do with the checkpoint.
type Mode int

// The modes of a reader.
const (
	// Expired means that the read must ask for a certificate before it returns anything.
	Expired Mode = iota
	// Valid means that the checkpoint reflects every command that had returned when the read began.
	Valid
	// Marked means that servers have just had no certificate. The read goes on, and is marked as unconfirmed.
	Marked
)

// State is what a reader knows of freshness. The zero value is that of a new reader. The caller
// advances its checkpoint to the epoch of a certificate before it records that certificate.
type State struct {
	validUntil time.Time
	// markedAt is the time of the last attempt without a certificate, and zero once one has arrived.
	markedAt time.Time
	// No renewal starts before renewalAt, and no search before searchAt.
	renewalAt, searchAt time.Time
	nonceUntil          time.Time
	failureCount        int
	isRenewing          bool
}

// GetMode returns the mode of a read that began at startedAt.
func (s *State) GetMode(startedAt time.Time) Mode {
	switch {
	case isBefore(startedAt, s.validUntil):
		return Valid
	case s.IsMarked() && (s.isRenewing || isBefore(startedAt, s.markedAt.Add(markLifetime))):
		return Marked
	}
	return Expired
}

// isBefore requires both clocks to agree: the monotonic one stops in a suspended machine, and the wall clock can be set back.
func isBefore(a, b time.Time) bool { return a.Before(b) && a.Round(0).Before(b.Round(0)) }

// IsMarked reports whether an attempt has ended without a certificate, and none has arrived since.
func (s *State) IsMarked() bool { return !s.markedAt.IsZero() }

// RecordCertificate takes a result of [ComputeValidity].
func (s *State) RecordCertificate(now, validUntil time.Time) {
	if !isBefore(validUntil, s.validUntil) {
		s.validUntil = validUntil
	}
	s.markedAt, s.searchAt = time.Time{}, time.Time{}
	if !s.isEnding(now) {
		s.failureCount, s.renewalAt = 0, time.Time{}
	}
}

func (s *State) isEnding(now time.Time) bool { return !isBefore(now.Add(margin), s.validUntil) }

// RecordMark takes a result that no certificate covers. It reports whether that is the first since the last certificate.
func (s *State) RecordMark(now time.Time) (isFirst bool) {
	isFirst = !s.IsMarked()
	s.markedAt = now
	return isFirst
}

// StartRenewal reports whether a read at now starts a renewal, which the caller ends with [State.FinishRenewal].
// isRetry means that the last one has failed, so that it should ask another server.
func (s *State) StartRenewal(now time.Time) (isStarted, isRetry bool) {
	if s.isRenewing || !s.isEnding(now) || now.Before(s.renewalAt) || s.GetMode(now) == Expired {
		return false, false
	}
	s.isRenewing = true
	return true, s.failureCount > 0 || s.IsMarked()
}

// FinishRenewal follows the call of [State.RecordCertificate], if the renewal has obtained a certificate.
func (s *State) FinishRenewal(now time.Time) {
	s.isRenewing = false
	if s.IsMarked() {
		s.markedAt = now
	}
	if !s.searchAt.IsZero() { // These renewals ask random servers, so they continue the search.
		s.searchAt = now.Add(searchInterval)
	}
	if s.isEnding(now) {
		s.renewalAt = now.Add(backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, s.failureCount))
		s.failureCount++
	}
}

// StartSearch reports whether a request that would fail without a certificate may ask several servers for one.
func (s *State) StartSearch(now time.Time) bool {
	if now.Before(s.searchAt) {
		return false
	}
	s.searchAt = now.Add(searchInterval)
	return true
}

// RecordClockRejection takes an error of [ComputeValidity] that wraps [freshness.ErrClock].
func (s *State) RecordClockRejection(now time.Time) { s.nonceUntil = now.Add(nonceDuration) }

// NeedsNonce reports whether a request for a certificate carries a nonce.
func (s *State) NeedsNonce(now time.Time) bool { return now.Before(s.nonceUntil) }

// ComputeValidity returns the time until which proof, whose signatures are verified, lasts. nonce is that of
// its request, or zero. A result is after sentAt, and may be before now: an answer must reflect only the commands
// that had returned before its request, so a certificate that expires in transit still covers that answer.
func ComputeValidity(proof freshness.Certificate, nonce signing.Hash, sentAt, now time.Time) (validUntil time.Time, err error) {
	if nonce != (signing.Hash{}) { // The clock may be wrong, so an expiry that it accepts may be a replay.
		return sentAt.Add(freshness.NonceLifetime), proof.CheckNonce(nonce)
	}
	if proof.NonceRoot != (signing.Hash{}) { // Voters may have signed a root that includes the zero hash at any time.
		return time.Time{}, fmt.Errorf("%w: it has a nonce root, but the query has no nonce", freshness.ErrInvalid)
	}
	lastValidAt := time.UnixMilli(proof.ExpiryUnixMilli).Add(-time.Millisecond)
	checkTime := sentAt.Add(min(max(lastValidAt.Sub(sentAt), 0), now.Sub(sentAt)))
	remaining, err := proof.CheckExpiry(checkTime)
	return checkTime.Add(remaining), err
}
