package mesh

import (
	"html"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestDataSetIsFoundCitedAndDownloadedAtEveryAddress(t *testing.T) {
	testprogram.Require(t, "curl", "unzip")
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	state := mesh.State()
	mesh.run("publish", mesh.writeTree(map[string][]byte{
		"CITATION.cff": []byte("title: Glacier retreat\nauthors: [{family-names: Okafor}]\n"), "README.md": []byte("*Moraines*"), "a.csv": []byte("first"), "old.csv": []byte("old"),
	}), "--as", "alps/ice 1", "--key", state.PublisherKey)
	mesh.run("tag", "alps/ice 1", "v1.0", "--key", state.PublisherKey)
	address := mesh.startGateway(state.Servers[0], "--redirect")
	mesh.run("admin", "address", address, "--key", state.AdminKey)
	mesh.waitForPage(address+"/readyz", "")
	baseURLs := []string{address, state.Servers[1].PublicURL, mesh.startGateway(state.Servers[2])}
	requirePage := func(route string, expectedTexts ...string) (page string) {
		t.Helper()
		for _, baseURL := range baseURLs {
			page = html.UnescapeString(string(mesh.runCurl(baseURL + route)))
			for _, expected := range expectedTexts {
				if !strings.Contains(page, expected) {
					t.Errorf("%s%s lacks %q:\n%s", baseURL, route, expected, page)
				}
			}
		}
		return page
	}
	const route = "/datasets/alps/ice%201"
	requirePage(route, "Glacier retreat", "<em>Moraines</em>", "in 4 files (75 bytes)", ">v1.0<", `rel="canonical" href="`+address+route)
	requirePage("/search?q=okafor+moraines", "Glacier retreat")
	requirePage("/sitemap.xml", route+"</loc>")
	requirePage("/files/alps/ice%201/", `action="../../..`+route)

	mesh.run("publish", mesh.writeTree(map[string][]byte{"a.csv": []byte("second")}), "--as", "alps/ice 1", "--replace", "--keep-extra", "--key", state.PublisherKey)
	requirePage(route, "in 4 files (76 bytes)")
	commands := regexp.MustCompile(`<pre>(.*)</pre>`).FindAllStringSubmatch(requirePage(route+"?tag=v1.0", "in 4 files (75 bytes)"), -1)
	directory := runClient(t, t.TempDir(), "env", "PATH="+binaryDirectory+":"+os.Getenv("PATH"), "MIRRORMESH_CACHE="+t.TempDir(), "MIRRORMESH_ARCHIVE="+state.ArchiveFile,
		"sh", "-ec", commands[0][1]+"; "+commands[1][1]+"; unzip download.zip; sha256sum -c SHA256SUMS")
	for _, root := range []string{"download", "ice 1"} {
		requireFile(t, filepath.Join(directory, root, "a.csv"), []byte("first"))
	}

	mesh.run("retire", "alps/ice 1/old.csv", "--reason", "wrong units", "--yes", "--key", state.PublisherKey)
	requirePage(route, "in 3 files (73 bytes)")
	requirePage("/search?q=old.*", "No data set or path matches")
	mesh.requireStatus(http.StatusGone, strings.Fields(commands[1][1])[4])
	mesh.run("retire", "alps", "-r", "--reason", "consent withdrawn", "--yes", "--key", state.PublisherKey)
	requirePage("/search?q=okafor", "No data set or path matches")
	requirePage(route, "Gone", "consent withdrawn")

	source := mesh.writeTree(map[string][]byte{"CITATION.cff": []byte("title: T\nauthors: Jane"), "a/datacite.json": make([]byte, 1<<20+1), "b/citation.cff": nil})
	publish := exec.CommandContext(mesh.newContext(), filepath.Join(binaryDirectory, testnet.ProductBinaryName), "publish", source, "--as", "bad", "--key", state.PublisherKey)
	publish.Env = append(os.Environ(), "MIRRORMESH_CACHE="+t.TempDir(), "MIRRORMESH_ARCHIVE="+state.ArchiveFile)
	output, err := publish.CombinedOutput()
	for _, expected := range []string{`"bad/CITATION.cff": the description is malformed`, "line 2: expected a list", "the limit is 1048576", "the name is exactly CITATION.cff"} {
		if err != nil || !strings.Contains(string(output), expected) {
			t.Errorf("publish printed %s, expected %q: %v", output, expected, err)
		}
	}
	requirePage("/datasets/bad", "<h1><bdi>T<", "line 2: expected a list")
}
