package mesh

import (
	"errors"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestSIGTERMLetsADownloadFinish(t *testing.T) {
	const partCount, partBytes, downloadDuration = 48, 1 << 20, 6 * time.Second // Without the wait, a stop takes 3 s.
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	mesh.run("publish", mesh.writeTree(map[string][]byte{"large": make([]byte, partCount*partBytes)}), "--as", "tree", "--key", mesh.State().PublisherKey)
	server := mesh.State().Servers[0]
	response, err := http.Get(server.PublicURL + "/files/tree/large")
	mesh.require(err)
	mesh.require(syscall.Kill(server.PID, syscall.SIGTERM))
	for index := 0; index < partCount && err == nil; index++ {
		time.Sleep(downloadDuration / partCount) // This sets the reader's rate.
		_, err = io.CopyN(io.Discard, response.Body, partBytes)
	}
	mesh.require(errors.Join(err, response.Body.Close(), mesh.Stop(server.Name)))
}
