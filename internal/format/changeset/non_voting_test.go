package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestReceiptsOfTheVotingOperatorsSuffice(t *testing.T) {
	for _, test := range []struct {
		format, votingCount int
		signers             []int
		expected            changeset.Code
	}{
		{3, 2, []int{0, 1}, ""},
		{2, 2, []int{0, 1}, changeset.CodeReceipts},
		{3, 2, []int{0, 2, 3}, changeset.CodeReceipts},
		{3, 2, []int{2, 3, 4, 5}, ""},
		{3, 1, []int{0}, changeset.CodeReceipts},
		{3, 1, []int{0, 5}, ""},
		{3, 1, []int{1, 2}, changeset.CodeReceipts},
		{3, 1, []int{1}, changeset.CodeReceipts},
		{3, 4, []int{0, 1, 2}, ""},
		{3, 4, []int{0, 1, 4}, changeset.CodeReceipts},
		{3, 6, []int{0, 1, 2}, changeset.CodeReceipts},
	} {
		tested := membershiptest.NewCustom(6, 6, membership.DefaultPolicy(), func(founding *membership.Founding) {
			founding.Format = test.format
			for index := range founding.Operators {
				founding.Operators[index].NonVoting = index >= test.votingCount
			}
		})
		change := changesettest.Sign(tested, add("file"))
		change.Files.Receipts = nil
		for _, signer := range test.signers {
			receipt := changesettest.SignReceipt(tested, tested.ServerKeys[signer], changesettest.NeverExpires, []changeset.Operation{add("file")})
			change.Files.Receipts = append(change.Files.Receipts, receipt)
		}
		if actual := getCode(changesettest.NewMemoryState(tested.Genesis).Check(change)); actual != test.expected {
			t.Errorf("%+v: code=%q", test, actual)
		}
	}
}

func TestKnownIssueOfflineOperatorWithoutAVoterStopsSaving(t *testing.T) {
	tested := membershiptest.NewCustom(3, 3, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Operators[2].Prefix = founding.Operators[0].Prefix
	})
	if voterCount := len(tested.Genesis.Members.VoterSet()); voterCount != 2 {
		t.Fatalf("voterCount=%d, expected 2", voterCount)
	}
	change := changesettest.Sign(tested, add("file"))
	change.Files.Receipts = nil
	for _, key := range tested.ServerKeys[:2] {
		change.Files.Receipts = append(change.Files.Receipts, changesettest.SignReceipt(tested, key, changesettest.NeverExpires, []changeset.Operation{add("file")}))
	}
	err := changesettest.NewMemoryState(tested.Genesis).Check(change)
	knownissue.ExpectFailure(t, err == nil, "error=%v with a receipt of every voter", err)
}
