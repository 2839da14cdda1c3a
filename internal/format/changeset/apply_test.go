package changeset_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// archive has 7 operators of 2 servers each, so an add needs 4 receipts.
var archive = membershiptest.NewFormat1(7, 14)

func getServerKey(operator, index int) signing.PrivateKey {
	members := archive.Genesis.Members
	return archive.FindServerKey(members.Servers[members.ActiveServers(operator)[index]].Key)
}

func add(path string) changeset.Operation { return changesettest.Add(path, []byte(path)) }

func sign(operations ...changeset.Operation) changeset.Change {
	return changesettest.Sign(archive, operations...)
}

// advance applies changes as one epoch, and checks that a voter and a follower reach the same header.
func advance(t testing.TB, state *changesettest.MemoryState, changes ...changeset.Change) *changeset.Result {
	t.Helper()
	result, rejections, err := state.Build(changes, 1_700_000_000_000)
	if err != nil || len(rejections) > 0 {
		t.Fatalf("Build: rejections=%v err=%v", rejections, err)
	}
	_, verifyErr := state.Verify(result.Header, result.Set)
	_, applyErr := state.ApplyCertified(result.Header, result.Set)
	require.NoError(t, errors.Join(verifyErr, applyErr))
	state.Advance(result)
	return result
}

// newState returns epoch 2, with the live files "file" and "directory/file", and the retired file "retired".
func newState(t testing.TB) *changesettest.MemoryState {
	state := changesettest.NewMemoryState(archive.Genesis)
	advance(t, state, sign(add("file"), add("directory/file"), add("retired")))
	advance(t, state, sign(changesettest.Retire(state.Tree, "retired", "test")))
	return state
}

func getCode(err error) changeset.Code {
	if rejection, ok := errors.AsType[*changeset.Rejection](err); ok {
		return rejection.Code
	}
	if err != nil {
		return changeset.Code(err.Error())
	}
	return ""
}

func signVotes(key signing.PrivateKey, secondIncarnation byte) (first, second evidence.SignedVote) {
	vote := certificate.Vote{Type: certificate.Prepare, Epoch: 1, HeaderHash: signing.Hash{1}}
	first = signing.Sign(key, archive.ID, vote)
	vote.HeaderHash, vote.Incarnation[0] = signing.Hash{2}, secondIncarnation
	return first, signing.Sign(key, archive.ID, vote)
}

func makeEvidence(key signing.PrivateKey) changeset.Change {
	first, second := signVotes(key, 0)
	return changeset.Change{Evidence: new(evidence.NewDoubleVote(archive.ID, first, second))}
}

func claimVote(operator int) changeset.Change {
	return changeset.Change{Membership: new(membership.NewVoteClaim(archive.ID, getServerKey(operator, 1), archive.Genesis.Members.Operators[operator].Name, 2))}
}

func signCandidateList(operator int) changeset.Change {
	change := membership.Change{Kind: membership.SetVoterCandidates, LastValidEpoch: changesettest.NeverExpires, Operator: archive.Genesis.Members.Operators[operator].Name}
	return changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(archive.ID, archive.OperatorKeys[operator]))}
}

func TestCheckClassifiesChanges(t *testing.T) {
	state := newState(t)
	modify := func(operation changeset.Operation, edit func(*changeset.Operation)) changeset.Change {
		edit(&operation)
		return sign(operation)
	}
	publish := func(key signing.PrivateKey, archiveID signing.Hash, lastValidEpoch uint64) changeset.Change {
		change := sign(add("new"))
		change.Files.Publication = signing.Sign(key, archiveID, changeset.Publication{LastValidEpoch: lastValidEpoch, Operations: []changeset.Operation{add("new")}})
		return change
	}
	retiredCode := changeset.CodeInvalid
	if archive.Genesis.Members.HasFormat(2) {
		retiredCode = changeset.CodeStale // A retire may name an ended version, so only the manifest rejects it.
	}
	var tooMany []changeset.Operation
	for index := range changeset.GetMaxOperationCount(archive.Genesis.Members) + 1 {
		tooMany = append(tooMany, add(fmt.Sprint(index)))
	}
	oversized, forged, resized := sign(add("new")), makeEvidence(getServerKey(0, 0)), changesettest.Add("b", []byte("a"))
	oversized.Files.Publication.Payload = make([]byte, changeset.MaxSetBytes)
	forged.Evidence.Votes[0].Signature[0] ^= 1
	resized.Object.Size++
	for _, test := range []struct {
		name     string
		change   changeset.Change
		expected changeset.Code
	}{
		{"add", sign(add("new"), add("directory/new"), add("file.txt")), ""},
		{"add under a retired file", sign(add("retired/new")), ""},
		{"add a retired path again", sign(changesettest.Put(state.Tree, "retired", nil)), ""},
		{"replace", sign(changesettest.Put(state.Tree, "file", nil)), ""},
		{"last valid epoch", publish(archive.PublisherKey, archive.ID, 3), ""},
		{"expired", publish(archive.PublisherKey, archive.ID, 2), changeset.CodeExpired},
		{"not a publisher", publish(archive.AdminKey, archive.ID, 3), changeset.CodeUnauthorized},
		{"another archive", publish(archive.PublisherKey, signing.Hash{1}, 3), changeset.CodeInvalid},
		{"no field", changeset.Change{}, changeset.CodeInvalid},
		{"two fields", changeset.Change{Files: sign(add("new")).Files, Membership: claimVote(0).Membership}, changeset.CodeInvalid},
		{"no operation", sign(), changeset.CodeInvalid},
		{"too many operations", sign(tooMany...), changeset.CodeInvalid},
		{"too many bytes", oversized, changeset.CodeInvalid},
		{"invalid path", sign(add("a/../b")), changeset.CodeInvalid},
		{"unknown kind", modify(add("new"), func(o *changeset.Operation) { o.Kind = 4 }), changeset.CodeInvalid},
		{"long reason", sign(changesettest.Retire(state.Tree, "file", strings.Repeat("r", 1025))), changeset.CodeInvalid},
		{"retire a retired path", sign(changesettest.Retire(state.Tree, "retired", "")), retiredCode},
		{"repeated path", sign(add("new"), add("new")), changeset.CodeInvalid},
		{"repeated change", sign(add("file"), add("directory/file")), changeset.CodeApplied},
		{"partly repeated change", sign(add("file"), add("new")), changeset.CodeStale},
		{"other content without replace", sign(changesettest.Add("file", nil)), changeset.CodeStale},
		{"replayed add after retirement", sign(add("retired")), changeset.CodeStale},
		{"file over a directory", sign(add("directory")), changeset.CodePathConflict},
		{"directory over a file", sign(add("file/a/b")), changeset.CodePathConflict},
		{"file and directory together", sign(add("new/a/b"), add("new")), changeset.CodePathConflict},
		{"directory and file together", sign(add("new"), add("new/a/b")), changeset.CodePathConflict},
		{"known ID with another size", modify(changesettest.Add("new", []byte("retired")), func(o *changeset.Operation) { o.Object.Size++ }), changeset.CodeDescription},
		{"known SHA-256 with another ID", modify(changesettest.Add("new", []byte("file")), func(o *changeset.Operation) { o.Object.ID[0]++ }), changeset.CodeDescription},
		{"two descriptions together", sign(add("a"), resized), changeset.CodeDescription},
		{"vote claim", claimVote(0), ""},
		{"forged evidence", forged, changeset.CodeInvalid},
		{"evidence against a stranger", makeEvidence(archive.AdminKey), changeset.CodeInvalid},
	} {
		if err := state.Check(test.change); getCode(err) != test.expected {
			t.Errorf("%s: Check = %v, expected code %q", test.name, err, test.expected)
		}
	}
}

func TestAddNeedsValidReceiptsFromDistinctOperators(t *testing.T) {
	state, operations := newState(t), []changeset.Operation{add("a"), add("b"), changesettest.Add("copy", []byte("a"))}
	advance(t, state, makeEvidence(getServerKey(6, 1)))
	signReceipt := func(key signing.PrivateKey, lastValidEpoch uint64, count int) changeset.AttachedReceipt {
		return changesettest.SignReceipt(archive, key, lastValidEpoch, operations[:count])
	}
	extended, outOfRange := signReceipt(getServerKey(3, 0), 3, 2), signReceipt(getServerKey(3, 0), 4, 2)
	extended.LastValidEpoch, outOfRange.OperationIndexes[0] = 4, 3
	otherSize := slices.Clone(operations)
	otherSize[0].Object.Size++
	for name, test := range map[string]struct {
		fourth   changeset.AttachedReceipt
		expected changeset.Code
	}{
		"valid":              {signReceipt(getServerKey(3, 1), 4, 2), ""},
		"same server":        {signReceipt(getServerKey(0, 0), 5, 2), changeset.CodeReceipts},
		"same operator":      {signReceipt(getServerKey(0, 1), 4, 2), changeset.CodeReceipts},
		"excluded server":    {signReceipt(getServerKey(6, 1), 4, 2), changeset.CodeReceipts},
		"not a server":       {signReceipt(archive.PublisherKey, 4, 2), changeset.CodeReceipts},
		"expired":            {signReceipt(getServerKey(3, 0), 3, 2), changeset.CodeReceipts},
		"one object only":    {signReceipt(getServerKey(3, 0), 4, 1), changeset.CodeReceipts},
		"extended validity":  {extended, changeset.CodeInvalid},
		"index out of range": {outOfRange, changeset.CodeInvalid},
		"another size":       {changesettest.SignReceipt(archive, getServerKey(3, 0), 4, otherSize), changeset.CodeInvalid},
	} {
		change := sign(operations...)
		change.Files.Receipts = append(change.Files.Receipts[:3], test.fourth)
		if err := state.Check(change); getCode(err) != test.expected {
			t.Errorf("%s: Check = %v, expected code %q", name, err, test.expected)
		}
	}
}

func TestOperatorsOfOnePrefixCannotSaveAFileAmongThemselves(t *testing.T) {
	state, operations := newState(t), []changeset.Operation{add("a")}
	members, err := signing.Decode[*membership.Membership](signing.Encode(state.Members))
	require.NoError(t, err)
	for index := range 4 { // 4 prefixes remain, of which an add needs 3.
		members.Operators[index].Prefix = members.Operators[0].Prefix
	}
	state.Members = members
	for _, test := range []struct {
		operators []int
		expected  changeset.Code
	}{
		{[]int{0, 1, 2, 3}, changeset.CodeReceipts}, {[]int{0, 1, 2, 3, 4}, changeset.CodeReceipts}, {[]int{0, 4, 5}, changeset.CodeReceipts},
		{[]int{0, 1, 2, 3, 4, 5}, ""}, {[]int{5, 4, 0, 1}, ""},
	} {
		change := sign(operations...)
		change.Files.Receipts = nil
		for _, operator := range test.operators {
			change.Files.Receipts = append(change.Files.Receipts, changesettest.SignReceipt(archive, getServerKey(operator, 0), 3, operations))
		}
		if err := state.Check(change); getCode(err) != test.expected {
			t.Errorf("operators=%v: Check = %v, expected code %q", test.operators, err, test.expected)
		}
	}
}

// makeHeader returns a header for set that is right in everything but the roots.
func makeHeader(t testing.TB, state *changesettest.MemoryState, set changeset.Set) certificate.Header {
	result, _, err := state.Build(set, 0)
	require.NoError(t, err)
	result.Header.ChangeSetHash = set.Hash()
	return result.Header
}

func sortSet(changes ...changeset.Change) changeset.Set {
	return slices.SortedFunc(slices.Values(changes), func(left, right changeset.Change) int {
		return strings.Compare(left.Hash().String(), right.Hash().String())
	})
}

func TestConflictingChangesNeverShareASet(t *testing.T) {
	state, resized := newState(t), changesettest.Add("b", []byte("a"))
	resized.Object.Size++
	first, second := signVotes(getServerKey(1, 1), 1)
	for name, pair := range map[string][]changeset.Change{
		"same path":          {sign(add("a")), sign(changesettest.Add("a", nil))},
		"retire and replace": {sign(changesettest.Retire(state.Tree, "file", "")), sign(changesettest.Put(state.Tree, "file", nil))},
		"file and directory": {sign(add("a")), sign(add("a/b/c"))},
		"directory and file": {sign(add("a/b/c")), sign(add("a"))},
		"two descriptions":   {sign(add("a")), sign(resized)},
		"same server":        {makeEvidence(getServerKey(1, 1)), {Conflict: &evidence.VoteConflict{First: first, Second: second}}},
		"two voters":         {claimVote(0), claimVote(1)},
		"two voters swapped": {claimVote(1), claimVote(0)},
	} {
		result, rejections, err := state.Build(pair, 0)
		if err != nil || len(result.Set) != 1 || len(rejections) != 1 {
			t.Fatalf("%s: rejections=%v err=%v, expected one of each", name, rejections, err)
		}
		for hash, rejection := range rejections {
			if rejection.Code != changeset.CodeDeferred || hash != pair[1].Hash() {
				t.Errorf("%s: rejection=%v, expected the later change to be deferred", name, rejection)
			}
		}
		set := sortSet(pair...)
		if _, err := state.Verify(makeHeader(t, state, set), set); getCode(err) != changeset.CodeDeferred {
			t.Errorf("%s: Verify = %v, expected the conflict", name, err)
		}
	}
}

func TestResultIsIndependentOfSubmissionOrder(t *testing.T) {
	state := newState(t)
	changes := []changeset.Change{sign(add("a")), sign(add("b")), sign(add("b")), sign(changesettest.Retire(state.Tree, "file", "")), claimVote(0), signCandidateList(1)}
	expected, _, _ := state.Build(changes, 0)
	for seed := range uint64(10) {
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
		if actual, _, err := state.Build(changes, 0); err != nil || actual.Header != expected.Header || len(actual.Set) != 5 {
			t.Fatalf("seed=%d: header=%+v err=%v, expected %+v with 5 changes", seed, actual.Header, err, expected.Header)
		}
	}
	reversed := slices.Clone(expected.Set)
	slices.Reverse(reversed)
	for name, set := range map[string]changeset.Set{"reversed": reversed, "repeated": {expected.Set[0], expected.Set[0]}} {
		if _, err := state.Verify(makeHeader(t, state, set), set); getCode(err) != changeset.CodeInvalid {
			t.Errorf("%s set: Verify = %v, expected CodeInvalid", name, err)
		}
	}
}

func TestSetIsLimitedInBytes(t *testing.T) {
	state := newState(t)
	var changes []changeset.Change
	for changeIndex := range 3 {
		var operations []changeset.Operation
		for index := range 400 {
			operations = append(operations, add(fmt.Sprintf("%d-%d-%s", changeIndex, index, strings.Repeat("x", 4000))))
		}
		changes = append(changes, sign(operations...))
	}
	result, rejections, err := state.Build(changes, 0)
	if err != nil || len(result.Set) != 2 || len(signing.Encode(result.Set)) > changeset.MaxSetBytes || getCode(rejections[changes[2].Hash()]) != changeset.CodeDeferred {
		t.Fatalf("rejections=%v err=%v, expected the third change to be deferred", rejections, err)
	}
	set := sortSet(changes...)
	if _, err := state.Verify(makeHeader(t, state, set), set); getCode(err) != changeset.CodeDeferred {
		t.Errorf("Verify = %v, expected the size limit", err)
	}
}

func TestEvidenceExcludesAndConflictSuspends(t *testing.T) {
	state, cheat, restored := newState(t), getServerKey(0, 0), getServerKey(1, 1)
	first, second := signVotes(restored, 1)
	result := advance(t, state, makeEvidence(cheat), changeset.Change{Conflict: &evidence.VoteConflict{First: first, Second: second}})
	cheatIndex, _ := state.Members.FindServer(cheat.Public())
	restoredIndex, _ := state.Members.FindServer(restored.Public())
	if server := state.Members.Servers[cheatIndex]; server.State != membership.ServerExcluded || !state.Members.Operators[0].VoteBarred || !result.Header.ChangesVoters() {
		t.Errorf("server=%+v operator=%+v, expected it excluded and its operator barred", server, state.Members.Operators[0])
	}
	if server := state.Members.Servers[restoredIndex]; server.State != membership.ServerActive || !server.VoteSuspended {
		t.Errorf("server=%+v, expected it active with its vote suspended", server)
	}
	if err := state.Check(makeEvidence(cheat)); getCode(err) != changeset.CodeApplied {
		t.Errorf("repeated evidence: Check = %v, expected CodeApplied", err)
	}
}

func makeSampleSet(state *changesettest.MemoryState) changeset.Set {
	files := sign(add("new"), changesettest.Put(state.Tree, "file", nil), changesettest.Retire(state.Tree, "directory/file", "withdrawn"))
	return sortSet(files, claimVote(0))
}

func TestEncodingMatchesGoldenFile(t *testing.T) {
	state := newState(t)
	result := advance(t, state, makeSampleSet(state)...)
	if header := result.Header; header.FileCount != 2 || header.ByteCount != 3 {
		t.Errorf("fileCount=%d byteCount=%d, expected 2 and 3", header.FileCount, header.ByteCount)
	}
	golden.Check(t, "testdata/set.golden", fmt.Appendf(nil, "archive %s\nset %x\nset hash %s\nmanifest root %s\n",
		archive.ID, signing.Encode(result.Set), result.Header.ChangeSetHash, result.Header.ManifestRoot))
}

// FuzzVerifySet checks that no set panics, and that a follower accepts whatever a voter accepts.
func FuzzVerifySet(f *testing.F) {
	state := newState(f)
	f.Add(signing.Encode(makeSampleSet(state)))
	f.Add(signing.Encode(changeset.Set{makeEvidence(getServerKey(0, 0))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		set, err := signing.Decode[changeset.Set](data)
		if err != nil {
			return
		}
		header := makeHeader(t, state, set)
		_, verifyErr := state.Verify(header, set)
		if _, err := state.ApplyCertified(header, set); verifyErr == nil && err != nil {
			t.Fatalf("ApplyCertified = %v for a set that Verify accepts", err)
		}
	})
}

// FuzzPublication signs arbitrary publications, to reach the rules behind the signatures.
func FuzzPublication(f *testing.F) {
	state := newState(f)
	for _, change := range append(makeSampleSet(state), sign(add("file/a"), add("directory"))) {
		if change.Files != nil {
			f.Add(change.Files.Publication.Payload)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		publication, err := signing.Decode[changeset.Publication](data)
		if change := sign(publication.Operations...); err == nil && state.Check(change) == nil {
			advance(t, newState(t), change)
		}
	})
}
