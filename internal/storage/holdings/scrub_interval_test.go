package holdings

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func TestLongRetentionPeriodDelaysNoScrub(t *testing.T) {
	s := &environment{config: Config{Policy: membership.DefaultPolicy()}}
	expected := s.getScrubInterval()
	s.config.Policy.RetentionPeriod = 87600 * time.Hour
	if actual := s.getScrubInterval(); actual != expected {
		t.Errorf("scrub interval = %v, expected %v", actual, expected)
	}
}
