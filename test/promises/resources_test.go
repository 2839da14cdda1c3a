package promises

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const sampleInterval = 15 * time.Second

// resource indexes [resourceSample.values]. The first ones are those of resourceSeries.
type resource int

const (
	residentBytes resource = iota
	goroutineCount
	descriptorCount
	objectBytes
	ledgerBytes
	otherBytes
	epochNumber
	entryCount
	cacheBytes
	resourceCount
)

var (
	resourceSeries = []string{"process_resident_memory_bytes", "go_goroutines", "process_open_fds"}
	resourceNames  = [resourceCount]string{"resident_bytes", "goroutines", "descriptors", "object_bytes", "ledger_bytes", "other_bytes", "epoch", "files", "cache_bytes"}
)

// resourceSample describes one server at an offset from the start of the load.
type resourceSample struct {
	offset time.Duration
	server string
	values [resourceCount]float64
}

// sampleResources measures servers from startTime for -soak, and keeps resources.tsv up to date.
// It skips a server that does not answer.
func sampleResources(t *testing.T, network *testnet.Network, servers []testnet.Server, startTime time.Time) (samples []resourceSample) {
	var table strings.Builder
	table.WriteString("seconds\tserver\t" + strings.Join(resourceNames[:], "\t") + "\n")
	for offset := time.Duration(0); offset < *soakDuration && testnet.Sleep(t.Context(), time.Until(startTime.Add(offset))) == nil; offset += sampleInterval {
		sweep, errs := make([]resourceSample, len(servers)), make([]error, len(servers))
		var group sync.WaitGroup
		for index, server := range servers {
			sweep[index] = resourceSample{offset: time.Since(startTime), server: server.Name}
			group.Go(func() { errs[index] = measureServer(t.Context(), server, &sweep[index].values) })
		}
		group.Wait()
		for index, sample := range sweep {
			if errs[index] != nil {
				t.Logf("no sample of %s: %v", sample.server, errs[index])
				continue
			}
			samples = append(samples, sample)
			fmt.Fprintf(&table, "%.0f\t%s", sample.offset.Seconds(), sample.server)
			for _, value := range sample.values {
				fmt.Fprintf(&table, "\t%.0f", value)
			}
			table.WriteString("\n")
		}
		if err := os.WriteFile(filepath.Join(network.Directory(), "resources.tsv"), []byte(table.String()), 0o644); err != nil {
			t.Error(err)
		}
	}
	return samples
}

func measureServer(ctx context.Context, server testnet.Server, values *[resourceCount]float64) error {
	metrics, err := testnet.SumMetrics(ctx, []testnet.Server{server}, resourceSeries...)
	if err != nil {
		return err
	}
	epoch, err := server.FetchLatestEpoch(ctx)
	if err != nil {
		return err
	}
	copy(values[:], metrics)
	values[epochNumber], values[entryCount] = float64(epoch.Epoch), float64(epoch.FileCount)
	walkFiles(server, func(directory, _ string, byteCount int64) {
		switch directory {
		case "objects", "trees":
			values[objectBytes] += float64(byteCount)
		case "ledger":
			values[ledgerBytes] += float64(byteCount)
		case "cache":
			values[cacheBytes] += float64(byteCount)
		default:
			values[otherBytes] += float64(byteCount)
		}
	})
	return nil
}

// walkFiles calls visit with the first path segment, the name and the size of each file in the
// server's data directory. It skips a file that disappears.
func walkFiles(server testnet.Server, visit func(directory, name string, byteCount int64)) {
	_ = fs.WalkDir(os.DirFS(server.DataDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				directory, _, _ := strings.Cut(path, "/")
				visit(directory, entry.Name(), info.Size())
			}
		}
		return nil
	})
}

// checkStoredFiles requires that a saved file accounts for every object and tree of servers, and
// that no temporary or quarantined file remains.
func checkStoredFiles(t *testing.T, servers []testnet.Server, savedIDs map[string]bool) {
	accountedCount := 0
	for _, server := range servers {
		var unaccounted []string
		walkFiles(server, func(directory, name string, _ int64) {
			isContent := directory == "objects" || directory == "trees"
			if isContent && savedIDs[name] {
				accountedCount++
			} else if isContent || directory == "temporary" || directory == "quarantine" {
				unaccounted = append(unaccounted, directory+"/"+name)
			}
		})
		if len(unaccounted) > 0 {
			t.Errorf("%s has %d files that no saved file accounts for, such as %s", server.Name, len(unaccounted), unaccounted[0])
		}
	}
	t.Logf("the %d saved contents account for %d objects and trees on %d servers", len(savedIDs), accountedCount, len(servers))
}
