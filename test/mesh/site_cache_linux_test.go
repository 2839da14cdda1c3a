package mesh

import (
	"bytes"
	"crypto/rand"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Every process has MIRRORMESH_SITE_CACHE, the gateway too.
func TestSiteCacheKeepsItsBytesAcrossACrash(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	tree := map[string][]byte{"large": make([]byte, 3<<20+1), "small": []byte("small")}
	_, _ = rand.Read(tree["large"])
	mesh.run("publish", mesh.writeTree(tree), "--as", "set", "--key", mesh.State().PublisherKey)
	mesh.require(mesh.SetByzantine("wrong-bytes-readers", mesh.selectNames(0)...))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	mesh.require(err)
	mesh.require(listener.Close())
	url, cacheDirectory := "http://"+listener.Addr().String(), t.TempDir()
	newCommand := func(arguments ...string) *exec.Cmd {
		command := mesh.newClientCommand(filepath.Join(binaryDirectory, testnet.ProductBinaryName), arguments...)
		command.Env = append(command.Env, "MIRRORMESH_SITE_CACHE="+url)
		return command
	}
	archive, err := trustfile.Load(mesh.State().ArchiveFile)
	mesh.require(err)
	checkReads := func() {
		gateway := newCommand("gateway", "--listen", listener.Addr().String())
		gateway.Env = append(gateway.Env, "MIRRORMESH_CACHE="+cacheDirectory)
		mesh.require(gateway.Start())
		defer func() { _, _ = gateway.Process.Kill(), gateway.Wait() }()
		mesh.require(testnet.WaitUntil(mesh.newContext(), func() error {
			_, err := testnet.Fetch(t.Context(), url+"/files/set/small")
			return err
		}))
		outputDirectory := t.TempDir()
		if output, err := newCommand("get", "-r", "set", "-o", outputDirectory).CombinedOutput(); err != nil || strings.Contains(string(output), "site cache") {
			t.Fatalf("get: err=%v output=%q, expected no warning", err, output)
		}
		for name, expected := range tree {
			requireFile(t, filepath.Join(outputDirectory, name), expected)
		}
		if actual := mesh.runCurl("--range", "2000000-", url+"/files/set/large"); !bytes.Equal(actual, tree["large"][2000000:]) {
			t.Errorf("the range has length=%d and other bytes than the file", len(actual))
		}
		mesh.requireStatus(400, url+"/v1/site-spans/invalid?archive="+archive.ArchiveID.String())
	}
	checkReads()
	mesh.require(mesh.SetByzantine("wrong-bytes-readers", mesh.selectNames(1, 2, 3)...))
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectServers(1, 2, 3)))
	checkReads()
}
