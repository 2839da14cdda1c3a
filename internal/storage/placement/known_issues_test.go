package placement

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueFastServersAreACommonCauseOfFailure(t *testing.T) {
	actual := computeUnusableShardCount(buildReferenceMembers(150), holderCount)
	knownissue.ExpectFailure(t, actual < 1, "unusableShardCount=%.1f after the loss of the fastest tenth, expected less than 1, as without regions", actual)
}
