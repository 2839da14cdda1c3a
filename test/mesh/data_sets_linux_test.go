package mesh

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

func TestDataSetBenchmarkMeasuresTransfersAndRejectsAnIncompleteCopy(t *testing.T) {
	testprogram.Require(t, "nginx", "rsync", "rclone", "nsenter", "/usr/bin/time")
	directory := prepareTest(t)
	equipment := filepath.Join(binaryDirectory, testnet.TestnetBinaryName)
	if output, err := exec.Command(equipment, "wide-area", "namespaces", "--servers=4", "true").CombinedOutput(); err != nil {
		t.Skipf("this user cannot create network namespaces: %s", output)
	}
	runScript := func(arguments ...string) (string, error) {
		command := exec.Command("../../benchmarks/data-sets.sh", arguments...)
		command.Env = append(os.Environ(), "MIRRORMESH_BIN="+binaryDirectory, "MIRRORMESH_TESTNET="+equipment,
			"MESH_DIRECTORY="+filepath.Join(directory, "mesh"), "SERVER_COUNT=4", "FILE_COUNT=1", "DATA_SETS=chunks:0.002", "UP_FLAGS=--accelerate=5")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireSuccess := func(arguments ...string) string {
		output, err := runScript(arguments...)
		if err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
		return output
	}
	requireSuccess("up")
	defer requireSuccess("down")

	report := requireSuccess("--cases=get,rsync,rclone,publish")
	for _, label := range []string{"get", "rsync", "rclone", "publish"} {
		// At least one byte crosses the client's link for each byte of the data set.
		if !regexp.MustCompile(`(?m)^` + label + ` +chunks:0.002 +1 +[0-9.]+ +\d+% +\d+% +[1-9]`).MatchString(report) {
			t.Errorf("the report has no row for case=%s with traffic of at least 1:\n%s", label, report)
		}
	}
	output, err := runScript("--cases=command", "--", "sh", "-c", `"$MIRRORMESH_BIN/mirrormesh" get -r "$DATA_SET" -o "$OUTPUT" && truncate -s -1 "$OUTPUT/0/0/1/1"`)
	if err == nil || !strings.Contains(output, "0/0/1/1 differs") {
		t.Errorf("a truncated file gave err=%v, expected a difference:\n%s", err, output)
	}
}
