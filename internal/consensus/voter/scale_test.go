package voter

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// TestFullSizeMesh certifies small changes and then one of the largest size among 150 voters, of
// which 15 are offline, at a round trip of 100 ms. It logs virtual time, which counts timers and
// message delays, and no CPU, disk or bandwidth.
func TestFullSizeMesh(t *testing.T) {
	if os.Getenv("FULL_SIZE") == "" {
		t.Skip("takes minutes of CPU; set FULL_SIZE=1")
	}
	runCluster(t, 150, 151, nil, func(c *cluster) {
		const submitter = 1 // The only server that does not vote.
		c.mesh.SetDelay(50 * time.Millisecond)
		c.saveFile(submitter, 3*time.Second)
		for index := range 15 {
			c.servers[20+index].stop()
		}
		var latencies []time.Duration
		for range 30 {
			startedAt := time.Now()
			c.saveFile(submitter, 3*time.Second)
			latencies = append(latencies, time.Since(startedAt))
		}
		slices.Sort(latencies)
		t.Logf("back-to-back saves: median=%v max=%v", latencies[len(latencies)/2], slices.Max(latencies))

		var operations []changeset.Operation
		for index := range changeset.MaxOperationCount {
			path := fmt.Sprintf("%s%d", strings.Repeat(strings.Repeat("d", 230)+"/", 3), index)
			operations = append(operations, changesettest.Add(path, fmt.Append(nil, index)))
		}
		change, startedAt := changesettest.Sign(c.archive, operations...), time.Now()
		c.submit(submitter, change, 10*time.Second)
		t.Logf("changeBytes=%d: %v", len(signing.Encode(change)), time.Since(startedAt))
	})
}
