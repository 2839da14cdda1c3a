package gossip

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func runInBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

// offline stands for the skew of a server that does not run.
const offline = -1000

func (m *testMesh) startSkewed(index, skewHours int) {
	m.start(index, func(c *Config) {
		c.Clock = func() time.Time { return time.Now().Add(time.Duration(skewHours) * time.Hour).Round(0) }
	})
	m.attest(index, false)
}

func startSkewedMesh(t *testing.T, operatorCount, voterCount int, skewHours []int) *testMesh {
	m := newTestMesh(t, membershiptest.NewCustom(operatorCount, len(skewHours), membership.DefaultPolicy(), func(founding *membership.Founding) {
		for index := range founding.Operators {
			founding.Operators[index].NonVoting = index >= voterCount
		}
	}))
	for index, hours := range skewHours {
		if hours != offline {
			m.startSkewed(index, hours)
		}
	}
	return m
}

func TestVotersDecideMeshTime(t *testing.T) {
	for name, test := range map[string]struct {
		operatorCount, voterCount int
		// skewHours is by server index.
		skewHours      []int
		expectedOffset time.Duration
	}{
		"most operators are non-voting and wrong":    {9, 4, []int{0, 0, 0, 0, 744, 744, 744, 744, 744}, 0},
		"few voters among many operators":            {40, 4, append([]int{0, 0, 5, 0}, slices.Repeat([]int{9}, 36)...), 0},
		"two voters and an offline non-voter":        {3, 2, []int{0, 4, offline}, 2 * time.Hour},
		"three voters, one offline":                  {3, 3, []int{0, offline, 4}, 2 * time.Hour},
		"three voters":                               {3, 3, []int{0, 0, 4}, 0},
		"two equal groups":                           {4, 4, []int{0, -4, -4, 0}, -2 * time.Hour},
		"one prefix":                                 {1, 1, []int{0, 0, 5}, 0},
		"three wrong voters of ten":                  {10, 10, []int{7, 7, 7, 0, 0, 0, 0, 0, 0, 0}, 0},
		"non-voters whose only voter is offline":     {4, 1, []int{offline, 0, 0, 5}, 0},
		"one wrong voter of four, another is absent": {4, 4, []int{0, 6, 0, offline}, 0},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := startSkewedMesh(t, test.operatorCount, test.voterCount, test.skewHours)
			time.Sleep(time.Minute)
			for index, node := range m.nodes {
				if node != nil && (time.Until(node.Now())-test.expectedOffset).Abs() > time.Second {
					t.Errorf("server %d: offset=%v from true time, expected %v", index, time.Until(node.Now()), test.expectedOffset)
				}
				if node != nil && index < test.voterCount && node.GetVoterTime().Sub(node.Now()).Abs() > time.Second {
					t.Errorf("server %d: voterTime=%v, expected mesh time %v", index, node.GetVoterTime(), node.Now())
				}
			}
		})
	}
}

func TestNonVotersOutvoteASoleVotersClockExceptInHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startSkewedMesh(t, 4, 1, []int{5, 0, 0, 0})
		time.Sleep(time.Minute)
		for index, node := range m.nodes {
			if mesh, voter := time.Until(node.Now()), time.Until(node.GetVoterTime()); mesh.Abs() > time.Second || (voter-5*time.Hour).Abs() > time.Second {
				t.Errorf("server %d: meshOffset=%v voterOffset=%v from true time, expected 0 and 5h", index, mesh, voter)
			}
		}
	})
}

func TestRestartedVoterAgreesWithOneThatSampledAnOfflineVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startSkewedMesh(t, 3, 3, []int{0, 0, 4})
		time.Sleep(time.Minute)
		m.nodes[1].stop()
		m.nodes[2].stop()
		m.startSkewed(2, 4)
		m.waitUntil("both have one time", 3*time.Minute, m.nodes[2:], func(node *testNode) bool { return node.Now().Sub(m.nodes[0].Now()).Abs() < time.Second })
	})
}
