package changeset_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// laboratoryState is an archive of format 4 whose second publisher may change only "labs/a".
type laboratoryState struct {
	*changesettest.MemoryState
	owner, laboratory signing.PrivateKey
}

func newLaboratoryState(t *testing.T) laboratoryState {
	archive := membershiptest.New(1, 1)
	state := laboratoryState{changesettest.NewMemoryState(archive.Genesis), archive.PublisherKey, membershiptest.DeriveKey("laboratory")}
	change := membership.Change{Kind: membership.AddPublisher, LastValidEpoch: 1, Keys: []signing.PublicKey{state.laboratory.Public()}, PathPrefixes: []string{"labs/a"}}
	advance(t, state.MemoryState, changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(archive.ID, archive.AdminKey))},
		changesettest.Sign(archive, add("labs/a/file"), add("labs/ab/file")))
	return state
}

func (s laboratoryState) signBody(key signing.PrivateKey, body changeset.Publication) changeset.Change {
	body.LastValidEpoch = s.Header.Epoch + 2
	return changeset.Change{Files: changeset.SignPublication(key, s.ArchiveID, s.Header.Epoch, body)}
}

func (s laboratoryState) signTag(key signing.PrivateKey, directory, name string, epoch uint64) changeset.Change {
	return s.signBody(key, changeset.Publication{Tag: &changeset.Tag{Directory: directory, Name: name, Epoch: epoch}})
}

func TestVotersRefuseAChangeOutsideThePrefixes(t *testing.T) {
	state := newLaboratoryState(t)
	signOperations := func(operations ...changeset.Operation) changeset.Change {
		return state.signBody(state.laboratory, changeset.Publication{Operations: operations})
	}
	own := changesettest.Delete(state.Tree, "labs/a/file")
	for name, change := range map[string]changeset.Change{
		"addition":   signOperations(add("labs/b")),
		"deletion":   signOperations(own, changesettest.Delete(state.Tree, "labs/ab/file")),
		"retirement": signOperations(changesettest.Retire(state.Tree, "labs/ab/file", "test")),
		"tag":        state.signTag(state.laboratory, "labs", "v1", 1),
		"merge":      state.signBody(state.laboratory, changeset.Publication{MergedHashes: []signing.Hash{{1}}}),
	} {
		if err := state.Check(change); getCode(err) != changeset.CodeUnauthorized {
			t.Errorf("%s: Check = %v, expected %s", name, err, changeset.CodeUnauthorized)
		}
	}
	advance(t, state.MemoryState, signOperations(own))
	advance(t, state.MemoryState, state.signBody(state.owner, changeset.Publication{Operations: []changeset.Operation{changesettest.Retire(state.Tree, "labs/a/file", "test")}}))
	if entry, _, err := state.Tree.Latest("labs/a/file"); err != nil || entry.AddedBy != 1 || entry.SupersededBy != 2 || entry.RetiredBy != 1 {
		t.Errorf("entry=%+v err=%v, expected the publishers 1, 2 and 1", entry, err)
	}
}

func TestTagNeverChanges(t *testing.T) {
	state := newLaboratoryState(t)
	first, second := state.signTag(state.laboratory, "labs/a", "v1", 0), state.signTag(state.owner, "labs/a", "v1", 1)
	if _, rejections, err := state.Build([]changeset.Change{first, second}, 1); err != nil || len(rejections) != 1 || rejections[second.Hash()].Code != changeset.CodeDeferred {
		t.Errorf("Build: rejections=%v err=%v, expected the second tag to be deferred", rejections, err)
	}
	advance(t, state.MemoryState, first, state.signTag(state.owner, "", "v1", 1))
	for _, test := range []struct {
		change   changeset.Change
		expected changeset.Code
	}{
		{second, changeset.CodeStale},
		{state.signTag(state.owner, "labs/a/below", "v1", 1), changeset.CodeStale},
		{state.signTag(state.owner, "below-the-root", "v1", 1), changeset.CodeStale},
		{state.signTag(state.owner, "labs/a", "v2", 3), changeset.CodeInvalid},
		{state.signTag(state.owner, "labs/a", "v 2", 1), changeset.CodeInvalid},
		{state.signTag(state.owner, "labs/a", strings.Repeat("v", 101), 1), changeset.CodeInvalid},
		{state.signTag(state.owner, "labs/", "v2", 1), changeset.CodeInvalid},
	} {
		if err := state.Check(test.change); getCode(err) != test.expected {
			t.Errorf("Check = %v, expected %s", err, test.expected)
		}
	}
	expected := []changeset.Tag{{Name: "v1", Epoch: 1}, {Directory: "labs/a", Name: "v1", Epoch: 2}}
	if actual, err := changeset.ListTags(state.Table, 0); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("ListTags = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestMergedHeadersAreRecordedOnce(t *testing.T) {
	state := newLaboratoryState(t)
	signMerge := func(hashes ...signing.Hash) changeset.Change {
		return state.signBody(state.owner, changeset.Publication{MergedHashes: hashes})
	}
	if err := state.Check(signMerge(signing.Hash{1}, signing.Hash{1})); getCode(err) != changeset.CodeInvalid {
		t.Errorf("Check of a repeated header = %v, expected %s", err, changeset.CodeInvalid)
	}
	advance(t, state.MemoryState, signMerge(signing.Hash{1}, signing.Hash{2}))
	advance(t, state.MemoryState, signMerge(signing.Hash{2}, signing.Hash{3}))
	for first, expected := range []bool{false, true, true, true, false} {
		if actual, err := changeset.IsHeaderMerged(state.Table, signing.Hash{byte(first)}); err != nil || actual != expected {
			t.Errorf("IsHeaderMerged(%d) = %t, %v; expected %t", first, actual, err, expected)
		}
	}
}
