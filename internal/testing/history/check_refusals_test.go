package history

import (
	"slices"
	"testing"
)

// newBurstFixture gives the fixture's overload a demand, and successCount reads that succeed during it.
func newBurstFixture(demandPercent, successCount int) *fixture {
	f := newFixture()
	editPayload(overloadStart, func(event *Event) *Fault { return event.Fault }, func(fault *Fault) { fault.DemandPercent = demandPercent })(f)
	for range successCount {
		f.addRead(overloadStart+1, "", "d/a", OutcomeOK, 1)
	}
	return f
}

func newRefusal() Event {
	start := toMillis(overloadStart)
	return Event{Start: start, End: start + 10, Read: &Read{Server: 1, Path: "d/a", Outcome: OutcomeError, RetryAfter: second}}
}

func checkReadProgress(t *testing.T, f *fixture, isViolated bool) *Report {
	t.Helper()
	var expected []string
	if isViolated {
		expected = []string{ProgressReads}
	}
	report := checkFixture(t, f)
	if actual := report.ListViolated(); !slices.Equal(actual, expected) {
		t.Errorf("ListViolated() = %q, expected %q:\n%s", actual, expected, report)
	}
	return report
}

func TestRefusalIsPermittedOnlyUnderEveryCondition(t *testing.T) {
	shiftBy := func(offset Millis) func(*Event) {
		return func(event *Event) { event.Start, event.End = event.Start+offset, event.End+offset }
	}
	for _, test := range []struct {
		name          string
		demandPercent int
		edit          func(*Event)
		isViolated    bool
	}{
		{"at the start of the burst", 101, shiftBy(0), false},
		{"by the library", 137, func(event *Event) { event.Read.Client = "0" }, false},
		{"only a capped mirror", 137, func(event *Event) { event.Read.Client, event.Read.Error = "0", "mirror a: HTTP 429" }, true},
		{"a capped and a busy mirror", 137, func(event *Event) { event.Read.Client, event.Read.Error = "0", "a: HTTP 429; b: HTTP 503" }, false},
		{"in a crowd", 0, shiftBy(0), true},
		{"demand within the links", 100, shiftBy(0), true},
		{"before the burst", 137, shiftBy(-1), true},
		{"10 s after the burst", 137, shiftBy(60_000), false},
		{"over 10 s after the burst", 137, shiftBy(60_001), true},
		{"duration of 5 s", 137, func(event *Event) { event.End = event.Start + 5000 }, false},
		{"duration above 5 s", 137, func(event *Event) { event.End = event.Start + 5001 }, true},
		{"no time to retry", 137, func(event *Event) { event.Read.RetryAfter = 0 }, true},
		{"time to retry of 60 s", 137, func(event *Event) { event.Read.RetryAfter = 60_000 }, false},
		{"time to retry above 60 s", 137, func(event *Event) { event.Read.RetryAfter = 60_001 }, true},
		{"truncated body", 137, func(event *Event) {
			event.Read.ByteCount, event.Read.Digest = 1, ComputeDigest(GenerateContent("d/a", 1, 1))
		}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, hasExternalFaults := range []bool{false, true} {
				f, refusal := newBurstFixture(test.demandPercent, 99), newRefusal()
				test.edit(&refusal)
				f.Header.HasExternalFaults, f.Events = hasExternalFaults, append(f.Events, refusal)
				report := checkReadProgress(t, f, test.isViolated)
				if samples := report.Figures[FigureRefusal]; (len(samples) == 0) != test.isViolated {
					t.Errorf("samples=%v with isViolated=%v, expected one for a permitted refusal only", samples, test.isViolated)
				}
			}
		})
	}
}

func TestOnlyTheExcessOfABurstMayBeRefused(t *testing.T) {
	for refusalCount, isViolated := range map[int]bool{50: false, 51: true, 100: true} {
		f := newBurstFixture(170, 100-refusalCount)
		for range refusalCount {
			f.Events = append(f.Events, newRefusal())
		}
		checkReadProgress(t, f, isViolated)
	}
}

func TestRefusedShareIsBoundedAfterABurst(t *testing.T) {
	const recoverySeconds = overloadStart + 55
	for refusalCount, isViolated := range map[int]bool{50: false, 51: true} {
		f := newBurstFixture(170, 1000)
		for range 100 - refusalCount {
			f.addRead(recoverySeconds, "", "d/a", OutcomeOK, 1)
		}
		for range refusalCount {
			f.addEvent(recoverySeconds, newRefusal())
		}
		checkReadProgress(t, f, isViolated)
	}
}

func TestRefusedFinalReadViolatesDurability(t *testing.T) {
	f, refusal := newBurstFixture(137, 99), newRefusal()
	refusal.Read.Client, refusal.Read.IsFinal = "0", true
	f.Events = append(f.Events, refusal)
	if report := checkFixture(t, f); !slices.Contains(report.ListViolated(), PromiseDurable) {
		t.Errorf("expected a violation of %q:\n%s", PromiseDurable, report)
	}
}
