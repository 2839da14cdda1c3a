package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/scale"
)

const (
	generatorCount = 4
	// roundDuration is the lifetime of a generator process, whose clients start cold.
	roundDuration = 2 * time.Minute
	// planningTime lets a generator draw its reads before its round starts.
	planningTime = 20 * time.Second
)

// planArchives returns the files that the generators read, and then those of each bulk publish.
func planArchives() []scale.Archive {
	archives := []scale.Archive{{Seed: *seed, FileCount: *soakFileCount}}
	for index := range bulkPublishSeconds {
		archives = append(archives, scale.Archive{Seed: *seed + 1 + uint64(index), FileCount: *soakFileCount / 2 / len(bulkPublishSeconds)})
	}
	return archives
}

func withTimeout(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}

// runScaleCommand runs `mirrormesh-testnet scale NAME` on archive, and returns its standard output.
// It raises the priority if it has the right to: real clients do not wait for the servers' CPUs.
func runScaleCommand(ctx context.Context, network *testnet.Network, archive scale.Archive, name string, flags ...string) (string, error) {
	command := exec.CommandContext(ctx, "nice", append([]string{
		"-n", "-15", filepath.Join(network.State().BinaryDirectory, testnet.TestnetBinaryName),
		"scale", name, "--dir", network.Directory(), "--seed", fmt.Sprint(archive.Seed), "--files", fmt.Sprint(archive.FileCount),
	}, flags...)...)
	command.Env = append(os.Environ(), "GOMAXPROCS=6")
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("scale %s %q: %w: %s", name, flags, err, &stderr)
	}
	return string(output), nil
}

// populateArchive repeats a failed publish, as a user does after an outage, for up to 15 minutes.
func populateArchive(t *testing.T, network *testnet.Network, archive scale.Archive) error {
	ctx := withTimeout(t, 15*time.Minute)
	return testnet.WaitUntil(ctx, func() error {
		output, err := runScaleCommand(ctx, network, archive, "populate")
		t.Logf("%d publish seed=%d: %s error=%v", time.Now().UnixMilli(), archive.Seed, strings.TrimSpace(output), err)
		return err
	})
}

// runGenerators reads archive from startTime for -soak. A wrong answer fails t, and so does a failed
// read unless isOutage is true for its scheduled time.
func runGenerators(t *testing.T, network *testnet.Network, archive scale.Archive, startTime time.Time, isOutage func(time.Time) bool) {
	rounds := make([]scale.Report, (*soakDuration+roundDuration-1)/roundDuration)
	var group sync.WaitGroup
	for index := range rounds {
		offset := time.Duration(index) * roundDuration
		_ = testnet.Sleep(t.Context(), time.Until(startTime.Add(offset-planningTime))) // runRound reports an early end.
		group.Go(func() {
			rounds[index] = runRound(t, network, archive, startTime.Add(offset), min(roundDuration, *soakDuration-offset))
			var outageCount, otherCount int
			for second, tallies := range rounds[index].Seconds {
				for _, tally := range tallies.ReadsBySize {
					if isOutage(startTime.Add(offset + time.Duration(second)*time.Second)) {
						outageCount += tally.FailureCount
					} else {
						otherCount += tally.FailureCount
					}
				}
			}
			summary, _, _ := strings.Cut(rounds[index].Summarize(0, len(rounds[index].Seconds)), "\n")
			t.Logf("from %v: %s, failed in the outage: %d", offset, summary, outageCount)
			if wrongCount := rounds[index].WrongCount; wrongCount+otherCount > 0 {
				t.Errorf("from %v: %d wrong answers and %d failed reads, expected none; the last error: %s",
					offset, wrongCount, otherCount, rounds[index].Errors[len(rounds[index].Errors)-1])
			}
		})
	}
	group.Wait()
	var total scale.Report
	for _, round := range rounds {
		total.Seconds, total.WrongCount = append(total.Seconds, round.Seconds...), total.WrongCount+round.WrongCount
	}
	t.Logf("generated reads, with %d wrong answers:\n%s", total.WrongCount, total.Summarize(0, len(total.Seconds)))
}

// runRound runs one process for each generator, and returns the sum of their reports.
func runRound(t *testing.T, network *testnet.Network, archive scale.Archive, startTime time.Time, duration time.Duration) (sum scale.Report) {
	reports, errs := make([]scale.Report, generatorCount), make([]error, generatorCount)
	var group sync.WaitGroup
	for index := range generatorCount {
		group.Go(func() {
			path := filepath.Join(network.Directory(), fmt.Sprintf("reads-%d-%d.json", startTime.Unix(), index))
			_, err := runScaleCommand(t.Context(), network, archive, "sustain", "--generator", fmt.Sprint(index), "--clients", "6",
				"--rate", fmt.Sprint(*soakReadRate/generatorCount), "--duration", duration.String(), "--start-at", startTime.Format(time.RFC3339Nano), "--output", path)
			var data []byte
			if err == nil {
				data, err = os.ReadFile(path)
			}
			if err == nil {
				err = json.Unmarshal(data, &reports[index])
			}
			errs[index] = err
		})
	}
	group.Wait()
	for index, report := range reports {
		if errs[index] == nil {
			errs[index] = sum.Merge(report)
		}
	}
	if err := errors.Join(errs...); err != nil {
		t.Error(err)
	}
	return sum
}

// checkArchive downloads every file of archive, compares it with the generated one, and adds its ID to savedIDs.
func checkArchive(t *testing.T, network *testnet.Network, archive scale.Archive, savedIDs map[string]bool) {
	directory := filepath.Join(network.Directory(), "download")
	prefix, _, _ := strings.Cut(archive.DescribeFile(0).Path, "/")
	_, getErr := network.RunProduct(withTimeout(t, 10*time.Minute), "get", "--recursive", "--quiet", prefix, "--output", directory)
	digests, err := dataset.HashTree(directory)
	if err := errors.Join(getErr, err, os.RemoveAll(directory)); err != nil {
		t.Error(err)
	}
	matchCount := 0
	for index := range archive.FileCount {
		file := archive.DescribeFile(index)
		object, err := content.Describe(file.NewReader(0, file.Size))
		require.NoError(t, err)
		savedIDs[object.ID.String()] = true
		if digests[strings.TrimPrefix(file.Path, prefix+"/")] == file.ComputeSHA256(0, file.Size) {
			matchCount++
		}
	}
	t.Logf("final read of %s: %d files have the expected bytes", prefix, matchCount)
	if matchCount != archive.FileCount || len(digests) != archive.FileCount {
		t.Errorf("the final read of %s returned %d files, expected %d with the expected bytes", prefix, len(digests), archive.FileCount)
	}
}
