package history

import (
	"slices"
	"strings"
	"testing"
)

func TestFinalReadAllowsForAnUnacknowledgedDeletion(t *testing.T) {
	const unreadVersionCase = "no read of the deleted version"
	deletion, replacement := Write{IsDeletion: true}, Write{Size: fixtureSize}
	for _, test := range []struct {
		name       string
		write      Write
		read       Read
		isViolated bool
	}{
		{"path not found after a deletion", deletion, Read{Outcome: OutcomeNotFound}, false},
		{unreadVersionCase, deletion, Read{Outcome: OutcomeNotFound}, true},
		{"path not found after a replacement", replacement, Read{Outcome: OutcomeNotFound}, true},
		{"path unavailable after a deletion", deletion, Read{Outcome: OutcomeError}, true},
		{"version not found after a deletion", deletion, Read{Outcome: OutcomeNotFound, Epoch: 4, Version: 1}, true},
		{"version unavailable after a deletion", deletion, Read{Outcome: OutcomeError, Epoch: 4, Version: 1}, true},
	} {
		f := newFixture()
		test.write.Path, test.write.Version, test.write.Supersedes = "d/a", 2, true
		test.read.Path, test.read.Client, test.read.IsFinal = "d/a", "0", true
		f.addEvent(fixtureSeconds, Event{Write: &test.write})
		f.addEvent(fixtureSeconds+1, Event{Read: &test.read})
		if test.name != unreadVersionCase {
			f.addRead(fixtureSeconds+2, "0", "d/a", OutcomeOK, 1)
			editPayload(fixtureSeconds+2, getRead, func(read *Read) { read.Epoch, read.Version, read.IsFinal = 4, 1, true })(f)
		}
		report := checkFixture(t, f)
		if slices.Contains(report.ListViolated(), PromiseDurable) != test.isViolated {
			t.Errorf("%s: expected isViolated=%v:\n%s", test.name, test.isViolated, report)
		}
		if err := report.Err(); (err != nil) != test.isViolated || (err != nil && !strings.Contains(err.Error(), "d/a is unreadable")) {
			t.Errorf("%s: Err() = %v, expected an error with the example only if isViolated=%v", test.name, err, test.isViolated)
		}
	}
}
