package mesh

import (
	"fmt"
	"html"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// waitForPage returns the page at target once it contains expected.
func (m *testMesh) waitForPage(target, expected string) (page string) {
	m.t.Helper()
	m.require(testnet.WaitUntil(m.newContext(), func() error {
		body, err := testnet.Fetch(m.t.Context(), target)
		if page = string(body); err == nil && !strings.Contains(page, expected) {
			return fmt.Errorf("%s lacks %q", target, expected)
		}
		return err
	}))
	return page
}

func TestDashboardCommandsWriteTheFile(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	testprogram.Require(t, "aria2c", "curl", "rclone", "wget")
	tree := map[string][]byte{}
	for _, name := range []string{"plain.csv", "-a b'#1 $x [1-2] é%41.csv", "a&b=c", "tab\tname", "a<b>\".csv", "back\\slash", "list.meta4", "list.torrent"} {
		tree[name] = []byte("content of " + name)
	}
	mesh.run("publish", mesh.writeTree(tree), "--as", "tree", "--key", mesh.State().PublisherKey)
	baseURL, commandPattern := mesh.State().Servers[0].PublicURL, regexp.MustCompile(`(?s)<pre>(.*?)</pre>`)
	runCommands := func(route string, minCount int) (directories []string) {
		for _, match := range commandPattern.FindAllStringSubmatch(mesh.waitForPage(baseURL+route, "<pre>"), -1) {
			directory := runClient(t, t.TempDir(), "env", "PATH="+binaryDirectory+":"+os.Getenv("PATH"), "MIRRORMESH_CACHE="+t.TempDir(),
				"MIRRORMESH_ARCHIVE="+mesh.State().ArchiveFile, "sh", "-ec", html.UnescapeString(match[1]))
			if strings.HasPrefix(match[1], "aria2c") {
				directory = filepath.Join(directory, aria2Directory)
			}
			directories = append(directories, directory)
		}
		if len(directories) < minCount {
			t.Fatalf("route=%s has %d commands, expected at least %d", route, len(directories), minCount)
		}
		return directories
	}
	runCommands("/", 1)
	mesh.run("publish", mesh.writeTree(map[string][]byte{"layer": {1}}), "--as", "sha256:0a", "--key", mesh.State().PublisherKey)
	mesh.waitForPage(baseURL+"/metalink/sha256:0a/layer", "<url")
	requireFile(t, filepath.Join(runCommands("/dashboard/files?path=sha256:0a", 1)[0], "download/layer"), []byte{1})
	requireFile(t, filepath.Join(runCommands("/dashboard/files?path=sha256:0a/layer", 3)[0], "layer"), []byte{1})
	const deepPath = "a b'/1/2/3/4/5/6/7/file"
	mesh.run("publish", mesh.writeTree(map[string][]byte{deepPath: {2}}), "--as", "deep", "--key", mesh.State().PublisherKey)
	for index, directory := range runCommands("/dashboard/files?path="+url.QueryEscape("deep/a b'"), 3) {
		root := []string{"download", "deep/a b'", "download"}[index] // get, wget and rclone
		requireFile(t, filepath.Join(directory, root, strings.TrimPrefix(deepPath, "a b'/")), []byte{2})
	}
	requireFile(t, filepath.Join(runCommands("/dashboard/files", 3)[2], "download/deep", deepPath), []byte{2})
	download := filepath.Join(runCommands("/dashboard/files?path=tree", 3)[0], "download")
	for name, expected := range tree {
		requireFile(t, filepath.Join(download, name), expected)
		mesh.waitForPage(baseURL+"/metalink/tree/"+url.PathEscape(name), "<url")
		minCount := 2
		if name == "plain.csv" {
			minCount = 3
		}
		for _, directory := range runCommands("/dashboard/files?path="+url.QueryEscape("tree/"+name), minCount) {
			requireFile(t, filepath.Join(directory, name), expected)
		}
	}
}

func TestDashboardOfACutOffOrFullMirrorWarns(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	server := mesh.State().Servers[6]
	filesURL := server.PublicURL + "/dashboard/files"
	mesh.require(mesh.Partition(server.Name))
	mesh.waitForPage(filesURL, "This mirror reaches too few voters")
	mesh.require(mesh.Heal())
	mesh.require(mesh.FillDisk(server.Name))
	mesh.run("publish", mesh.writeTree(map[string][]byte{"file": {1}}), "--as", "tree", "--key", mesh.State().PublisherKey)
	mesh.waitForPage(filesURL, "This mirror is behind")
	mesh.waitForPage(server.PublicURL, "Ask another mirror whether new files can be saved")
	mesh.waitForPage(mesh.State().Servers[0].PublicURL+"/dashboard/mirrors", "does not reach the epoch")
	mesh.require(mesh.FreeDisk(server.Name))
	mesh.waitForPage(filesURL, "tree/")
}
