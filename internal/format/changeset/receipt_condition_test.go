package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestConditionalReceiptCountsOnlyForItsPathAndPrior(t *testing.T) {
	tested := membershiptest.New(1, 1)
	operation := changesettest.Add("file", []byte("data"))
	for name, test := range map[string]struct {
		condition  changeset.Condition
		isStripped bool
		expected   changeset.Code
	}{
		"same path and prior":   {condition: changeset.Condition{Path: "file"}},
		"another path":          {condition: changeset.Condition{Path: "other"}, expected: changeset.CodeInvalid},
		"another prior":         {condition: changeset.Condition{Path: "file", Prior: changeset.Version{AddedEpoch: 1}}, expected: changeset.CodeInvalid},
		"without its condition": {condition: changeset.Condition{Path: "other"}, isStripped: true, expected: changeset.CodeInvalid},
	} {
		receipt := changeset.Receipt{
			LastValidEpoch: changesettest.NeverExpires, ObjectsHash: changeset.HashObjects([]content.Object{operation.Object}), Condition: test.condition,
		}
		attached, err := changeset.AttachReceipt(signing.Sign(tested.ServerKeys[0], tested.ID, receipt), []uint32{0})
		require.NoError(t, err)
		attached.IsConditional = attached.IsConditional && !test.isStripped
		change := changesettest.Sign(tested, operation)
		change.Files.Receipts = []changeset.AttachedReceipt{attached}
		if actual := getCode(changesettest.NewMemoryState(tested.Genesis).Check(change)); actual != test.expected {
			t.Errorf("%s: code=%q, expected %q", name, actual, test.expected)
		}
	}
}
