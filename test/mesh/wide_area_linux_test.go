package mesh

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

// The test checks only lower bounds of latency, which hold on a loaded machine too.
func TestEmulatedWideAreaMeshServesEveryKindOfReaderOverHTTPS(t *testing.T) {
	directory := prepareTest(t)
	mesh := &testMesh{t: t}
	runTestnet := func(arguments ...string) []byte {
		t.Helper()
		command := exec.CommandContext(mesh.newContextWithin(5*time.Minute), filepath.Join(binaryDirectory, testnet.TestnetBinaryName), arguments...)
		command.Stderr = t.Output()
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
		return output
	}
	runTestnet("wide-area", "up", "--dir", directory, "--servers=8", "--files=20", "--entries=200", "--accelerate=5", "--https")
	defer runTestnet("down", "--dir", directory)
	runTestnet("wide-area", "run", "--dir", directory, "--output", directory, "--seed=1", "--duration=3s", "--rate=0.05",
		"--one-shot=0.3", "--plain=0.3", "--misses=0.1", "--cheating=0.1", "--saves=1")
	table := csv.NewReader(bytes.NewReader(runTestnet("wide-area", "report", "--samples", filepath.Join(directory, "results.gob"))))
	table.Comma, table.LazyQuotes = '\t', true
	rows, err := table.ReadAll()
	mesh.require(err)
	minimumMicroseconds := map[string]int{"warm": 20_000, "one-shot": 60_000, "plain": 60_000, "save": 90_000}
	isSeen, existingPath := map[string]bool{}, ""
	for _, row := range rows[1:] {
		path, kind, isMiss, failure := row[1], row[2], row[4] == "0", row[8]
		latency, err := strconv.Atoi(row[5])
		if err != nil || failure != "" || (!isMiss && latency < minimumMicroseconds[kind]) {
			t.Errorf("sample %q, expected no error and latency_us of at least %d", row, minimumMicroseconds[kind])
		}
		isSeen[kind] = true
		if !isMiss {
			existingPath = path
		}
	}
	if len(isSeen) != len(minimumMicroseconds) {
		t.Errorf("the run has kinds %v, expected %d", isSeen, len(minimumMicroseconds))
	}

	trace, tracePath, historyPath := "offset_us\tpath\n", filepath.Join(directory, "trace"), filepath.Join(directory, "history")
	for index := range 10 {
		trace += fmt.Sprintf("%d\t%s\n", index*300_000, existingPath)
	}
	mesh.require(os.WriteFile(tracePath, []byte(trace), 0o644))
	runTestnet("load", "--dir", directory, "--trace", tracePath, "--history", historyPath, "--clients=1", "--reads-per-client=1")
	data, readErr := os.ReadFile(historyPath)
	records, err := load.ReadHistory(bytes.NewReader(data))
	if err := errors.Join(readErr, err); err != nil || len(records) != 10 {
		t.Fatalf("recordCount=%d err=%v, expected 10", len(records), err)
	}
	for _, record := range records {
		if record.Error != "" || record.LatencyMicroseconds < 60_000 {
			t.Errorf("record %+v, expected no error and the three round trips of a new HTTPS connection", record)
		}
	}
}
