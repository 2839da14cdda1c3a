package renewal

import (
	"errors"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

var startTime = time.Unix(1e9, 0)

// countRenewals reads every 10 ms for a minute. Each certificate arrives with remaining, and none if that is 0.
func countRenewals(t *testing.T, remaining time.Duration) (renewalCount int) {
	var state State
	answer := func(now time.Time) {
		if remaining > 0 {
			state.RecordCertificate(now, now.Add(remaining))
		}
	}
	if answer(startTime); remaining == 0 {
		state.RecordMark(startTime)
	}
	for now := startTime; now.Before(startTime.Add(time.Minute)); now = now.Add(10 * time.Millisecond) {
		if state.GetMode(now) == Expired {
			t.Fatalf("remaining=%v: a read after %v waits for a lookup", remaining, now.Sub(startTime))
		}
		if isStarted, _ := state.StartRenewal(now); isStarted {
			renewalCount++
			answer(now)
			state.FinishRenewal(now)
		}
	}
	return renewalCount
}

func TestReaderWithoutACertificateRenewsLessOftenThanAHealthyOne(t *testing.T) {
	markedCount := countRenewals(t, 0)
	for _, remaining := range []time.Duration{1500 * time.Millisecond, 2100 * time.Millisecond, 2700 * time.Millisecond} {
		if healthyCount := countRenewals(t, remaining); markedCount > healthyCount || healthyCount > 101 {
			t.Errorf("renewalCount=%d with remaining=%v, and %d without a certificate", healthyCount, remaining, markedCount)
		}
	}
}

func TestModeEndsWithoutRenewal(t *testing.T) {
	var valid, marked, renewing State
	valid.RecordCertificate(startTime, startTime.Add(2*time.Second))
	valid.RecordCertificate(startTime, startTime.Add(time.Second))
	marked.RecordMark(startTime)
	renewing.RecordMark(startTime)
	renewing.StartRenewal(startTime)
	for index, test := range []struct {
		state    State
		age      time.Duration
		expected Mode
	}{
		{State{}, 0, Expired}, {valid, 2*time.Second - 1, Valid}, {valid, 2 * time.Second, Expired},
		{marked, markLifetime - 1, Marked}, {marked, markLifetime, Expired}, {renewing, time.Minute, Marked},
	} {
		if actual := test.state.GetMode(startTime.Add(test.age)); actual != test.expected {
			t.Errorf("case %d: mode=%d after %v, expected %d", index, actual, test.age, test.expected)
		}
	}
}

func TestFailedSearchIsNotRepeatedUntilACertificateArrives(t *testing.T) {
	var state State
	if !state.StartSearch(startTime) || state.StartSearch(startTime.Add(searchInterval-1)) || !state.StartSearch(startTime.Add(searchInterval)) {
		t.Errorf("searches are not searchInterval=%v apart", searchInterval)
	}
	state.RecordCertificate(startTime, startTime)
	if !state.StartSearch(startTime.Add(searchInterval)) {
		t.Error("no search starts after a certificate")
	}
}

func TestCertificateCoversAQueryThatWasSentBeforeItsExpiry(t *testing.T) {
	for _, test := range []struct {
		expiry, delay, expected time.Duration
	}{
		{2 * time.Second, 0, 2 * time.Second},
		{2 * time.Second, time.Minute, 2 * time.Second},
		{30 * time.Second, time.Minute, 30 * time.Second},
		{3500 * time.Millisecond, 0, freshness.Lifetime},
		{0, 0, 0}, {-time.Millisecond, time.Second, 0}, {5 * time.Second, 0, 0},
	} {
		proof := freshness.Certificate{ExpiryUnixMilli: startTime.Add(test.expiry).UnixMilli()}
		validUntil, err := ComputeValidity(proof, signing.Hash{}, startTime, startTime.Add(test.delay))
		if errors.Is(err, freshness.ErrClock) != (test.expected == 0) || (err == nil && validUntil.Sub(startTime) != test.expected) {
			t.Errorf("expiry=%v delay=%v: validity=%v err=%v, expected %v", test.expiry, test.delay, validUntil.Sub(startTime), err, test.expected)
		}
	}
}

func TestNonceCertificateLastsFromTheQuery(t *testing.T) {
	nonce := freshness.NewNonce()
	root, paths := freshness.BuildNonceTree([]signing.Hash{nonce, {}})
	validUntil, err := ComputeValidity(freshness.Certificate{NonceRoot: root, NoncePath: paths[0]}, nonce, startTime, startTime.Add(time.Second))
	if err != nil || validUntil.Sub(startTime) != freshness.NonceLifetime {
		t.Errorf("validity=%v err=%v, expected %v", validUntil.Sub(startTime), err, freshness.NonceLifetime)
	}
	if _, err := ComputeValidity(freshness.Certificate{NonceRoot: root, NoncePath: paths[1]}, signing.Hash{}, startTime, startTime); !errors.Is(err, freshness.ErrInvalid) {
		t.Errorf("a query without a nonce: err=%v, expected ErrInvalid", err)
	}
}

func TestFailedRenewalsTakeThePlaceOfFurtherSearches(t *testing.T) {
	var state State
	now, searchCount := startTime, 0
	for ; now.Sub(startTime) < 6*searchInterval; now = now.Add(100 * time.Millisecond) {
		state.RecordMark(now)
		if isStarted, _ := state.StartRenewal(now); isStarted {
			state.FinishRenewal(now)
		}
		if state.StartSearch(now) {
			searchCount++
		}
	}
	if searchCount != 1 {
		t.Errorf("searchCount=%d beside renewals, expected 1", searchCount)
	}
	if !state.StartSearch(now.Add(searchInterval)) {
		t.Errorf("no search starts after searchInterval=%v without a renewal", searchInterval)
	}
}
