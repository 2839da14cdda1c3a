package governance

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestLoadLocationsReadsSavedFilesOrNamesTheCause(t *testing.T) {
	expected := []Location{{"a", "eu", 2000}, {"b", "oc", 50}}
	for text, expectedError := range map[string]string{
		"a,eu,2000\nb,oc,50": "",
		"\ufeffServer,Region,link_mbit_s\r\n\"a\", EU ,2000\r\n \r\n,,\r\nb,oc,50\r\n": "",
		"":                       "lists no server",
		"a;eu;2000":              "line 1: fieldCount=1",
		"a,eu,2000\nb,oc,1 Gbit": `line 2: link_mbit_s="1 Gbit"`,
	} {
		path := filepath.Join(t.TempDir(), "servers.csv")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		actual, err := LoadLocations(path)
		if expectedError == "" && (err != nil || !slices.Equal(actual, expected)) {
			t.Errorf("LoadLocations(%q) = %v, %v, expected %v", text, actual, err, expected)
		}
		if expectedError != "" && (err == nil || !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("LoadLocations(%q): error = %v, expected it to contain %q", text, err, expectedError)
		}
	}
}
