package blocklist

import (
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestListMatchesWholeSegmentsAndIDs(t *testing.T) {
	blockedID := content.ID{0xab}
	list, err := Parse([]string{"a/b/", "/c.txt", "blake3:" + strings.ToUpper(blockedID.String())})
	require.NoError(t, err)
	for path, expected := range map[string]bool{"a/b/x/y": true, "c.txt": true, "a/bc": false, "a": false, "d/c.txt": false, "": false} {
		if actual := list.Contains(content.ID{}, path); actual != expected || !list.Contains(blockedID, path) {
			t.Errorf("Contains(%q) = %v, expected %v, and true with the blocked ID", path, actual, expected)
		}
	}
}

func TestEntryThatCannotMatchIsAnError(t *testing.T) {
	for _, entry := range []string{"", "/", "a//b", "../a", "blake3:abc", "sha256:" + strings.Repeat("a", 64)} {
		if _, err := Parse([]string{entry}); err == nil {
			t.Errorf("Parse(%q) succeeded", entry)
		}
	}
}
