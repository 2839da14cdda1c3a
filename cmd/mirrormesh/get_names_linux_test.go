package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestGetDeletesADirectoryWhoseNameIsNotUTF8(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"a/file": {1}})
	output := t.TempDir()
	extra := filepath.Join(output, "caf\xe9")
	f.checkNoError(errors.Join(os.Mkdir(extra, 0o755), os.WriteFile(filepath.Join(extra, "old"), nil, 0o644)))
	f.run(exitSuccess, "get", "-r", "a", "-o", output, "--delete")
	if _, err := os.Lstat(extra); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("Lstat(%q) = %v, expected that it is deleted", extra, err)
	}
}
