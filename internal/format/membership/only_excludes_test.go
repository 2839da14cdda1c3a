package membership_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOnlyExcludesRefusesEveryOtherChangeOfRights(t *testing.T) {
	previous := membershiptest.New(4, 8).Genesis.Members
	for name, edit := range map[string]func(*membership.Membership){
		"none":      func(*membership.Membership) {},
		"removal":   func(m *membership.Membership) { m.Servers[6].State = membership.ServerRemoved },
		"admission": func(m *membership.Membership) { m.Servers = append(m.Servers, membership.Server{}) },
		"publisher": func(m *membership.Membership) { m.Publishers = append(m.Publishers, membership.Publisher{}) },
		"purge":     func(m *membership.Membership) { m.AdminRevision++ },
		"takeover":  func(m *membership.Membership) { m.Operators[0].Voter = signing.PublicKey{1} },
	} {
		next, err := signing.Decode[*membership.Membership](signing.Encode(previous))
		require.NoError(t, err)
		next.Servers[7].State = membership.ServerExcluded
		edit(next)
		if actual, expected := next.OnlyExcludes(previous), name == "none" || name == "takeover"; actual != expected {
			t.Errorf("an exclusion with the further change %q: OnlyExcludes=%v, expected %v", name, actual, expected)
		}
	}
}
