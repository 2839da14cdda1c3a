package promises

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testnet"
)

const sampleInterval = 20 * time.Second

var resourceSeries = []string{"process_resident_memory_bytes", "go_memstats_next_gc_bytes", "go_goroutines", "process_open_fds"}

// sampleResources writes one row of resources.tsv for each spared server in each interval, until
// ctx ends. Objects and trees grow with the archive, so they are counted apart from other files.
func sampleResources(ctx context.Context, t *testing.T, network *testnet.Network) {
	table := "seconds\tserver\tobject_bytes\tother_bytes\t" + strings.Join(resourceSeries, "\t") + "\n"
	for start := time.Now(); testnet.Sleep(ctx, sampleInterval) == nil; {
		for _, server := range network.State().Servers[:*sparedCount] {
			values, err := testnet.SumMetrics(ctx, []testnet.Server{server}, resourceSeries...)
			if err != nil {
				t.Logf("no sample of %s: %v", server.Name, err)
				continue
			}
			objectBytes := measureDirectory(filepath.Join(server.DataDirectory, "objects")) + measureDirectory(filepath.Join(server.DataDirectory, "trees"))
			table += fmt.Sprintf("%.0f\t%s\t%d\t%d", time.Since(start).Seconds(), server.Name, objectBytes, measureDirectory(server.DataDirectory)-objectBytes)
			for _, value := range values {
				table += fmt.Sprintf("\t%.0f", value)
			}
			table += "\n"
		}
		if err := os.WriteFile(filepath.Join(network.Directory(), "resources.tsv"), []byte(table), 0o644); err != nil {
			t.Error(err)
		}
	}
}

// measureDirectory returns the bytes of the files under directory. It skips a file that disappears.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}
