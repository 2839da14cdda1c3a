package main

import (
	"io"
	"syscall"
	"testing"
)

// failOnceWriter fails its first write, and discards the others.
type failOnceWriter struct{ hasFailed bool }

func (w *failOnceWriter) Write(data []byte) (int, error) {
	if !w.hasFailed {
		w.hasFailed = true
		return 0, syscall.EIO
	}
	return len(data), nil
}

func TestOneFailedWriteOfTheOutputFailsTheCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, arguments := range [][]string{{"keygen", "new.key"}, {"--help"}} {
		if exitCode := runCommandLine(t.Context(), arguments, &failOnceWriter{}, io.Discard); exitCode != exitFailure {
			t.Errorf("mirrormesh %q: exitCode=%d, expected %d", arguments, exitCode, exitFailure)
		}
	}
}
