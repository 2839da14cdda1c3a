package bandwidth

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func FuzzUsageFile(f *testing.F) {
	// The clock of a synctest bubble starts in January 2000.
	for _, byteCount := range []string{"5", "-5", "-9223372036854775808", "9223372036854775807", "1e99"} {
		f.Add([]byte(`{"version": 1, "month": "2000-01", "byte_count": ` + byteCount + `}`))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		synctest.Test(t, func(t *testing.T) {
			config := Config{BytesPerMonth: 100, UsageFile: filepath.Join(t.TempDir(), "usage.json")}
			require.NoError(t, os.WriteFile(config.UsageFile, data, 0o600))
			if _, _, err := New(config).Admit(Response{Class: pacing.Reserved, SizeBytes: config.BytesPerMonth + 1, IsFile: true}); err == nil {
				t.Errorf("usage file %q raised the cap above bytesPerMonth=%d", data, config.BytesPerMonth)
			}
		})
	})
}
