package mesh

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// A full disk keeps the server's ledger behind for as long as the test needs, as a long import would.
func TestLaggingServerAnswersFromTheNewestEpoch(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("FillDisk needs Linux")
	}
	mesh := startMesh(t, testnet.Topology{OperatorCount: 5, ServerCount: 6})
	retired, ctx := mesh.publishAndWait("old", 2, dataset.FixedSize(3000))[0], mesh.newContext()
	mesh.requireOneRootPerEpoch()
	lagging := mesh.State().Select(func(server testnet.Server) bool { return !server.Voter })[0]
	mesh.require(mesh.FillDisk(lagging.Name))
	mesh.run("retire", retired.Path, "--reason", "withdrawn", "--key", mesh.State().PublisherKey)
	files := mesh.publish("new", 300, dataset.FixedSize(3000))

	for _, file := range []dataset.File{files[0], files[len(files)-1]} {
		for _, route := range []string{"/files/" + file.Path, "/blake3/" + file.ID.String(), "/sha256/" + file.ComputeSHA256(0, file.Size)} {
			actual, err := testnet.Fetch(ctx, lagging.PublicURL+route)
			if err == nil {
				err = checkContent(file, actual)
			}
			if err != nil {
				t.Error(err)
			}
		}
	}
	for path, expectedStatus := range map[string]int{retired.Path: 410, "new/absent": 404} {
		if _, err := testnet.Fetch(ctx, lagging.PublicURL+"/files/"+path); err == nil || !strings.Contains(err.Error(), fmt.Sprint("status ", expectedStatus)) {
			t.Errorf("read of %s: error = %v, expected status %d", path, err, expectedStatus)
		}
	}
	if latest, err := lagging.FetchLatestEpoch(ctx); err != nil || latest.FileCount != 2 {
		t.Errorf("the lagging server reports %+v, %v; expected it to stay at fileCount=2", latest, err)
	}
	mesh.require(mesh.FreeDisk(lagging.Name))
	mesh.requireOneRootPerEpoch()
}
