package governance_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/governance"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestOnlyTheKeyOfAnEarlierRotationCountsAsRepeated(t *testing.T) {
	members := membershiptest.New(2, 4).Genesis.Members
	operators, servers := members.Operators, members.Servers
	operators[0].FormerKeys = []signing.PublicKey{{1}}
	servers[0].Name, servers[0].State = servers[1].Name, membership.ServerRemoved
	rotateOperator := func(index int, key signing.PublicKey) membership.Change {
		return membership.Change{Kind: membership.RotateOperatorKey, Operator: operators[index].Name, Keys: []signing.PublicKey{key}}
	}
	rotateServer := func(added membership.Server, removed ...signing.PublicKey) membership.Change {
		return membership.Change{
			Kind: membership.EditServers, Operator: operators[added.OperatorIndex].Name, Servers: []membership.NewServer{added.Profile()}, Keys: removed,
		}
	}
	for name, test := range map[string]struct {
		change   membership.Change
		expected bool
	}{
		"operator's new key":        {rotateOperator(0, operators[0].Key), true},
		"operator's former key":     {rotateOperator(0, operators[0].FormerKeys[0]), false},
		"operator's first key":      {rotateOperator(1, operators[1].Key), false},
		"server by name":            {rotateServer(servers[1], servers[1].Key), true},
		"server by former ID":       {rotateServer(servers[1]), true},
		"server's former key":       {rotateServer(servers[0]), false},
		"server's first key":        {rotateServer(servers[2], servers[2].Key), false},
		"removal of another server": {rotateServer(servers[1], servers[2].Key), false},
	} {
		if actual := governance.IsRepeatedRotation(members, test.change); actual != test.expected {
			t.Errorf("%s: IsRepeatedRotation = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestRotationIsRepeatedWithoutAFormerKeyOnlyBeforeFormat3(t *testing.T) {
	for name, test := range map[string]struct {
		archive  membershiptest.Archive
		revision uint64
		expected bool
	}{
		"format 1":           {membershiptest.NewFormat1(1, 1), 1, true},
		"format 2":           {membershiptest.NewFormat2(1, 1), 1, true},
		"format 3":           {membershiptest.New(1, 1), 1, false},
		"unchanged operator": {membershiptest.NewFormat2(1, 1), 0, false},
	} {
		members := test.archive.Genesis.Members
		operator := &members.Operators[0]
		operator.Revision = test.revision
		change := membership.Change{Kind: membership.RotateOperatorKey, Operator: operator.Name, Keys: []signing.PublicKey{operator.Key}}
		if actual := governance.IsRepeatedRotation(members, change); actual != test.expected {
			t.Errorf("%s: IsRepeatedRotation = %v, expected %v", name, actual, test.expected)
		}
	}
}
