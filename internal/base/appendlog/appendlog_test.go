package appendlog

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func requireLines(t *testing.T, path, expected string) {
	t.Helper()
	lines, err := ReadLines(path)
	require.NoError(t, err)
	if actual := string(bytes.Join(slices.Collect(lines), []byte(","))); actual != expected {
		t.Errorf("lines = %q, expected %q", actual, expected)
	}
}

func TestFailedWriteIsRepairedByASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "absent")
		writer, state := Writer{Path: filepath.Join(directory, "log")}, ""
		add := func(line string) error {
			state += line
			return writer.Append([]byte(line), func() []byte { return []byte(state) })
		}
		requireLines(t, writer.Path, "")
		if add("a\n") == nil {
			t.Fatal("Append created a directory")
		}
		require.NoError(t, os.Mkdir(directory, 0o755))
		time.Sleep(retryDelay)
		for _, line := range []string{"b\n", "c\n", "torn"} {
			require.NoError(t, add(line))
		}
		requireLines(t, writer.Path, "a,b,c")
	})
}

func TestFileSizeIsBounded(t *testing.T) {
	writer, line := Writer{Path: filepath.Join(t.TempDir(), "log")}, append(make([]byte, 9_999), '\n')
	for range 100 {
		err := writer.Append(line, func() []byte { return line })
		if info, statErr := os.Stat(writer.Path); err != nil || statErr != nil || info.Size() > int64(2*len(line)+slackBytes) {
			t.Fatalf("info=%v err=%v statErr=%v", info, err, statErr)
		}
	}
}
