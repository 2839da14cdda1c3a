package auditor

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestWitnessQueriesLeaveTheChallengeBudget(t *testing.T) {
	s := newIdleServer(t).service
	auditor := s.Snapshot().Servers[1]
	for {
		_, err := s.handleWitnessQuery(t.Context(), auditor.Key, signing.Encode(witnessQuery{}))
		if errors.Is(err, errRateLimited) {
			break
		}
		require.NoError(t, err)
	}
	if _, err := s.limits.admitOperator(auditor.OperatorIndex, challenge.MaxSampleCount); err != nil {
		t.Errorf("a challenge after the last witness query: %v", err)
	}
}
