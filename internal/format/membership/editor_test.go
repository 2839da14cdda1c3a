package membership_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var deriveKey = membershiptest.DeriveKey

// fixture applies one change per epoch.
type fixture struct {
	membershiptest.Archive
	members *membership.Membership
	epoch   uint64
}

func newFixture(operatorCount, serverCount int) *fixture {
	archive := membershiptest.New(operatorCount, serverCount)
	return &fixture{Archive: archive, members: archive.Genesis.Members}
}

func (f *fixture) edit(modify func(*membership.Editor) error) error {
	f.epoch++
	editor := membership.NewEditor(f.ID, f.epoch, f.members)
	err := modify(editor)
	if result := editor.Result(); !result.MayDescendFrom(f.members, f.epoch-1) {
		panic(fmt.Sprintf("epoch=%d: MayDescendFrom = false for the result of an edit, which would make servers abandon their ledgers", f.epoch))
	}
	f.members = editor.Result()
	return err
}

func (f *fixture) apply(change membership.Change, keys ...signing.PrivateKey) error {
	change.LastValidEpoch = 10_000
	return f.edit(func(editor *membership.Editor) error {
		return editor.Apply(membership.SignedChange{Change: change}.Endorse(f.ID, keys...))
	})
}

func (f *fixture) claimVote(key signing.PrivateKey, operator string) error {
	claim := membership.NewVoteClaim(f.ID, key, operator, f.epoch)
	return f.edit(func(editor *membership.Editor) error { return editor.Apply(claim) })
}

func newAdmission(name, prefix string, serverCount int) membership.Change {
	admission := membership.Admission{Key: deriveKey(name).Public(), Name: name, Prefix: prefix, CapacityBytes: 1, ServerQuota: serverCount}
	for index := range serverCount {
		serverName := fmt.Sprint(name, index)
		admission.Servers = append(admission.Servers, membership.NewServer{Key: deriveKey(serverName).Public(), Name: serverName})
	}
	return membership.Change{Kind: membership.AdmitOperator, Admission: &admission}
}

func TestGenesisEncodingIsStable(t *testing.T) {
	archive := membershiptest.NewFormat1(2, 3)
	golden.Check(t, "testdata/genesis.hex", fmt.Appendf(nil, "%x\n%s\n", signing.Encode(archive.Genesis), archive.ID))
}

func TestEveryChangeNeedsEachSignerAndAppliesOnce(t *testing.T) {
	archive := membershiptest.New(4, 8)
	admin, operators, newKey := archive.AdminKey, archive.OperatorKeys, deriveKey("new")
	newKeys := []signing.PublicKey{newKey.Public()}
	type keys = []signing.PrivateKey
	for _, testCase := range []struct {
		change  membership.Change
		signers keys
	}{
		{newAdmission("new", "192.0.2.0/24", 1), keys{admin, operators[0], operators[1], newKey}},
		{membership.Change{Kind: membership.RemoveOperator, Operator: "operator-3"}, keys{admin, operators[0], operators[1]}},
		{membership.Change{Kind: membership.RemoveOperator, Operator: "operator-3"}, keys{operators[3]}},
		{membership.Change{Kind: membership.SetOperatorLimits, Operator: "operator-3", CapacityBytes: 5, ServerQuota: 9}, keys{admin, operators[3]}},
		{membership.Change{Kind: membership.RotateOperatorKey, Operator: "operator-3", Keys: newKeys}, keys{operators[3], newKey}},
		{membership.Change{Kind: membership.RotateOperatorKey, Operator: "operator-3", Keys: newKeys}, keys{admin, operators[0], operators[1], newKey}},
		{membership.Change{Kind: membership.ReinstateOperator, Operator: "operator-3"}, keys{admin}},
		{membership.Change{Kind: membership.EditServers, Operator: "operator-3", Servers: []membership.NewServer{{Key: newKey.Public(), Name: "new"}}}, keys{operators[3]}},
		{membership.Change{Kind: membership.SetVoterCandidates, Operator: "operator-3"}, keys{operators[3]}},
		{membership.Change{Kind: membership.ClaimVote, Operator: "operator-0", Keys: []signing.PublicKey{archive.ServerKeys[1].Public()}}, keys{archive.ServerKeys[1]}},
		{membership.Change{Kind: membership.SetAdmins, Keys: newKeys, Threshold: 1}, keys{admin, newKey}},
		{membership.Change{Kind: membership.AddPublisher, Keys: newKeys}, keys{admin}},
		{membership.Change{Kind: membership.RevokePublisher, Keys: []signing.PublicKey{archive.PublisherKey.Public()}}, keys{admin}},
		{membership.Change{Kind: membership.PurgeObjects, IDs: []signing.Hash{{1}}}, keys{admin}},
	} {
		t.Run(string(testCase.change.Kind), func(t *testing.T) {
			f := newFixture(4, 8)
			for absentIndex := range testCase.signers {
				signers := append(keys{}, testCase.signers...)
				signers[absentIndex] = deriveKey("outsider")
				if err := f.apply(testCase.change, signers...); !errors.Is(err, membership.ErrUnauthorized) || f.members != f.Genesis.Members {
					t.Errorf("apply without signer %d = %v, expected ErrUnauthorized and no change", absentIndex, err)
				}
			}
			require.NoError(t, f.apply(testCase.change, testCase.signers...))
			if f.members.Root() == f.Genesis.Members.Root() || f.Genesis.ArchiveID() != f.ID {
				t.Error("the change must alter the result and leave the parent as it was")
			}
			if before, after := f.Genesis.Members.HasEffect(testCase.change), f.members.HasEffect(testCase.change); before || !after {
				t.Errorf("HasEffect = %v before and %v after", before, after)
			}
			if f.apply(testCase.change, testCase.signers...) == nil {
				t.Error("a replay was applied")
			}
		})
	}
}

func TestOperatorAndPrefixCarryOneVote(t *testing.T) {
	f := newFixture(4, 4)
	for _, name := range []string{"first", "second"} {
		require.NoError(t, f.apply(newAdmission(name, "192.0.2.0/24", 700), f.AdminKey, f.OperatorKeys[0], f.OperatorKeys[1], deriveKey(name)))
	}
	if actual := len(f.members.VoterSet()); actual != 4 {
		t.Errorf("voterCount=%d before any claim, expected 4", actual)
	}
	require.NoError(t, f.claimVote(deriveKey("first0"), "first"), f.claimVote(deriveKey("first1"), "first"))
	if err := f.claimVote(deriveKey("second0"), "second"); err == nil || !strings.Contains(err.Error(), "prefix") {
		t.Errorf("claim in a prefix that votes = %v", err)
	}
	if voters := f.members.VoterSet(); len(voters) != 5 || voters[4] != deriveKey("first1").Public() {
		t.Errorf("voters = %v, expected the founders and first1", voters)
	}
}

func TestOldVoteClaimCannotUndoATakeover(t *testing.T) {
	f := newFixture(4, 8)
	oldClaim := membership.NewVoteClaim(f.ID, f.ServerKeys[1], "operator-0", 0)
	applyOldClaim := func(editor *membership.Editor) error { return editor.Apply(oldClaim) }
	require.NoError(t, f.edit(applyOldClaim), f.claimVote(f.ServerKeys[0], "operator-0"))
	if f.edit(applyOldClaim) == nil {
		t.Error("the replayed claim was applied")
	}
}

func TestEpochChangesAtMostOneVoterInTen(t *testing.T) {
	for voterCount, expected := range map[int]int{4: 1, 19: 1, 30: 3} {
		f := newFixture(voterCount, voterCount)
		editor := membership.NewEditor(f.ID, 1, f.members)
		for index, key := range f.ServerKeys {
			if err := editor.Exclude(key.Public(), false); errors.Is(err, membership.ErrVoterChangeLimit) != (index >= expected) {
				t.Errorf("voterCount=%d: exclusion %d = %v", voterCount, index, err)
			}
		}
	}
}

func TestDoubleVoteRestrictsTheOperatorUntilReinstated(t *testing.T) {
	f := newFixture(4, 8)
	require.NoError(t, f.edit(func(editor *membership.Editor) error { return editor.Exclude(f.ServerKeys[0].Public(), true) }))
	addServer := membership.Change{Kind: membership.EditServers, Operator: "operator-0", Servers: []membership.NewServer{{Key: deriveKey("new").Public(), Name: "new"}}}
	if f.apply(addServer, f.OperatorKeys[0]) == nil || f.claimVote(f.ServerKeys[1], "operator-0") == nil {
		t.Fatal("the operator added a server or voted without the admins")
	}
	require.NoError(t,
		f.apply(addServer, f.OperatorKeys[0], f.AdminKey),
		f.apply(membership.Change{Kind: membership.ReinstateOperator, Operator: "operator-0", Revision: 1}, f.AdminKey),
		f.claimVote(f.ServerKeys[1], "operator-0"))
	if f.claimVote(f.ServerKeys[0], "operator-0") == nil {
		t.Error("the excluded server claimed the vote")
	}
}

func TestInvalidAdmissionNamesTheCause(t *testing.T) {
	for expected, modify := range map[string]func(*membership.Admission){
		"small order": func(a *membership.Admission) { a.Servers[0].Key = signing.PublicKey{1} },
		"/24":         func(a *membership.Admission) { a.Prefix = "192.0.2.7/24" },
		"printable":   func(a *membership.Admission) { a.Name = "a\nb" },
		"is taken":    func(a *membership.Admission) { a.Name = "operator-0" },
		"serverQuota": func(a *membership.Admission) { a.ServerQuota = 1 },
		"was a server": func(a *membership.Admission) {
			a.Servers[1].Key = a.Servers[0].Key
		},
	} {
		f, change := newFixture(1, 1), newAdmission("new", "2001:db8::/48", 2)
		modify(change.Admission)
		if err := f.apply(change, f.AdminKey, f.OperatorKeys[0], deriveKey("new")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("apply = %v, expected an error with %q", err, expected)
		}
	}
}

func TestLastVoterCannotLeave(t *testing.T) {
	f := newFixture(1, 1)
	if f.apply(membership.Change{Kind: membership.RemoveOperator, Operator: "operator-0"}, f.OperatorKeys[0]) == nil {
		t.Error("the last voter was removed")
	}
}

func TestOperatorCannotInvalidateItsRemovalByAdvancingItsRevision(t *testing.T) {
	f := newFixture(4, 8)
	removal := membership.Change{Kind: membership.RemoveOperator, Operator: "operator-3"}
	governance := []signing.PrivateKey{f.AdminKey, f.OperatorKeys[0], f.OperatorKeys[1]}
	require.NoError(t, f.apply(membership.Change{Kind: membership.SetVoterCandidates, Operator: "operator-3"}, f.OperatorKeys[3]))
	if f.apply(membership.Change{Kind: membership.RemoveOperator, Operator: "operator-3", Revision: 2}, governance...) == nil {
		t.Fatal("a removal that names a future revision was applied")
	}
	require.NoError(t, f.apply(removal, governance...))
	if !f.members.HasEffect(removal) || f.apply(removal, governance...) == nil {
		t.Error("the removal must take effect, and only once")
	}
}

func TestOperatorAloneCannotExhaustTheServerIndexes(t *testing.T) {
	f := newFixture(4, 8)
	previousKey, expectedKeyCount := f.ServerKeys[1].Public(), 4*f.members.Operators[0].ServerQuota+16
	for keyCount := 2; keyCount <= expectedKeyCount; keyCount++ {
		key := deriveKey(fmt.Sprint("replacement", keyCount)).Public()
		replacement := membership.Change{
			Kind: membership.EditServers, Operator: "operator-0", Revision: f.members.Operators[0].Revision,
			Keys: []signing.PublicKey{previousKey}, Servers: []membership.NewServer{{Key: key, Name: "replacement"}},
		}
		previousKey = key
		if keyCount < expectedKeyCount {
			require.NoError(t, f.apply(replacement, f.OperatorKeys[0]))
			continue
		}
		if err := f.apply(replacement, f.OperatorKeys[0]); !errors.Is(err, membership.ErrUnauthorized) {
			t.Fatalf("adding key number %d without the admins = %v, expected ErrUnauthorized", keyCount+1, err)
		}
		require.NoError(t, f.apply(replacement, f.OperatorKeys[0], f.AdminKey))
	}
}

func TestSignatureWorkOfAChangeIsBounded(t *testing.T) {
	f := newFixture(1, 1)
	signed := membership.SignedChange{
		Change:       membership.Change{Kind: membership.PurgeObjects, IDs: make([]signing.Hash, membership.MaxPurgeCount)},
		Endorsements: make([]membership.Endorsement, membership.MaxEndorsementCount),
	}
	if err := signed.Validate(f.ID); err == nil || !strings.Contains(err.Error(), "split the change") {
		t.Errorf("Validate = %v, expected a refusal before the first signature check", err)
	}
	require.NoError(t, f.apply(signed.Change, f.AdminKey, f.OperatorKeys[0], f.PublisherKey))
}

func TestRefusedChangeHasNoEffect(t *testing.T) {
	f := newFixture(4, 8)
	require.NoError(t,
		f.apply(newAdmission("new", "192.0.2.0/24", 1), f.AdminKey, f.OperatorKeys[0], f.OperatorKeys[1], deriveKey("new")),
		f.apply(membership.Change{Kind: membership.SetVoterCandidates, Operator: "operator-3"}, f.OperatorKeys[3]))
	otherKey := newAdmission("new", "192.0.2.0/24", 1)
	otherKey.Admission.Key = deriveKey("other").Public()
	for name, change := range map[string]membership.Change{
		"admission with another prefix":        newAdmission("new", "203.0.113.0/24", 1),
		"admission with another operator key":  otherKey,
		"removal of another operator's server": {Kind: membership.EditServers, Operator: "operator-3", Keys: []signing.PublicKey{f.ServerKeys[0].Public()}},
	} {
		if f.members.HasEffect(change) {
			t.Errorf("HasEffect(%s) = true, expected false", name)
		}
	}
}

func TestParsedGenesisHasAPrintableName(t *testing.T) {
	genesis := membershiptest.New(1, 1).Genesis
	genesis.Name = "archive\x1b[2K"
	if _, err := membership.ParseGenesis(signing.Encode(genesis)); err == nil || !strings.Contains(err.Error(), "printable") {
		t.Errorf("ParseGenesis(name=%q) = %v, expected an error about the name", genesis.Name, err)
	}
}

func FuzzChange(f *testing.F) {
	archive := membershiptest.New(4, 8)
	for _, change := range []membership.Change{
		newAdmission("new", "192.0.2.0/24", 2),
		membership.NewVoteClaim(archive.ID, archive.ServerKeys[1], "operator-0", 0).Change,
		{Kind: membership.EditServers, Operator: "operator-1", Keys: []signing.PublicKey{archive.ServerKeys[2].Public()}},
	} {
		change.LastValidEpoch = 1
		f.Add(signing.Encode(change))
	}
	f.Add(signing.Encode(archive.Genesis))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = membership.ParseGenesis(data)
		change, err := signing.Decode[membership.Change](data)
		if err != nil {
			return
		}
		editor := membership.NewEditor(archive.ID, 1, archive.Genesis.Members)
		if editor.Apply(membership.SignedChange{Change: change}) == nil {
			t.Fatal("an unsigned change was applied")
		}
		if editor.Preview(change) == nil {
			edited := archive.Genesis
			edited.Members = editor.Result()
			if err := edited.Validate(); err != nil {
				t.Errorf("the change produced an invalid membership: %v", err)
			}
		}
	})
}
