package voter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
)

func TestLedgerKnowsTheLockOfARunningAndARestartedVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, nil)
		defer c.close()
		c.saveFile(0, time.Minute)
		s := c.servers[0]
		s.stop()
		lockedEpoch := s.ledger.Current().Header.Epoch
		if !s.ledger.HasLock(lockedEpoch) {
			t.Errorf("HasLock(%d) = false after a commit, expected true", lockedEpoch)
		}
		s.ledger.RecordLock(certificate.Header{})
		c.start(0)
		if !s.ledger.HasLock(lockedEpoch) {
			t.Errorf("HasLock(%d) = false after a restart, expected true", lockedEpoch)
		}
	})
}
