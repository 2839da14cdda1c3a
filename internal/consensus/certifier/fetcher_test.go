package certifier

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestFirstSlotAfterAnIdlePeriodIsAlsoCollectedInTheVotersRegion(t *testing.T) {
	const voterCount = 8
	archive := membershiptest.NewCustom(voterCount, voterCount, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Regions = []string{"asia", "eu", "oc", "us"}
		for index, operator := range founding.Operators {
			operator.Servers[0].Region, operator.Servers[0].LinkMbit = founding.Regions[index%len(founding.Regions)], 500
		}
	})
	runArchiveMesh(t, archive, func(m *testMesh) {
		members, reader := archive.Genesis.Members, m.servers[0]
		findRegion := func(key signing.PublicKey) string {
			index, _ := members.FindServer(key)
			return members.Servers[index].Region
		}
		for _, s := range m.servers {
			if findRegion(s.key.Public()) != findRegion(reader.key.Public()) {
				registerHandler(s, MethodCollect, func(ctx context.Context, _ signing.PublicKey, _ certificateRequest) ([]byte, error) {
					return nil, cmp.Or(wakeup.Sleep(ctx, fetchTimeout), context.DeadlineExceeded)
				})
			}
		}
		// The collector of a slot is in another region three times in four.
		for range 8 {
			startedAt := time.Now()
			if limit := 4 * oneWayDelay; !reader.hasProof() || time.Since(startedAt) > limit {
				t.Errorf("the first certificate takes %v, expected one within %v", time.Since(startedAt), limit)
			}
			time.Sleep(time.Minute)
		}
	})
}
