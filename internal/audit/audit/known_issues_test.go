package audit

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueFullAuditorDelaysAuditedHolders(t *testing.T) {
	const serverCount, currentCount = 3, 2
	f := newFixture(t, serverCount, serverCount)
	savedAt := f.now
	for range 30 {
		f.runRound(currentCount, currentCount, serverCount)
		if f.snapshot.Servers[0].Audited.Epoch == newEpoch {
			elapsed := f.now.Sub(savedAt)
			knownissue.ExpectFailure(t, elapsed <= time.Minute, "the new epoch has an audited holder after elapsed=%v", elapsed)
			return
		}
	}
	t.Errorf("the new epoch has no audited holder after elapsed=%v", f.now.Sub(savedAt))
}
