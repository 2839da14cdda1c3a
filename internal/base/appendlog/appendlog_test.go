package appendlog

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func requireLines(t *testing.T, path, expected string) {
	t.Helper()
	lines, err := ReadLines(path)
	if err != nil {
		t.Fatal(err)
	}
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
		if err := os.Mkdir(directory, 0o755); err != nil {
			t.Fatal(err)
		}
		time.Sleep(retryDelay)
		for _, line := range []string{"b\n", "c\n", "torn"} {
			if err := add(line); err != nil {
				t.Fatal(err)
			}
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
