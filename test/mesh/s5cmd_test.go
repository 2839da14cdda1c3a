package mesh

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestKnownIssueS5cmdDeletesItsCopyAfterAFailedListing(t *testing.T) {
	s5cmd := testprogram.FindInEnvironment(t, "s5cmd")
	mesh, copies := startMesh(t, testnet.Topology{OperatorCount: 4}), t.TempDir()
	mesh.publishVersion(map[string][]byte{"file": []byte("data")})
	command := []string{s5cmd, "--no-sign-request", "--endpoint-url", mesh.State().Servers[0].PublicURL, "sync", "--delete", "s3://files/store/*", "copy/"}
	runClient(t, copies, command...)
	requireFile(t, filepath.Join(copies, "copy", "file"), []byte("data"))
	mesh.run("retire", "-r", "store", "--key", mesh.State().PublisherKey, "--reason", "withdrawn", "--yes")
	mesh.waitForStatus("410", "/files/store/file")
	output, _ := tryClient(t, copies, command...) // The copy decides.
	_, err := os.Stat(filepath.Join(copies, "copy", "file"))
	knownissue.ExpectFailure(t, err == nil, "err=%v for the local file after output=%q", err, output)
}
