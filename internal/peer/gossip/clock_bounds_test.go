package gossip

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestLiarsAmongFewSamplesMoveOnlyTheSafeBoundOfVoterTime(t *testing.T) {
	for _, lie := range []time.Duration{time.Hour, -time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			members := membershiptest.New(7, 7).Genesis.Members
			voters := members.VoterSet()
			clock := newMeshClock(time.Now, voters[0], 0)
			checkBounds := func(sampleCount int, expectedEarliest, expectedLatest time.Duration) {
				t.Helper()
				if earliest, latest := (VoterClock{clock}).ReadBounds(); time.Until(earliest) != expectedEarliest || time.Until(latest) != expectedLatest {
					t.Errorf("lie=%v sampleCount=%d: offsets are %v and %v, expected %v and %v",
						lie, sampleCount, time.Until(earliest), time.Until(latest), expectedEarliest, expectedLatest)
				}
			}
			for _, liar := range voters[1:3] {
				clock.addSample(members, liar, time.Now().Add(lie), time.Now())
			}
			checkBounds(3, min(lie, 0), max(lie, 0))
			const offset = 300 * time.Millisecond // Within the dead band of voter time.
			for _, voter := range voters[3:] {
				clock.addSample(members, voter, time.Now().Add(offset), time.Now())
			}
			checkBounds(7, offset, offset)
		})
	}
}
