package mesh

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// aria2Directory is the output directory of the documented aria2 commands.
const aria2Directory = "aria2-downloads"

func buildAria2Command(t *testing.T, serverURL, path string) []string {
	arguments := findManualCommand(t, "Read from the holders directly", serverURL)
	for index, argument := range arguments {
		if prefix, isURL := strings.CutSuffix(argument, "PATH"); isURL {
			arguments[index] = prefix + path
		}
	}
	return arguments
}

func TestManualCommandsSaveUnusualFiles(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	tree := map[string][]byte{"plain": {1}, "empty": {}, "list.torrent": {2}, "escape\x1b": {3}, "a+b c%41/d+e f": {4}}
	mesh.run("publish", mesh.writeTree(tree), "--as", "tree", "--key", mesh.State().PublisherKey)
	serverURL := mesh.State().Servers[0].PublicURL
	for _, name := range []string{"plain", "empty", "list.torrent"} {
		mesh.waitForPage(serverURL+"/metalink/tree/"+name, "<url")
		t.Run("aria2 "+name, func(t *testing.T) {
			// A mirror chooses the name, so a file of the working directory must survive.
			existing := []byte("existing")
			directory := mesh.writeTree(map[string][]byte{name: existing, aria2Directory + "/" + name: existing})
			runClient(t, directory, buildAria2Command(t, serverURL, "tree/"+name)...)
			requireFile(t, filepath.Join(directory, name), existing)
			requireFile(t, filepath.Join(directory, aria2Directory, name), tree[name])
		})
	}
	t.Run("rclone", func(t *testing.T) {
		directory := runClient(t, t.TempDir(), findManualCommand(t, "Copy or update a tree with rclone", serverURL)...)
		runClient(t, directory, findManualCommand(t, "Compare a copy", serverURL)...)
		if entries, err := os.ReadDir(filepath.Join(directory, "tree")); len(entries) != len(tree) {
			t.Errorf("entries=%v error=%v, expected %d", entries, err, len(tree))
		}
		requireFile(t, filepath.Join(directory, "tree/a+b c%41/d+e f"), []byte{4})
	})
}
