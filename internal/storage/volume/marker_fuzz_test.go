package volume

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func FuzzMarkerIsRewrittenOrLeftUnchanged(f *testing.F) {
	encodeMarker := func(format string, archiveID signing.Hash) []byte {
		m := marker{Format: format, ArchiveID: archiveID}
		m.Checksum = m.computeChecksum()
		return textfile.EncodeJSON(m)
	}
	archiveID, otherMarker := signing.Hash{1}, encodeMarker(format, signing.Hash{2})
	f.Add(encodeMarker(format, archiveID))
	f.Add(encodeMarker(earlierFormats[1], archiveID))
	f.Add(otherMarker)
	f.Add([]byte("damaged"))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), markerName)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		expected := data
		if _, err := claimMarker(path, archiveID); err == nil {
			if bytes.Equal(data, otherMarker) {
				t.Error("the marker of another archive was accepted")
			}
			expected = encodeMarker(format, archiveID)
		}
		// A byte order mark before an intact marker is kept.
		if actual, err := os.ReadFile(path); err != nil || !bytes.HasSuffix(actual, expected) {
			t.Errorf("marker=%q, err=%v, expected %q", actual, err, expected)
		}
	})
}
