package mesh

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

func TestSaveUsesAnOperatorsOtherServerWhenNoOperatorIsLeft(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 8})
	// Half of the shards now lack two or more of their four ranked servers, and a save needs three.
	mesh.require(mesh.Kill(mesh.selectNames(1, 3, 5)...))
	tree := map[string][]byte{}
	for index := range 64 {
		tree[fmt.Sprint(index)] = fmt.Append(nil, "file ", index)
	}
	source, outputDirectory := mesh.writeTree(tree), filepath.Join(t.TempDir(), "output")
	mesh.run("publish", source, "--as", "tree", "--key", mesh.State().PublisherKey)
	mesh.run("get", "-r", "tree", "-o", outputDirectory)
	mesh.require(dataset.CompareTrees(source, outputDirectory))
}

func TestPublishRestoresFilesThatEveryHolderHasLost(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 4})
	source := mesh.writeTree(map[string][]byte{"small": []byte("small"), "large": bytes.Repeat([]byte("large"), 1<<18)})
	arguments := []string{"publish", source, "--as", "tree", "--key", mesh.State().PublisherKey, "--json"}
	deleteObjects := func() {
		for _, server := range mesh.State().Servers {
			objects, err := filepath.Glob(filepath.Join(server.DataDirectory, "objects", "*", "*"))
			mesh.require(err)
			for _, object := range objects {
				mesh.require(os.Remove(object))
			}
		}
	}
	requireTree := func() {
		outputDirectory := filepath.Join(t.TempDir(), "output")
		mesh.run("get", "-r", "tree", "-o", outputDirectory)
		mesh.require(dataset.CompareTrees(source, outputDirectory))
	}
	waitForRestoredCount := func(expected int) {
		ctx, field := mesh.newContext(), fmt.Appendf(nil, `"restored_count": %d`, expected)
		for !bytes.Contains(mesh.run(append(arguments, "--dry-run")...), field) {
			mesh.require(wakeup.Sleep(ctx, 200*time.Millisecond))
		}
	}
	mesh.run(arguments...)
	waitForRestoredCount(0)

	// The holders have not noticed this loss.
	deleteObjects()
	mesh.run(append(arguments, "--restore")...)
	requireTree()

	// They notice this one when they start, and retract their claims.
	names := mesh.selectNames(0, 1, 2, 3)
	mesh.require(mesh.Kill(names...))
	deleteObjects()
	mesh.require(mesh.Start(names...))
	waitForRestoredCount(2)
	mesh.requireExitCode(5, "unavailable", "get", "-r", "tree", "-o", t.TempDir())
	mesh.run(arguments...)
	requireTree()
}
