package history

import (
	"slices"
	"testing"
)

func addSharedOperation(seconds int, operation SharedOperation) func(*fixture) {
	operation.Path = "s/file"
	return func(f *fixture) { f.addEvent(seconds, Event{Shared: &operation}) }
}

func TestOperationsOnASharedPathAreJudgedByItsVersions(t *testing.T) {
	for name, test := range map[string]struct {
		seconds   int
		operation SharedOperation
		expected  []string
	}{
		"other bytes in the printed epoch": {440, SharedOperation{Kind: SharedPublish, Digest: "old", Epoch: 44}, []string{PromiseTrueSuccess}},
		"retired in an old epoch":          {440, SharedOperation{Kind: SharedRetire, Epoch: 42}, []string{PromiseTrueSuccess}},
		"retired before another publish":   {420, SharedOperation{Kind: SharedRetire, Epoch: 43}, nil},
		"marked old absence":               {440, SharedOperation{Kind: SharedList, IsUnconfirmed: true}, []string{PromiseTrueAbsence}},
		"absence during a retirement":      {410, SharedOperation{Kind: SharedRead}, nil},
		"marked old version":               {440, SharedOperation{Kind: SharedRead, Digest: "old", IsUnconfirmed: true}, nil},
		"marked unknown version":           {440, SharedOperation{Kind: SharedRead, Digest: "other", IsUnconfirmed: true}, []string{PromiseCurrentOrMarked}},
		"plain read during a write":        {410, SharedOperation{Kind: SharedPlainRead, Digest: "old"}, nil},
		"plain read just after a write":    {412, SharedOperation{Kind: SharedPlainRead, Digest: "old"}, []string{PromiseCurrentOrMarked}},
	} {
		f := newFixture()
		addSharedOperation(test.seconds, test.operation)(f)
		if actual := checkFixture(t, f).ListViolated(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: violated=%q, expected %q", name, actual, test.expected)
		}
	}
}
