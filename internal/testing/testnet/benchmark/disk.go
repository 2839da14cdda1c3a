package benchmark

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const diskQueueDepth = 64

// measureDiskAndEvict reads one evicted copy of each file directly, and returns the files per
// second. It leaves every copy evicted from the page cache.
func (r *runner) measureDiskAndEvict(files []dataset.File) (float64, error) {
	isIncluded := make(map[string]bool, len(files))
	for _, file := range files {
		isIncluded[file.ID.String()] = true
	}
	var allCopies, firstCopies []string
	hasCopy := make(map[string]bool, len(files))
	for _, server := range r.network.State().Servers {
		paths, err := server.ListObjects()
		if err != nil {
			return 0, err
		}
		for _, path := range paths {
			if name := filepath.Base(path); isIncluded[name] {
				allCopies = append(allCopies, path)
				if !hasCopy[name] {
					hasCopy[name], firstCopies = true, append(firstCopies, path)
				}
			}
		}
	}
	if err := applyToPaths(allCopies, evictFile); err != nil {
		return 0, err
	}
	startTime := time.Now()
	err := applyToPaths(firstCopies, func(path string) error {
		_, err := os.ReadFile(path)
		return err
	})
	filesPerSecond := float64(len(firstCopies)) / time.Since(startTime).Seconds()
	return filesPerSecond, errors.Join(err, applyToPaths(firstCopies, evictFile))
}

// applyToPaths skips a file that a cheat has deleted meanwhile.
func applyToPaths(paths []string, apply func(path string) error) error {
	var group errgroup.Group
	group.SetLimit(diskQueueDepth)
	for _, path := range paths {
		group.Go(func() error {
			if err := apply(path); !errors.Is(err, os.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
