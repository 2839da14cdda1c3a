package membership_test

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// newRegionalFixture returns 4 operators of 2 servers. server-0 has 500 Mbit/s in region eu.
func newRegionalFixture(format int) *fixture {
	archive := membershiptest.NewCustom(4, 8, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Format, founding.Regions, founding.Address = format, []string{"eu", "us"}, "https://data.example.org"
		founding.Operators[0].Servers[0] = newProfile("server-0", "eu", 500)[0]
		founding.Operators[0].Servers[0].CapacityBytes = 1000
	})
	return &fixture{Archive: archive, members: archive.Genesis.Members}
}

// runInFormats runs test in each format that has settings.
func runInFormats(t *testing.T, test func(t *testing.T, format int)) {
	for format := 2; format <= membership.LatestFormat; format++ {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) { test(t, format) })
	}
}

func newProfile(name, region string, linkMbit int) []membership.NewServer {
	return []membership.NewServer{{Key: deriveKey(name).Public(), Name: name, Region: region, LinkMbit: linkMbit}}
}

func newPolicyChange(edit func(*membership.PolicySettings)) membership.Change {
	settings := membership.DefaultPolicy().Settings()
	edit(&settings)
	return membership.Change{Kind: membership.SetPolicy, Policy: &settings}
}

func newServerChange(kind membership.ChangeKind, name, region string, linkMbit int) membership.Change {
	return membership.Change{Kind: kind, Operator: "operator-0", Servers: newProfile(name, region, linkMbit)}
}

// format2Changes lists changes of [newRegionalFixture], each with exactly the signers that it needs.
var format2Changes = []struct {
	signers string
	change  membership.Change
}{
	{"admin", membership.Change{Kind: membership.SetRegions, Regions: []string{"oc"}, Servers: newProfile("server-5", "oc", 2000)}},
	{"admin", membership.Change{Kind: membership.SetRegions}},
	{"admin", membership.Change{Kind: membership.SetAddress, Address: "https://example.org/data"}},
	{"admin", membership.Change{Kind: membership.SetAddress}},
	{"admin", newPolicyChange(func(s *membership.PolicySettings) { s.HolderCount = 9 })},
	{"operator-0", newServerChange(membership.UpdateServers, "server-1", "eu", 500)},
	{"operator-0", newServerChange(membership.UpdateServers, "server-0", "", 50)},
	{"operator-0 admin", newServerChange(membership.UpdateServers, "server-0", "eu", 501)},
	{"operator-0 admin", newServerChange(membership.UpdateServers, "server-0", "", 501)},
	{"operator-0 admin", newServerChange(membership.UpdateServers, "server-0", "us", 0)},
	{"operator-0", newServerChange(membership.EditServers, "added", "eu", 500)},
	{"operator-0 admin", newServerChange(membership.EditServers, "added", "us", 50)},
	{"operator-0", membership.Change{Kind: membership.SetVoting, Operator: "operator-0", NonVoting: true}},
	{"admin operator-1 operator-2", membership.Change{Kind: membership.SetVoting, Operator: "operator-0", NonVoting: true}},
	{"operator-0 admin", membership.Change{Kind: membership.SetVoting, Operator: "operator-0"}},
	{"admin operator-1 operator-2", membership.Change{Kind: membership.SetOperatorPrefix, Operator: "operator-0", Prefix: "192.0.2.0/24"}},
}

func TestFormat2EncodingsAreStable(t *testing.T) {
	f := newRegionalFixture(2)
	text := fmt.Appendf(nil, "%x\n%s\n", signing.Encode(f.Genesis), f.ID)
	for _, test := range format2Changes {
		editor := membership.NewEditor(f.ID, 0, f.members)
		require.NoError(t, editor.Preview(test.change))
		text = fmt.Appendf(text, "%x %s\n", signing.Encode(test.change), editor.Result().Root())
	}
	golden.Check(t, "testdata/format-2.hex", text)
}

func TestEachFormat2ChangeNeedsAllItsSignersAndAppliesOnce(t *testing.T) {
	runInFormats(t, func(t *testing.T, format int) {
		for index, test := range format2Changes {
			t.Run(fmt.Sprint(index, "-", test.change.Kind), func(t *testing.T) {
				f := newRegionalFixture(format)
				var keys []signing.PrivateKey
				for label := range strings.FieldsSeq(test.signers) {
					keys = append(keys, deriveKey(label))
				}
				for omitted := range keys {
					err := f.apply(test.change, slices.Concat(keys[:omitted], keys[omitted+1:])...)
					if !errors.Is(err, membership.ErrUnauthorized) || f.members.HasEffect(test.change) {
						t.Fatalf("without signer %d: error = %v, expected ErrUnauthorized and no effect", omitted, err)
					}
				}
				require.NoError(t, f.apply(test.change, keys...))
				if !f.members.HasEffect(test.change) {
					t.Error("HasEffect = false after the change")
				}
				if f.apply(test.change, keys...) == nil {
					t.Error("the change applied twice")
				}
				if f.Genesis.ArchiveID() != f.ID {
					t.Error("the change modified the parent membership")
				}
			})
		}
	})
}

func TestFormat1RejectsFormat2UntilTheAdminsUpgrade(t *testing.T) {
	archive := membershiptest.NewFormat1(4, 8)
	f := &fixture{Archive: archive, members: archive.Genesis.Members}
	keys := append([]signing.PrivateKey{f.AdminKey, deriveKey("new")}, f.OperatorKeys...)
	admission := newAdmission("new", "192.0.2.0/24", 1)
	admission.Admission.NonVoting = true
	changes := []membership.Change{admission}
	for _, test := range format2Changes {
		changes = append(changes, test.change)
	}
	// A server without format 2 also rejects a field that the kind does not read.
	for _, unused := range []membership.Change{
		{Format: 2}, {Regions: []string{"eu"}}, {Address: "x"}, {Policy: &membership.PolicySettings{}}, {NonVoting: true}, {Prefix: "x"},
	} {
		unused.Kind, unused.Keys = membership.AddPublisher, []signing.PublicKey{deriveKey("new").Public()}
		changes = append(changes, unused)
	}
	for _, change := range changes {
		if f.apply(change, keys...) == nil {
			t.Fatalf("format 1 accepted %+v", change)
		}
	}
	upgrade := membership.Change{Kind: membership.UpgradeFormat, Format: 2}
	if err := f.apply(upgrade, f.OperatorKeys...); !errors.Is(err, membership.ErrUnauthorized) {
		t.Fatalf("upgrade without the admins: error = %v, expected ErrUnauthorized", err)
	}
	require.NoError(t, f.apply(upgrade, f.AdminKey), f.apply(admission, keys...))
}

func TestInvalidSettingsAreRejected(t *testing.T) {
	runInFormats(t, func(t *testing.T, format int) {
		for _, test := range []struct {
			expected string
			change   membership.Change
		}{
			{"format=5", membership.Change{Kind: membership.UpgradeFormat, Format: 5}},
			{"format=1", membership.Change{Kind: membership.UpgradeFormat, Format: 1}},
			{"lowercase", membership.Change{Kind: membership.SetRegions, Regions: []string{"<EU>"}}},
			{"twice", membership.Change{Kind: membership.SetRegions, Regions: []string{"eu", "eu"}}},
			{"listed once", membership.Change{Kind: membership.SetRegions, Servers: slices.Repeat(newProfile("server-0", "", 1), 2)}},
			{"address=", membership.Change{Kind: membership.SetAddress, Address: "example.org"}},
			{"address=", membership.Change{Kind: membership.SetAddress, Address: "https://user@example.org"}},
			{"address=", membership.Change{Kind: membership.SetAddress, Address: "https://example.org/a?b"}},
			{"belong to the operator", newServerChange(membership.UpdateServers, "server-5", "eu", 50)},
			{"region=", newServerChange(membership.UpdateServers, "server-0", "oc", 50)},
			{"linkMbit=-1", newServerChange(membership.EditServers, "added", "eu", -1)},
			{"ReceiptCount=8", newPolicyChange(func(s *membership.PolicySettings) { s.ReceiptCount = 8 })},
			{"RoundTimeout=", newPolicyChange(func(s *membership.PolicySettings) { s.RoundTimeout = time.Hour })},
			{"prefix=", membership.Change{Kind: membership.SetOperatorPrefix, Operator: "operator-0", Prefix: "192.0.2.1"}},
		} {
			f := newRegionalFixture(format)
			err := f.apply(test.change, append(f.OperatorKeys, f.AdminKey)...)
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%+v: error = %v, expected it to contain %q", test.change, err, test.expected)
			}
		}
	})
}

func TestRemovingARegionClearsItOnItsServers(t *testing.T) {
	runInFormats(t, func(t *testing.T, format int) {
		f := newRegionalFixture(format)
		require.NoError(t, f.apply(membership.Change{Kind: membership.SetRegions, Regions: []string{"us"}}, f.AdminKey))
		if actual := f.members.Servers[0]; actual.Region != "" || actual.LinkMbit != 500 || actual.CapacityBytes != 1000 {
			t.Errorf("server = %+v, expected no region, and the same link and capacity", actual)
		}
	})
}

func TestResolvePolicyAppliesEverySetting(t *testing.T) {
	var expected membership.PolicySettings
	fields := reflect.ValueOf(&expected).Elem()
	for index := range fields.NumField() {
		fields.Field(index).SetInt(int64(100 + index))
	}
	members := &membership.Membership{PolicySettings: &expected}
	if actual := members.ResolvePolicy(membership.DefaultPolicy()); actual.Settings() != expected || actual.ShardBits != 14 {
		t.Errorf("policy = %+v, expected ShardBits=14 and %+v", actual, expected)
	}
}

func TestAPrefixKeepsOneVoteWhileOperatorsStopVotingOrMove(t *testing.T) {
	runInFormats(t, func(t *testing.T, format int) {
		f := newRegionalFixture(format)
		keys := append([]signing.PrivateKey{f.AdminKey, deriveKey("later")}, f.OperatorKeys...)
		prefix := f.members.Operators[0].Prefix
		require.NoError(t, f.apply(newAdmission("later", prefix, 2), keys...),
			f.apply(membership.Change{Kind: membership.SetVoting, Operator: "operator-0", NonVoting: true}, keys...))
		if f.claimVote(f.ServerKeys[0], "operator-0") == nil || len(f.members.VoterSet()) != 3 || f.members.StoringOperatorCount() != 5 {
			t.Fatal("a non-voting operator must store, and neither keep nor claim a vote")
		}
		require.NoError(t, f.claimVote(deriveKey("later0"), "later"),
			f.apply(membership.Change{Kind: membership.SetVoting, Operator: "operator-0", Revision: 1}, keys...))
		if f.claimVote(f.ServerKeys[0], "operator-0") == nil {
			t.Fatal("the earlier operator claimed a second vote for the prefix")
		}
		require.NoError(t, f.claimVote(deriveKey("later1"), "later"),
			f.apply(membership.Change{Kind: membership.SetOperatorPrefix, Operator: "operator-1", Prefix: prefix}, keys...))
		if f.members.Operators[1].HasVoter() || f.claimVote(f.ServerKeys[2], "operator-1") == nil {
			t.Fatal("an operator that moved into the prefix has a second vote for it")
		}
	})
}
