package membership_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestKnownIssueOperatorRegistersAnotherServersKey(t *testing.T) {
	admission := newAdmission("new", "192.0.2.0/24", 1)
	control, f := newFixture(4, 4), newFixture(4, 4)
	require.NoError(t, control.apply(admission, control.listGovernanceKeys(deriveKey("new"))...))
	servers := []membership.NewServer{{Key: admission.Admission.Servers[0].Key, Name: "copied"}}
	replaced := f.members.Operators[3].VoterCandidates
	editErr := f.apply(membership.Change{Kind: membership.EditServers, Operator: "operator-3", Keys: replaced, Servers: servers}, f.OperatorKeys[3])
	err := f.apply(admission, f.listGovernanceKeys(deriveKey("new"))...)
	knownissue.ExpectFailure(t, err == nil, "the admission has error=%v after another operator's registration of its key with error=%v", err, editErr)
}
