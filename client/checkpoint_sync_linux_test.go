package client_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestCheckpointFileIsSyncedWithItsDirectory(t *testing.T) {
	t.Parallel()
	testprogram.Require(t, "strace")
	executable, err := os.Executable()
	require.NoError(t, err)
	trace, err := exec.CommandContext(t.Context(), "strace", "-f", "-y", "-e", "trace=fsync", executable, "-test.run=^TestNewestEpochIsSavedBeforeClose$").CombinedOutput()
	if err != nil {
		t.Fatalf("strace: %v\n%s", err, trace)
	}
	if expected := regexp.MustCompile(`(?s)/state/\.tmp-\d+>.*/state>`); !expected.Match(trace) {
		t.Errorf("the fsync calls do not match %q:\n%s", expected, trace)
	}
}
