package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// The other tests use format 1, for their golden files. New archives have format 3.
func TestRulesHoldInFormat2(t *testing.T) { checkRules(t, membershiptest.NewFormat2(7, 14)) }

func TestRulesHoldInFormat3(t *testing.T) {
	checkRules(t, membershiptest.NewCustom(7, 14, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Format = 3 }))
}

func checkRules(t *testing.T, tested membershiptest.Archive) {
	previous := archive
	t.Cleanup(func() { archive = previous })
	archive = tested
	t.Run("CheckClassifiesChanges", TestCheckClassifiesChanges)
	t.Run("AddNeedsValidReceiptsFromDistinctOperators", TestAddNeedsValidReceiptsFromDistinctOperators)
	t.Run("OperatorsOfOnePrefixCannotSaveAFileAmongThemselves", TestOperatorsOfOnePrefixCannotSaveAFileAmongThemselves)
	t.Run("ConflictingChangesNeverShareASet", TestConflictingChangesNeverShareASet)
	t.Run("ResultIsIndependentOfSubmissionOrder", TestResultIsIndependentOfSubmissionOrder)
	t.Run("SetIsLimitedInBytes", TestSetIsLimitedInBytes)
	t.Run("EvidenceExcludesAndConflictSuspends", TestEvidenceExcludesAndConflictSuspends)
}
