package blocklist

import (
	"net/url"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzAcceptedEntryMatchesOnlyWhatItNames(f *testing.F) {
	for _, entry := range []string{"a/b/", "/c.txt", "/files/%61", "a//b", "sha256:00", "blake3:" + strings.Repeat("aB", 32)} {
		f.Add(entry, "a/bc")
	}
	f.Fuzz(func(t *testing.T, entry, otherPath string) {
		list, err := Parse([]string{entry})
		if err != nil {
			return
		}
		if text, isID := strings.CutPrefix(entry, "blake3:"); isID {
			id, err := signing.ParseHash(text)
			if err != nil || !list.Contains(id, otherPath) || list.Contains(content.ID{^id[0]}, otherPath) {
				t.Errorf("entry=%q must match only id=%s: err=%v", entry, id, err)
			}
			return
		}
		path := strings.Trim(entry, "/")
		if err := manifest.ValidatePath(path); err != nil || !list.Contains(content.ID{}, path) || !list.Contains(content.ID{}, path+"/child") {
			t.Errorf("entry=%q must match path=%q and its children: err=%v", entry, path, err)
		}
		urlPath, _ := url.PathUnescape(strings.TrimSuffix(strings.TrimPrefix(entry, "/files/"), "/"))
		isInURLPath := strings.HasPrefix(entry, "/files/") && manifest.ValidatePath(urlPath) == nil && strings.HasPrefix(otherPath+"/", urlPath+"/")
		if actual, expected := list.Contains(content.ID{}, otherPath), isInURLPath || strings.HasPrefix(otherPath+"/", path+"/"); actual != expected {
			t.Errorf("entry=%q: Contains(%q) = %t, expected %t", entry, otherPath, actual, expected)
		}
	})
}
