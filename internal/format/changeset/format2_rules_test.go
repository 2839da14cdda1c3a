package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// The other tests use format 1, for their golden files. New archives have format 2.
func TestRulesHoldInFormat2(t *testing.T) {
	previous := archive
	t.Cleanup(func() { archive = previous })
	archive = membershiptest.New(7, 14)
	t.Run("CheckClassifiesChanges", TestCheckClassifiesChanges)
	t.Run("AddNeedsValidReceiptsFromDistinctOperators", TestAddNeedsValidReceiptsFromDistinctOperators)
	t.Run("OperatorsOfOnePrefixCannotSaveAFileAmongThemselves", TestOperatorsOfOnePrefixCannotSaveAFileAmongThemselves)
	t.Run("ConflictingChangesNeverShareASet", TestConflictingChangesNeverShareASet)
	t.Run("ResultIsIndependentOfSubmissionOrder", TestResultIsIndependentOfSubmissionOrder)
	t.Run("SetIsLimitedInBytes", TestSetIsLimitedInBytes)
	t.Run("EvidenceExcludesAndConflictSuspends", TestEvidenceExcludesAndConflictSuspends)
}
