package membership_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newPublisherChange(kind membership.ChangeKind, keyName, name string, prefixes ...string) membership.Change {
	return membership.Change{Kind: kind, Keys: []signing.PublicKey{deriveKey(keyName).Public()}, PublisherName: name, PathPrefixes: prefixes}
}

func TestPrefixesAndRangesAcceptTheSamePaths(t *testing.T) {
	publisher := membership.Publisher{Prefixes: []string{"labs/a", "labs/a-b"}}
	for path, expected := range map[string]bool{
		"labs/a": true, "labs/a/file": true, "labs/a-b/c/d": true,
		"": false, "labs": false, "labs/ab": false, "labs/a.": false, "labs/a0": false, "labs/A/file": false, "other/labs/a": false,
	} {
		isInRange := slices.ContainsFunc(publisher.ListRanges(), func(paths manifest.PathRange) bool { return paths.Start <= path && !paths.IsBefore(path) })
		if err := publisher.CheckPath(path); (err == nil) != expected || isInRange != expected {
			t.Errorf("path=%q: CheckPath=%v isInRange=%t, expected %t", path, err, isInRange, expected)
		}
	}
}

func TestInvalidPublishersAreRejected(t *testing.T) {
	f := newFixture(4, 4)
	require.NoError(t, f.applyDraft(newPublisherChange(membership.AddPublisher, "first", "Optics", "labs/optics"), f.AdminKey))
	for expected, change := range map[string]membership.Change{
		"belongs to key":     newPublisherChange(membership.AddPublisher, "second", "Optics"),
		"must not be a key":  newPublisherChange(membership.AddPublisher, "second", deriveKey("first").Public().String()),
		"printable":          newPublisherChange(membership.AddPublisher, "second", "a\nb"),
		"it is empty":        newPublisherChange(membership.AddPublisher, "second", "", ""),
		`".." segment`:       newPublisherChange(membership.AddPublisher, "second", "", "a/.."),
		"be outside it":      newPublisherChange(membership.AddPublisher, "second", "", "a", "a-b", "a/b"),
		"must sort after":    newPublisherChange(membership.AddPublisher, "second", "", "b", "a"),
		"prefixBytes=2049":   newPublisherChange(membership.AddPublisher, "second", "", strings.Repeat("a", membership.MaxPrefixBytes+1)),
		"is not a publisher": newPublisherChange(membership.UpdatePublisher, "second", ""),
		"allowed only for":   newPublisherChange(membership.RevokePublisher, "first", "Optics"),
	} {
		if err := f.applyDraft(change, f.AdminKey); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("change=%+v: err=%v, expected %q", change, err, expected)
		}
	}
}

func TestReplayedUpdateCannotWidenAPublisher(t *testing.T) {
	f := newFixture(4, 4)
	widening, _ := f.members.DraftChange(newPublisherChange(membership.UpdatePublisher, "publisher", "", "labs"), f.epoch)
	narrowing := newPublisherChange(membership.UpdatePublisher, "publisher", "", "labs/a")
	require.NoError(t, f.apply(widening, f.AdminKey), f.applyDraft(narrowing, f.AdminKey))
	if err := f.apply(widening, f.AdminKey); err == nil || f.members.HasEffect(widening) || !f.members.HasEffect(narrowing) {
		t.Errorf("replay: err=%v publishers=%+v, expected a refusal", err, f.members.Publishers)
	}
}

func TestPrefixesRequireFormat4(t *testing.T) {
	archive := membershiptest.NewFormat3(4, 4)
	f := &fixture{Archive: archive, members: archive.Genesis.Members}
	if err := f.applyDraft(newPublisherChange(membership.AddPublisher, "first", "", "a"), f.AdminKey); err == nil || !strings.Contains(err.Error(), "admin upgrade") {
		t.Errorf("err=%v, expected it to name admin upgrade", err)
	}
}
