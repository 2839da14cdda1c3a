package saveproof

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// buildVersionedFile replaces savedClaim's path in epoch 2, calls applyChanges, and proves the result.
func buildVersionedFile(t *testing.T, archive membershiptest.Archive, applyChanges func(*ledgertest.Ledger)) (file File) {
	synctest.Test(t, func(t *testing.T) {
		ledger := ledgertest.Open(t, archive)
		files := map[string][]byte{savedClaim.Path: []byte("first"), retiredClaim.Path: []byte("retired")}
		for index := range 100 { // Enough for a tree of several levels.
			files[fmt.Sprintf("data/%d", index)] = fmt.Append(nil, index)
		}
		ledger.Publish(files)
		ledger.Publish(map[string][]byte{savedClaim.Path: []byte("saved")})
		applyChanges(ledger)
		chain, err := ledger.Chain(0)
		if err == nil {
			file, err = New(archive.Genesis, chain, []Claim{savedClaim, otherClaim}, ledger.Pages())
		}
		require.NoError(t, err)
	})
	return file
}

func TestVerifyReadsARestoredVersionOfAnUpgradedArchive(t *testing.T) {
	file := buildVersionedFile(t, membershiptest.NewFormat1(4, 4), func(ledger *ledgertest.Ledger) {
		upgrade := membership.Change{Kind: membership.UpgradeFormat, Format: 2, LastValidEpoch: changesettest.NeverExpires}
		signed := membership.SignedChange{Change: upgrade}.Endorse(ledger.Archive.ID, ledger.Archive.AdminKey)
		ledger.Advance(changeset.Change{Membership: &signed})
		replaced, _, err := ledger.Tree().Lookup(savedClaim.Path, 1)
		if err != nil {
			t.Error(err)
		}
		ledger.Apply(changesettest.Restore(replaced))
	})
	golden.Check(t, "../../../testdata/vectors/certificate/valid-restored-version.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err != nil {
		t.Errorf("Verify = %v, expected nil", err)
	}
}

func TestVerifyReadsPagesWithSupersededAndPurgedVersions(t *testing.T) {
	file := buildVersionedFile(t, membershiptest.NewFormat2(4, 4), func(ledger *ledgertest.Ledger) {
		ledger.Apply(changesettest.Delete(ledger.Tree(), retiredClaim.Path))
		ledger.RetireVersion("test", savedClaim.Path, 1)
		ledger.Purge(savedClaim.Path, 1)
	})
	golden.Check(t, "../../../testdata/vectors/certificate/valid-old-versions.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err != nil {
		t.Errorf("Verify = %v, expected nil", err)
	}
	file.Files = append(file.Files, retiredClaim)
	golden.Check(t, "../../../testdata/vectors/certificate/invalid-deleted-file.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err == nil {
		t.Error("Verify accepts a deleted file")
	}
}

func TestVerifyReadsAnArchiveOfFormat3WhoseVoteWasTransferred(t *testing.T) {
	archive := membershiptest.NewFormat3(4, 8)
	file := buildVersionedFile(t, archive, func(ledger *ledgertest.Ledger) {
		operator := archive.Genesis.Members.Operators[1]
		removal := membership.Change{Kind: membership.EditServers, Operator: operator.Name, Keys: []signing.PublicKey{operator.Voter}, LastValidEpoch: changesettest.NeverExpires}
		signed := membership.SignedChange{Change: removal}.Endorse(archive.ID, archive.OperatorKeys[1])
		if state := ledger.Advance(changeset.Change{Membership: &signed}); !state.Members.HasFormat(3) || state.Voters[1] != operator.VoterCandidates[1] {
			t.Errorf("format=%d voters=%v, expected format 3 and the standby's vote", state.Members.Format, state.Voters)
		}
		ledger.Apply(changesettest.Delete(ledger.Tree(), retiredClaim.Path))
	})
	golden.Check(t, "../../../testdata/vectors/certificate/valid-format-3.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err != nil {
		t.Errorf("Verify = %v, expected nil", err)
	}
}
