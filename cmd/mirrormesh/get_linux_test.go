package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestGetSavesAFileWhoseTimeItMayNotSet(t *testing.T) {
	testprogram.Require(t, "strace")
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": {1}})
	executable, err := os.Executable()
	f.checkNoError(err)
	command := exec.CommandContext(t.Context(), "strace", "-e", "trace=utimensat", "-e", "inject=utimensat:error=EPERM", executable, "get", "file")
	command.Env = append(os.Environ(), childVariable+"=1")
	trace, err := command.CombinedOutput()
	if err != nil {
		t.Errorf("get: %v\n%s", err, trace)
	}
	f.checkContains(string(trace), "(INJECTED)")
	f.checkTree(".", map[string][]byte{"file": {1}})
}

// A power loss discards unsynced bytes, and may keep a rename.
func TestGetReplacesAFileOnlyWithSyncedBytes(t *testing.T) {
	testprogram.Require(t, "strace")
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": []byte("new")})
	executable, err := os.Executable()
	f.checkNoError(err)
	for errorName, expected := range map[string]string{"EIO": "old", "EINVAL": "new", "EOPNOTSUPP": "new"} {
		f.checkNoError(os.WriteFile("file", []byte("old"), 0o600))
		command := exec.CommandContext(t.Context(), "strace", "-e", "trace=fsync", "-e", "inject=fsync:error="+errorName, executable, "get", "file")
		command.Env = append(os.Environ(), childVariable+"=1")
		trace, err := command.CombinedOutput()
		if (err == nil) != (expected == "new") {
			t.Errorf("get with %s from fsync: err=%v\n%s", errorName, err, trace)
		}
		f.checkContains(string(trace), "(INJECTED)")
		f.checkTree(".", map[string][]byte{"file": []byte(expected)})
	}
}
