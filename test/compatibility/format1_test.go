package compatibility

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestVersionsReplacedInFormat1AreRestoredAfterTheUpgrade(t *testing.T) {
	if *releaseFormat != 1 {
		t.Skip("only format 1 retires a replaced version")
	}
	m := startReleasedMesh(t, 4, 4)
	state, source := m.State(), t.TempDir()
	publishVersion := func(suffix string) {
		for _, name := range []string{"cited", "lost", "names"} {
			require.NoError(t, os.WriteFile(filepath.Join(source, name), []byte(name+suffix), 0o600))
		}
		m.runProduct("publish", source, "--as", "store", "--key", state.PublisherKey, "--replace")
	}
	waitForCopies := func(text string) {
		require.NoError(t, testnet.WaitForEach(m.newContext(), m.State().Servers, func(server testnet.Server) error {
			if !server.HasObject(content.DescribeBytes([]byte(text)).ID) {
				return fmt.Errorf("no copy of text=%q", text)
			}
			return nil
		}))
	}
	publishVersion("")
	waitForCopies("cited")
	publishVersion(" again")
	m.runProduct("retire", "store/names", "--key", state.PublisherKey, "--reason", "personal data", "--yes")
	m.replacePrograms()
	var versions struct {
		Versions []struct {
			AddedEpoch uint64 `json:"added_epoch"`
		}
	}
	require.NoError(t, json.Unmarshal([]byte(m.runProduct("versions", "store/cited", "--json")), &versions))
	requireRetired := func(path string) {
		t.Helper()
		if _, err := m.RunProduct(m.newContext(), "get", path, "--epoch", fmt.Sprint(versions.Versions[0].AddedEpoch), "-o", "-"); err == nil || !strings.Contains(err.Error(), "exit status 4") {
			t.Errorf("get %s: err=%v, expected exit code 4", path, err)
		}
	}
	requireRetired("store/cited")
	for text, servers := range map[string][]testnet.Server{"lost": state.Servers, "cited": state.Servers[1:]} {
		id := content.DescribeBytes([]byte(text)).ID.String()
		for _, server := range servers {
			require.NoError(t, os.RemoveAll(filepath.Join(server.DataDirectory, "objects", id[:2], id)))
		}
	}
	m.runProduct("admin", "upgrade", "--key", state.AdminKey, "--yes")
	output := strings.Join(strings.Fields(m.runProduct("restore-versions", "--key", state.PublisherKey)), " ")
	for _, expected := range []string{"Versions to restore: 2", "stores: 1 (4 B) store/lost", "Restored 1"} {
		if !strings.Contains(output, expected) {
			t.Errorf("output=%q, expected it to contain %q", output, expected)
		}
	}
	waitForCopies("cited")
	if actual, err := testnet.Fetch(m.newContext(), fmt.Sprintf("%s/epochs/%d/files/store/cited", state.Servers[0].PublicURL, versions.Versions[0].AddedEpoch)); string(actual) != "cited" {
		t.Errorf("the restored version is %q, %v", actual, err)
	}
	requireRetired("store/names")
}
