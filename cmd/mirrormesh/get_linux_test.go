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
