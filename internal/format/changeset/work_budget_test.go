package changeset_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

var longPath = "directory/" + strings.Repeat(strings.Repeat("a", 199)+"/", 19) + "a"

// newCostlyPrecondition excludes every path. For longPath, each of its patternCount other patterns counts as 0.38 of a set's budget.
func newCostlyPrecondition(epoch uint64, patternCount int) *changeset.Precondition {
	precondition := newPrecondition(epoch, manifest.NewDirectoryRange("directory"))
	precondition.Exclusions = append(slices.Repeat([]string{"directory/" + strings.Repeat("{a,a}", 8) + "*" + strings.Repeat("a", 50) + "b"}, patternCount), "**")
	return precondition
}

func TestPreconditionBeyondTheWorkBudgetIsRejected(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	advance(t, f.MemoryState, f.signChange(nil, add(longPath)))
	f.checkCode(t, "within the budget", f.signChange(newCostlyPrecondition(1, 2)), "")
	f.checkCode(t, "beyond the budget", f.signChange(newCostlyPrecondition(1, 3)), changeset.CodeInvalid)
	f.checkCode(t, "later epoch", f.signChange(newCostlyPrecondition(2, 3)), "")
}

func TestPublicationsOfASetShareTheWorkBudget(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	f.checkSecondCode(t, "cheap comparison", f.signChange(newCostlyPrecondition(1, 2)), f.signChange(nil, add(longPath)), "")
	f.checkSecondCode(t, "costly comparison", f.signChange(newCostlyPrecondition(1, 3)), f.signChange(nil, add(longPath)), changeset.CodeDeferred)
	advance(t, f.MemoryState, f.signChange(nil, add(longPath)))
	costly := f.signChange(newCostlyPrecondition(1, 2))
	f.checkSecondCode(t, "two costly preconditions", costly, f.signChange(newCostlyPrecondition(1, 1)), changeset.CodeDeferred)
	f.checkSecondCode(t, "one costly precondition", costly, f.signChange(newCostlyPrecondition(1, 0), add("other")), "")
}

func TestFenceBeyondTheWorkBudgetNeedsALaterBaseEpoch(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	addition := f.signChange(nil, add(longPath))
	advance(t, f.MemoryState, f.signChange(newCostlyPrecondition(1, 3)))
	if rejection, ok := errors.AsType[*changeset.Rejection](f.Check(addition)); !ok || rejection.Code != changeset.CodeFenced || rejection.Path != "" || rejection.Epoch != 2 {
		t.Errorf("rejection=%+v, expected a fence of epoch=2 without a path", rejection)
	}
	f.checkCode(t, "later base epoch", f.rebase(addition, 2), "")
}

// BenchmarkExhaustedWorkBudget spends a set's budget on patterns that compare most of their bytes at every offset of each path.
func BenchmarkExhaustedWorkBudget(b *testing.B) {
	f := newDirectoryFixture(b, membershiptest.New(4, 4))
	var operations []changeset.Operation
	for index := range 500 {
		operations = append(operations, add(fmt.Sprintf("directory/%d/%s", index, strings.Repeat("a", 4000))))
	}
	advance(b, f.MemoryState, f.signChange(nil, operations...))
	precondition := newCostlyPrecondition(1, 0)
	precondition.Exclusions = []string{"**/*" + strings.Repeat("a", 200) + "b", "**"}
	for change := f.signChange(precondition); b.Loop(); {
		if code := getCode(f.Check(change)); code != changeset.CodeInvalid {
			b.Fatalf("code=%q, expected %q", code, changeset.CodeInvalid)
		}
	}
}
