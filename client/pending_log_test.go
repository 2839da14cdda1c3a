package client

import "testing"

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
