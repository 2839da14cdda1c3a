package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

// digestInterval is the share of reads whose SHA-256 is compared with the generated data. The client
// verifies every read, and SHA-256 of all of them would cost more CPU than the reads themselves.
const digestInterval = 101

// generators are the `load` processes of one case. Several processes keep the connections of many
// clients under the descriptor limit, and keep one garbage collector from delaying all clients.
// Read i goes to process i mod len(commands).
type generators struct {
	commands     []*exec.Cmd
	historyPaths []string
	stderr       []*bytes.Buffer
	// startTime is the time of offset 0.
	startTime time.Time
}

// startGenerators leaves the processes to ctx if it fails.
func (r *runner) startGenerators(ctx context.Context, caseName string, reads []plannedRead) (*generators, error) {
	tracePaths := make([]string, r.ProcessCount)
	for processIndex := range tracePaths {
		var requests []load.Request
		for index := processIndex; index < len(reads); index += r.ProcessCount {
			requests = append(requests, reads[index].buildRequest())
		}
		var trace bytes.Buffer
		tracePaths[processIndex] = filepath.Join(r.directory, fmt.Sprintf("%s.%d.tsv", caseName, processIndex))
		if err := errors.Join(load.WriteTrace(&trace, requests), os.WriteFile(tracePaths[processIndex], trace.Bytes(), 0o600)); err != nil {
			return nil, err
		}
	}
	const startupDuration = 2 * time.Second
	result := &generators{startTime: time.Now().Add(startupDuration)}
	for _, tracePath := range tracePaths {
		historyPath, stderr := tracePath+".jsonl", new(bytes.Buffer)
		command := exec.CommandContext(ctx, filepath.Join(r.network.State().BinaryDirectory, testnet.TestnetBinaryName), "load",
			"--dir", r.network.Directory(), "--trace", tracePath, "--history", historyPath,
			"--clients", strconv.Itoa(r.ClientsPerProcess), "--digest-interval", strconv.Itoa(digestInterval),
			"--timeout", requestTimeout.String(), "--start-at", result.startTime.Format(time.RFC3339Nano))
		command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", max(2, runtime.NumCPU()/r.ProcessCount))}, os.Environ()...)
		command.Stderr = stderr
		if err := command.Start(); err != nil {
			return nil, err
		}
		result.commands, result.historyPaths = append(result.commands, command), append(result.historyPaths, historyPath)
		result.stderr = append(result.stderr, stderr)
	}
	return result, nil
}

func (g *generators) sampleCPUTime(meter *usageMeter) time.Duration {
	for _, command := range g.commands {
		meter.observeProcess(processID{pid: command.Process.Pid})
	}
	return meter.sumCounters().CPUTime
}

// collectRecords waits for the processes, and returns one record for each of readCount reads.
func (g *generators) collectRecords(readCount int) ([]load.Record, error) {
	var errs []error
	for index, command := range g.commands {
		if err := command.Wait(); err != nil {
			errs = append(errs, fmt.Errorf("load generator %d: %w: %s", index, err, g.stderr[index]))
		}
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	records, recordCount := make([]load.Record, readCount), 0
	for processIndex, historyPath := range g.historyPaths {
		data, err := os.ReadFile(historyPath)
		if err != nil {
			return nil, err
		}
		history, err := load.ReadHistory(bytes.NewReader(data))
		if err != nil {
			return nil, err
		}
		for _, record := range history {
			records[record.Index*len(g.commands)+processIndex] = record
		}
		recordCount += len(history)
	}
	if recordCount != readCount {
		return nil, fmt.Errorf("the histories hold %d records, expected %d", recordCount, readCount)
	}
	return records, nil
}
