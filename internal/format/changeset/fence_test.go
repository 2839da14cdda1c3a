package changeset_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

// rebase returns change with another base epoch.
func (f directoryFixture) rebase(change changeset.Change, baseEpoch uint64) changeset.Change {
	submission := changeset.Submission{BaseEpoch: baseEpoch, PublicationHash: change.Files.HashPublication()}
	return changeset.Change{Files: change.Files.Rebase(baseEpoch, signing.Sign(f.archive.PublisherKey, f.archive.ID, submission).Signature)}
}

func (f directoryFixture) checkCode(t *testing.T, name string, change changeset.Change, expected changeset.Code) {
	t.Helper()
	if err := f.Check(change); getCode(err) != expected {
		t.Errorf("%s: Check = %v, expected code=%q", name, err, expected)
	}
}

func newSelectivePrecondition(epoch uint64) *changeset.Precondition {
	precondition := newPrecondition(epoch, manifest.NewDirectoryRange("directory"))
	filter := changeset.NewPathFilter(1000, 1)
	filter.AddPath("directory/source.log")
	precondition.Exclusions, precondition.Filter = []string{"**/*.log"}, filter.Shrink(1, 1024)
	return precondition
}

func TestFenceAndPreconditionCoverTheSamePaths(t *testing.T) {
	for path, isCovered := range map[string]bool{"directory/new": true, "directory/source.log": true, "directory/other.log": false, "directory0": false} {
		expected := map[bool][3]changeset.Code{true: {changeset.CodeDeferred, changeset.CodeFenced, changeset.CodePrecondition}}[isCovered]
		f := newDirectoryFixture(t, membershiptest.New(4, 4))
		fence, addition := f.signChange(newSelectivePrecondition(1)), f.signChange(nil, add("a"), add(path))
		f.checkSecondCode(t, path, fence, addition, expected[0])
		advance(t, f.MemoryState, fence)
		f.checkCode(t, path+" before the fence", addition, expected[1])
		advance(t, f.MemoryState, f.rebase(addition, 2))
		f.checkCode(t, path+" in a precondition", f.signChange(newSelectivePrecondition(2)), expected[2])
	}
}

func TestPreconditionBeyondARowFencesItsWholeRanges(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	precondition, addition := newSelectivePrecondition(1), f.signChange(nil, add("directory/other.log"))
	precondition.Filter.Bits = make([]byte, changeset.MaxPathFilterBytes)
	advance(t, f.MemoryState, f.signChange(precondition))
	f.checkCode(t, "excluded path", addition, changeset.CodeFenced)
}

func TestPublicationIsCertifiedOnceAndAnEqualEffectIsStale(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	advance(t, f.MemoryState)
	empty, addition := f.signChange(nil), f.signChange(nil, add("new"))
	equal := changesettest.SignAt(f.archive, f.Members, 2, changeset.Publication{Operations: []changeset.Operation{add("new")}, Nonce: [16]byte{1}})
	advance(t, f.MemoryState)
	f.checkSecondCode(t, "two base epochs", empty, f.rebase(empty, 3), changeset.CodeDeferred)
	advance(t, f.MemoryState, empty, addition)
	f.checkCode(t, "replay", empty, changeset.CodeApplied)
	f.checkCode(t, "later base epoch", f.rebase(addition, 4), changeset.CodeApplied)
	f.checkCode(t, "equal effect", equal, changeset.CodeStale)
}

func TestFormat4RefusesMalformedPublications(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	signEdited := func(edit func(*changeset.Precondition)) changeset.Change {
		precondition := newSelectivePrecondition(1)
		edit(precondition)
		return f.signChange(precondition)
	}
	legacy, unsigned := f.signChange(nil, add("new")), f.rebase(f.signChange(nil), 0)
	legacy.Files.Publication, legacy.Files.BaseEpoch = signing.Sign(f.archive.PublisherKey, f.archive.ID, changeset.Publication{LastValidEpoch: 5, Operations: []changeset.Operation{add("new")}}), nil
	unsigned.Files.BaseEpoch = new(uint64(1))
	longPath := strings.Repeat("a", manifest.MaxRowValueBytes)
	for name, change := range map[string]changeset.Change{
		"no base epoch":         legacy,
		"unsigned base epoch":   unsigned,
		"future base epoch":     f.rebase(f.signChange(nil), 2),
		"base below the floor":  f.rebase(f.signChange(nil), 0),
		"cancellation":          changesettest.SignAt(f.archive, f.Members, 1, changeset.Publication{IsCancellation: true}),
		"invalid glob":          signEdited(func(p *changeset.Precondition) { p.Exclusions = []string{"["} }),
		"too many alternatives": signEdited(func(p *changeset.Precondition) { p.Exclusions = []string{strings.Repeat("{a,b}", 9)} }),
		"too many exclusions": signEdited(func(p *changeset.Precondition) {
			p.Exclusions = slices.Repeat(p.Exclusions, changeset.MaxExclusionCount+1)
		}),
		"empty filter":           signEdited(func(p *changeset.Precondition) { p.Filter.Bits = nil }),
		"ranges that fit no row": signEdited(func(p *changeset.Precondition) { p.Ranges = []manifest.PathRange{{Start: longPath}} }),
	} {
		f.checkCode(t, name, change, changeset.CodeInvalid)
	}
}

func TestUpgradeInvalidatesThePublicationsOfEachEarlierFormat(t *testing.T) {
	for _, archive := range []membershiptest.Archive{membershiptest.NewFormat1(4, 4), membershiptest.NewFormat2(4, 4), newFormat3Archive()} {
		f := newDirectoryFixture(t, archive)
		pending, later := f.signChange(nil, add("new")), changesettest.SignAt(archive, membershiptest.New(1, 1).Genesis.Members, 1, changeset.Publication{Operations: []changeset.Operation{add("new")}})
		f.checkCode(t, "format 4 before the upgrade", later, changeset.CodeInvalid)
		f.checkCode(t, "nonce before the upgrade", changesettest.SignAt(archive, f.Members, 1, changeset.Publication{Operations: []changeset.Operation{add("new")}, Nonce: [16]byte{1}}), changeset.CodeInvalid)
		upgrade := membership.SignedChange{Change: membership.Change{Kind: membership.UpgradeFormat, Format: 4, LastValidEpoch: changesettest.NeverExpires}}
		advance(t, f.MemoryState, changeset.Change{Membership: new(upgrade.Endorse(archive.ID, archive.AdminKey))})
		f.checkCode(t, "earlier format", pending, changeset.CodeInvalid)
		f.checkCode(t, "format 4", later, "")
	}
}

func TestFenceStaysInsideThePublishersPrefixes(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(4, 4))
	narrowing, _ := f.Members.DraftChange(membership.Change{
		Kind: membership.UpdatePublisher, Keys: []signing.PublicKey{f.archive.PublisherKey.Public()}, PathPrefixes: []string{"labs/a"},
	}, f.Header.Epoch)
	advance(t, f.MemoryState, changeset.Change{Membership: new(membership.SignedChange{Change: narrowing}.Endorse(f.archive.ID, f.archive.AdminKey))})
	for paths, expected := range map[manifest.PathRange]changeset.Code{
		manifest.NewDirectoryRange("labs/a"): "", manifest.NewPathRange("labs/a", "labs/a"): "", manifest.NewPathRange("labs/a/1", "labs/a/2"): "",
		{}: changeset.CodeUnauthorized, {Start: "labs/a/"}: changeset.CodeUnauthorized, manifest.NewPathRange("labs/a", "labs/a/1"): changeset.CodeUnauthorized,
	} {
		f.checkCode(t, fmt.Sprintf("%q", paths), f.signChange(newPrecondition(2, paths)), expected)
	}
}

// floodTable certifies, in each of epochCount epochs, publicationCount fences of other paths than any test's.
func floodTable(t testing.TB, f directoryFixture, epochCount, publicationCount int) {
	for range epochCount {
		changes := make([]changeset.Change, publicationCount)
		for index := range changes {
			changes[index] = f.signChange(newPrecondition(f.Header.Epoch, manifest.NewDirectoryRange(fmt.Sprint("flood/", index))))
		}
		advance(t, f.MemoryState, changes...)
	}
}

func TestFloodExpiresNoPublicationEarlyAndEvictionRevivesNone(t *testing.T) {
	policy := membership.DefaultPolicy()
	policy.ValidEpochCount = 10
	f := newDirectoryFixture(t, membershiptest.NewWithPolicy(4, 4, policy))
	abandoned, running := f.signChange(nil, add("directory/new")), f.signChange(nil, add("new"))
	advance(t, f.MemoryState, f.signChange(newPrecondition(1, manifest.NewDirectoryRange("directory"))))
	for f.Header.Epoch < 1+policy.ValidEpochCount {
		f.checkCode(t, "abandoned", abandoned, changeset.CodeFenced)
		f.checkCode(t, "running", running, "")
		floodTable(t, f, 1, 200)
	}
	for range policy.ValidEpochCount + 1 {
		f.checkCode(t, "abandoned", abandoned, changeset.CodeExpired)
		advance(t, f.MemoryState)
	}
	if f.Header.TableRoot != (signing.Hash{}) {
		t.Errorf("tableRoot=%s after every publication has expired, expected an empty table", f.Header.TableRoot)
	}
}

func TestFencedPublicationMatchesGoldenFile(t *testing.T) {
	f := newDirectoryFixture(t, membershiptest.New(1, 1))
	change := changesettest.SignAt(f.archive, f.Members, 1, changeset.Publication{Precondition: newSelectivePrecondition(1), Nonce: [16]byte{1}})
	golden.Check(t, "testdata/fence.golden", fmt.Appendf(nil, "archive %s\nchange %x\npublication hash %s\ntable root %s\n",
		f.archive.ID, signing.Encode(change), change.Files.HashPublication(), advance(t, f.MemoryState, change).Header.TableRoot))
}

// FuzzPrecondition certifies every precondition that the rules accept, and judges a publication against its fence.
func FuzzPrecondition(f *testing.F) {
	archive := membershiptest.New(1, 1)
	f.Add(signing.Encode(newSelectivePrecondition(1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		precondition, err := signing.Decode[changeset.Precondition](data)
		fixture := newDirectoryFixture(t, archive)
		fence, addition := fixture.signChange(&precondition), fixture.signChange(nil, add("directory/source.log"))
		if err != nil || fixture.Check(fence) != nil {
			return
		}
		advance(t, fixture.MemoryState, fence)
		if precondition.CoversPath("directory/source.log") {
			fixture.checkCode(t, "covered path", addition, changeset.CodeFenced)
		}
	})
}

// BenchmarkSmallSave builds an epoch with one addition and one fence, beside a table with rowCount rows.
func BenchmarkSmallSave(b *testing.B) {
	for _, publicationCount := range []int{0, 1, 10, 100} {
		f := newDirectoryFixture(b, membershiptest.New(4, 4))
		floodTable(b, f, 900, publicationCount)
		advance(b, f.MemoryState)
		changes := []changeset.Change{changesettest.SignAt(f.archive, f.Members, f.Header.Epoch-1, changeset.Publication{
			Operations: []changeset.Operation{add("directory/new")}, Precondition: newSelectivePrecondition(1),
		})}
		b.Run(fmt.Sprintf("rowCount=%d", 2*900*publicationCount), func(b *testing.B) {
			for b.Loop() {
				if _, rejections, err := f.Build(changes, 1); err != nil || len(rejections) > 0 {
					b.Fatal(err, rejections)
				}
			}
		})
	}
}
