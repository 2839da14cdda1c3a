package textfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func FuzzReadJSON(f *testing.F) {
	const format, maxBytes = "test/1", 1024
	type document struct {
		Format string `json:"format"`
		Text   string `json:"text"`
	}
	for _, data := range []string{`{"format": "test/1", "text": "é"}`, "\ufeff{\"format\": \"test/1\"}\r\n", "\xff\xfe{\x00}\x00", "{\n", ""} {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "file")
		readDocument := func(data []byte, maxBytes int64) (result document, err error) {
			require.NoError(t, os.WriteFile(path, data, 0o600))
			err = ReadJSON(path, maxBytes, format, &result)
			return result, err
		}
		expected, err := readDocument(data, maxBytes)
		if err != nil {
			return
		}
		encoded := EncodeJSON(expected)
		if actual, err := readDocument(encoded, int64(len(encoded))); err != nil || actual != expected || actual.Format != format {
			t.Errorf("round trip = %+v, %v, expected %+v with format=%q", actual, err, expected, format)
		}
		if _, err := readDocument(encoded, int64(len(encoded))-1); err == nil {
			t.Errorf("size=%d was accepted above maxBytes", len(encoded))
		}
	})
}
