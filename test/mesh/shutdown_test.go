package mesh

import (
	"errors"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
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

func TestStopTimeoutEndsTheWaitForADownload(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 1})
	mesh.run("publish", mesh.writeTree(map[string][]byte{"large": make([]byte, 48<<20)}), "--as", "tree", "--key", mesh.State().PublisherKey)
	server := mesh.State().Servers[0]
	mesh.require(mesh.Stop(server.Name))
	command := exec.CommandContext(mesh.newContext(), filepath.Join(binaryDirectory, testnet.ProductBinaryName), "serve", "--config", server.ConfigFile, "--stop-timeout", "1s")
	mesh.require(command.Start())
	mesh.waitForPage(server.PublicURL+"/files/tree/", "large")
	response, err := http.Get(server.PublicURL + "/files/tree/large")
	mesh.require(err)
	mesh.require(command.Process.Signal(syscall.SIGTERM))
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	for {
		select {
		case err := <-exited:
			mesh.require(errors.Join(err, response.Body.Close()))
			return
		case <-time.After(time.Second): // At this rate, the download makes progress for longer than the context lasts.
			_, _ = io.CopyN(io.Discard, response.Body, 64<<10)
		}
	}
}
