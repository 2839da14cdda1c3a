package mesh

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// A renewed certificate would make each command wait for its expiry.
func TestCommandsStartNoRenewalOfCertificates(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, Acceleration: 1})
	state := mesh.State()
	mesh.run("publish", mesh.writeTree(map[string][]byte{"a": {1}, "b": {2}}), "--as", "tree", "--key", state.PublisherKey)
	countRenewals := func() float64 {
		sums, err := testnet.SumMetrics(mesh.newContext(), state.Servers, `mirrormesh_freshness_renewals_total{outcome="expiry"}`)
		mesh.require(err)
		return sums[0]
	}
	expected := -1.0
	for ctx := mesh.newContext(); expected != countRenewals(); mesh.require(testnet.Sleep(ctx, freshness.MaxWait)) { // The set-up has read.
		expected = countRenewals()
	}
	for _, arguments := range [][]string{
		{"tag", "tree", "v1", "--key", state.PublisherKey},
		{"retire", "tree/a", "--key", state.PublisherKey, "--reason", "test", "--yes"},
		{"admin", "purge", "tree/a", "--key", state.AdminKey, "--yes"},
	} {
		startedAt := time.Now()
		mesh.run(arguments...)
		t.Logf("%q took %v", arguments[0], time.Since(startedAt))
		if actual := countRenewals(); actual != expected {
			t.Errorf("after %q: renewalCount=%v, expected %v", arguments[0], actual, expected)
		}
	}
}
