package gossip

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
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

// requireOffsets compares the mesh time and the voter time of the servers at indexes with true time.
func (m *testMesh) requireOffsets(t *testing.T, expectedMeshOffset, expectedVoterOffset time.Duration, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		mesh, voter := time.Until(m.nodes[index].Now()), time.Until(m.nodes[index].GetVoterTime())
		if (mesh-expectedMeshOffset).Abs() > time.Second || (voter-expectedVoterOffset).Abs() > time.Second {
			t.Fatalf("server %d: meshOffset=%v voterOffset=%v, expected %v and %v", index, mesh, voter, expectedMeshOffset, expectedVoterOffset)
		}
	}
}

func TestHeaderTimeOfOneOrTwoVoters(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount                              int
		skewHours                               []int
		expectedMeshOffset, expectedVoterOffset time.Duration
	}{
		"a sole voter is ahead":              {1, []int{5, 0, 0, 0}, 0, 0},
		"one of two is behind":               {2, []int{0, -5, 0, 0, 0}, 0, 0},
		"one of two is ahead":                {2, []int{0, 5, 0}, 0, 0},
		"two agree against the non-voters":   {2, []int{0, 0, 9, 9, 9}, 9 * time.Hour, 0},
		"one is behind, with no third clock": {2, []int{0, -4, offline}, -2 * time.Hour, 0},
		"one of two operators is behind":     {2, []int{0, -4}, -2 * time.Hour, 0},
		"one is ahead, with no third clock":  {2, []int{0, 4, offline}, 2 * time.Hour, 4 * time.Hour},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := startSkewedMesh(t, len(test.skewHours), test.voterCount, test.skewHours)
			time.Sleep(time.Minute)
			m.requireOffsets(t, test.expectedMeshOffset, test.expectedVoterOffset, 0, 1)
		})
	}
}

func TestCorrectedClockStaysCorrectedWhenAServerStops(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount int
		skewHours  []int
	}{
		"three voters":                {3, []int{0, -5, 0}},
		"three voters and non-voters": {3, []int{0, -5, 0, 0, 0, 0}},
		"two voters and a non-voter":  {2, []int{0, 5, 0}},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := startSkewedMesh(t, len(test.skewHours), test.voterCount, test.skewHours)
			time.Sleep(time.Minute)
			m.nodes[2].stop()
			for range 180 {
				time.Sleep(time.Second)
				m.requireOffsets(t, 0, 0, 0, 1)
			}
		})
	}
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

func TestKnownIssueNonVotersSetASoleVotersHeaderTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startSkewedMesh(t, 4, 1, []int{0, 9, 9, 9})
		time.Sleep(time.Minute)
		offset := time.Until(m.nodes[0].GetVoterTime())
		knownissue.ExpectFailure(t, offset.Abs() < time.Second, "voterOffset=%v on a sole voter with a correct clock", offset)
	})
}
