package mesh

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/docs/manual"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// findManualCommand returns the command that the manual recommends for task, for the directory "tree"
// of the server at baseURL.
func findManualCommand(t *testing.T, task, baseURL string) []string {
	t.Helper()
	words, err := manual.FindCommand(task)
	require.NoError(t, err)
	return strings.Fields(strings.NewReplacer("URL", baseURL, "DIRECTORY", "tree", "OUTPUT", "tree").Replace(strings.Join(words, " ")))
}

// buildRcloneHTTPCommand is findManualCommand for rclone's HTTP backend.
func buildRcloneHTTPCommand(baseURL, subcommand string, flags ...string) []string {
	return append([]string{"rclone", subcommand, "--no-unicode-normalization", "--http-url", baseURL + "/files/tree", ":http:", "tree"}, flags...)
}

// buildDatedTree returns files whose sizes are the same in every version.
func buildDatedTree(version int) map[string][]byte {
	tree := map[string][]byte{}
	for _, path := range []string{"file", "index.html", "1/2/3/4/5/6/7/8/deep", "12:00/data", "12:00/a:b/c:d", "plain/e:f/data", "g:h"} {
		tree[path] = fmt.Appendf(nil, "version %d of %s", version, path)
	}
	return tree
}

func TestClientsThatRelyOnDatesSeeEveryReplacement(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4})
	server := mesh.State().Servers[0]
	baseURLs := map[string]string{"server": server.PublicURL, "gateway": mesh.startGateway(server)}
	copies := t.TempDir()
	first := time.Date(2020, time.March, 1, 0, 0, 0, 0, time.UTC)
	for version, modified := range []time.Time{first, first, first.AddDate(-1, 0, 0)} {
		tree := buildDatedTree(version)
		source := mesh.writeTree(tree)
		for path := range tree {
			mesh.require(os.Chtimes(filepath.Join(source, path), modified, modified))
		}
		mesh.run("publish", source, "--as", "tree", "--replace", "--key", mesh.State().PublisherKey)
		for _, current := range mesh.State().Servers {
			mesh.require(testnet.WaitUntil(mesh.newContext(), func() error { return checkServedTree(t, current.PublicURL, tree) }))
		}
		for name, baseURL := range baseURLs {
			fileURL := baseURL + "/files/tree/file"
			for client, command := range map[string][]string{
				"wget":       findManualCommand(t, "Copy or update a tree with wget", baseURL),
				"rclone":     findManualCommand(t, "Copy or update a tree with rclone", baseURL),
				"copy":       buildRcloneHTTPCommand(baseURL, "copy"),
				"sync":       {"rclone", "sync", "--http-url", baseURL + "/files/tree", ":http:", "tree"},
				"curl -z":    {"curl", "-f", "-z", "./file", "-o", "file", fileURL},
				"curl -R -z": {"curl", "-fR", "-z", "./file", "-o", "file", fileURL},
			} {
				t.Run(fmt.Sprintf("version %d by %s from the %s", version, client, name), func(t *testing.T) {
					directory := filepath.Join(copies, name, client)
					mesh.require(os.MkdirAll(directory, 0o700))
					runClient(t, directory, command...)
					if command[0] == "curl" {
						requireFile(t, filepath.Join(directory, "file"), tree["file"])
					} else if err := dataset.CompareTrees(source, filepath.Join(directory, "tree")); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

func checkServedTree(t *testing.T, baseURL string, tree map[string][]byte) error {
	for path, expected := range tree {
		actual, err := testnet.Fetch(t.Context(), baseURL+"/files/tree/"+path)
		if err != nil {
			return err
		}
		if string(actual) != string(expected) {
			return fmt.Errorf("path=%q has %q, expected %q", path, actual, expected)
		}
	}
	return nil
}
