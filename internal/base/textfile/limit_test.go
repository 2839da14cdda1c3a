package textfile

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFileFarAboveTheLimitIsRefusedUnread(t *testing.T) {
	const maxBytes = 32 << 20
	path := filepath.Join(t.TempDir(), "large")
	require.NoError(t, errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 4*maxBytes)))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Read(path, maxBytes)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; err == nil || !strings.Contains(err.Error(), "maxBytes=33554432") || allocatedBytes > maxBytes/8 {
		t.Errorf("Read allocated %d bytes and returned %v, expected almost none and an error with the limit", allocatedBytes, err)
	}
}

func TestLimitCountsTheBytesOfUTF8(t *testing.T) {
	path := filepath.Join(t.TempDir(), "utf-16")
	require.NoError(t, os.WriteFile(path, []byte("\xff\xfea\x00b\x00"), 0o600))
	if actual, err := Read(path, 2); err != nil || string(actual) != "ab" {
		t.Errorf("Read = %q, %v, expected \"ab\"", actual, err)
	}
}
