package client

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPendingLogListsOnlyAbandonedPublications(t *testing.T) {
	t.Parallel()
	for _, stateDirectory := range []string{"", t.TempDir()} {
		writer := newPendingLog(Hash{}, stateDirectory)
		reader := writer
		if stateDirectory != "" {
			reader = newPendingLog(Hash{}, stateDirectory)
		}
		requireAbandoned := func(expected uint64) {
			t.Helper()
			if actual, _ := reader.findAbandoned(); actual != expected {
				t.Errorf("stateDirectory=%q: lastValidEpoch=%d, expected %d", stateDirectory, actual, expected)
			}
		}
		closeRunning := writer.recordPublication(30)
		writer.recordPublication(20)(true)
		writer.recordPublication(10)(false)
		requireAbandoned(10)
		lastValidEpoch, filePaths := reader.findAbandoned()
		closeRunning(false)
		reader.removeAbandoned(lastValidEpoch, filePaths)
		requireAbandoned(30)
		reader.removeAbandoned(reader.findAbandoned())
		requireAbandoned(0)
	}
}

func TestUnusableStateDirectoryHasNoAbandonedPublication(t *testing.T) {
	t.Parallel()
	filePath := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(filePath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if lastValidEpoch, _ := newPendingLog(Hash{}, filePath).findAbandoned(); lastValidEpoch != 0 {
		t.Errorf("lastValidEpoch=%d, expected 0", lastValidEpoch)
	}
}
