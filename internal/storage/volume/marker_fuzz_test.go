package volume

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzMarkerIsRewrittenOrLeftUnchanged(f *testing.F) {
	encodeMarker := func(archiveID signing.Hash) []byte {
		m := marker{Format: format, ArchiveID: archiveID}
		m.Checksum = m.computeChecksum()
		return textfile.EncodeJSON(m)
	}
	archiveID, otherMarker := signing.Hash{1}, encodeMarker(signing.Hash{2})
	f.Add(encodeMarker(archiveID))
	f.Add(otherMarker)
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), markerName)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		expected := data
		if claimed, err := claimMarker(path, archiveID); err == nil {
			if bytes.Equal(data, otherMarker) {
				t.Error("the marker of another archive was accepted")
			}
			if expected = encodeMarker(archiveID); claimed.Format == upgradedFormat {
				expected = textfile.EncodeJSON(newMarker(upgradedFormat, archiveID))
			}
		}
		// A byte order mark before an intact marker is kept.
		if actual, err := os.ReadFile(path); err != nil || !bytes.HasSuffix(actual, expected) {
			t.Errorf("marker=%q, err=%v, expected %q", actual, err, expected)
		}
	})
}
