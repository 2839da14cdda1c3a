package bandwidth

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// Each bubble starts in the same month, so the third start has a corrected clock.
func TestClockInAnotherMonthErasesNoCount(t *testing.T) {
	config := Config{BytesPerMonth: 1000, UsageFile: filepath.Join(t.TempDir(), "usage")}
	for _, start := range []struct {
		clockError    time.Duration
		expectedBytes int64
	}{{0, 0}, {40 * 24 * time.Hour, 0}, {0, 300}} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(start.clockError)
			month := newMonthlyCap(config, os.ReadFile)
			require.Equal(t, "usedBytes", month.readUsedBytes(), start.expectedBytes)
			require.NoError(t, month.charge(pacing.Plain, 300))
			month.save()
		})
	}
}
