package saveproof

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	savedClaim   = NewClaim("data/é #1.csv", content.DescribeBytes([]byte("saved")))
	otherClaim   = NewClaim("data/99", content.DescribeBytes([]byte("99")))
	retiredClaim = NewClaim("retired", content.DescribeBytes([]byte("retired")))
)

func buildFile(t testing.TB) File { return buildFileIn(t, membershiptest.NewFormat1(4, 4)) }

func buildFileIn(t testing.TB, archive membershiptest.Archive) File {
	ledger := ledgertest.Open(t, archive)
	files := map[string][]byte{savedClaim.Path: []byte("saved"), retiredClaim.Path: []byte("retired")}
	for index := range 100 { // Enough for a tree of several levels.
		files[fmt.Sprintf("data/%d", index)] = fmt.Append(nil, index)
	}
	ledger.Publish(files)
	ledger.Retire("test", retiredClaim.Path)
	chain, err := ledger.Chain(0)
	require.NoError(t, err)
	file, err := New(archive.Genesis, chain, []Claim{savedClaim, otherClaim}, ledger.Pages())
	require.NoError(t, err)
	return file
}

func TestVerifyAcceptsOnlyWhatIsCertified(t *testing.T) {
	for name, alter := range map[string]func(*File){
		"valid":                 func(*File) {},
		"invalid-other-archive": func(f *File) { f.ArchiveID[0]++ },
		"invalid-other-genesis": func(f *File) {
			g := membershiptest.NewFormat1(4, 5)
			f.ArchiveID, f.Genesis = g.ID, signing.Encode(g.Genesis)
		},
		"invalid-signature":       func(f *File) { f.Chain[len(f.Chain)-20]++ },
		"invalid-other-path":      func(f *File) { f.Files[0].Path += "x" },
		"invalid-other-blake3":    func(f *File) { f.Files[0].ID[0]++ },
		"invalid-other-sha256":    func(f *File) { f.Files[0].SHA256[0]++ },
		"invalid-other-size":      func(f *File) { f.Files[0].Size++ },
		"invalid-retired-file":    func(f *File) { f.Files = append(f.Files, retiredClaim) },
		"invalid-no-files":        func(f *File) { f.Files = []Claim{} },
		"invalid-missing-page":    func(f *File) { f.Pages = f.Pages[1:] },
		"invalid-altered-page":    func(f *File) { f.Pages[0] = slices.Clone(f.Pages[0]); f.Pages[0][30]++ },
		"invalid-truncated-chain": func(f *File) { f.Chain = f.Chain[:len(f.Chain)-1] },
	} {
		var file File
		synctest.Test(t, func(t *testing.T) { file = buildFile(t) }) // The fake clock fixes the headers' times.
		alter(&file)
		golden.Check(t, filepath.Join("../../../testdata/vectors/certificate", name+".json"), textfile.EncodeJSON(file))
		if actual, err := file.Verify(); (err == nil) != (name == "valid") || err == nil && (actual.Epoch != 2 || actual.SignerCount != 3) {
			t.Errorf("Verify(%s) = %+v, %v", name, actual, err)
		}
	}
}

func TestVerifyAcceptsAGenesisWithEveryFieldOfFormat2(t *testing.T) {
	archive := membershiptest.NewCustom(5, 5, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Format, founding.Regions, founding.Address = 2, []string{"eu", "us"}, "https://data.example.org"
		founding.Operators[4].NonVoting = true
		server := &founding.Operators[0].Servers[0]
		server.Region, server.LinkMbit, server.CapacityBytes = "eu", 2000, 1<<40
	})
	var file File
	synctest.Test(t, func(t *testing.T) { file = buildFileIn(t, archive) })
	golden.Check(t, "../../../testdata/vectors/certificate/valid-regions.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err != nil {
		t.Error(err)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(textfile.EncodeJSON(buildFile(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var file File
		if json.Unmarshal(data, &file) != nil {
			return
		}
		if actual, err := file.Verify(); err == nil && slices.ContainsFunc(actual.Files, func(claim Claim) bool {
			return claim == retiredClaim || claim.Path == savedClaim.Path && claim != savedClaim
		}) {
			t.Errorf("Verify accepted %+v", actual.Files)
		}
	})
}
