package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const limitedInodeCount = 400

// inodeLimitedDisk is the real disk, with limitedInodeCount inodes for the store's directory.
type inodeLimitedDisk struct{ backend.FileSystem }

func (inodeLimitedDisk) CountInodes(path string) (freeCount, totalCount uint64) {
	var usedCount uint64
	_ = filepath.WalkDir(path, func(string, fs.DirEntry, error) error { usedCount++; return nil })
	return limitedInodeCount - min(usedCount, limitedInodeCount), limitedInodeCount
}

func (d inodeLimitedDisk) DiskSpace(path string) (availableBytes, totalBytes int64, err error) {
	if isInodeReserveReached(d.CountInodes(path)) {
		return 0, 1 << 40, nil
	}
	return 1 << 40, 1 << 40, nil
}

func TestOneBatchLeavesTheReserveOfInodes(t *testing.T) {
	directory, disk := t.TempDir(), inodeLimitedDisk{backend.OS}
	store, err := Open(directory, Options{FileSystem: disk})
	require.NoError(t, err)
	batch := store.NewBatch()
	for index := 0; index < limitedInodeCount && err == nil; index++ {
		data := fmt.Append(nil, index)
		err = batch.Add(content.DescribeBytes(data), bytes.NewReader(data))
	}
	if commitErr := batch.Commit(nil); commitErr != nil || !errors.Is(err, ErrFull) {
		t.Errorf("add: %v, commit: %v; expected only ErrFull from add", err, commitErr)
	}
	const expected = limitedInodeCount / reserveDivisor
	if freeCount, _ := disk.CountInodes(directory); freeCount+2 < expected || freeCount > expected {
		t.Errorf("freeCount=%d, expected %d less at most one file and its directory", freeCount, expected)
	}
}
