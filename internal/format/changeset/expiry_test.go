package changeset_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// The other publications name none of its paths. Its validity counts epochs, whatever time they take.
func TestKnownIssueFloodExpiresASlowPublication(t *testing.T) {
	policy := membership.DefaultPolicy()
	policy.ValidEpochCount = 10
	f := newDirectoryFixture(t, membershiptest.NewWithPolicy(4, 4, policy))
	running := f.signChange(nil, add("new"))
	f.checkCode(t, "before the flood", running, "")
	floodTable(t, f, int(policy.ValidEpochCount), 1)
	_, err := f.Screen(running)
	knownissue.ExpectFailure(t, err == nil, "Screen = %v", err)
}
