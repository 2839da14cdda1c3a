package localcopy

import (
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestConcurrentVersionsWithOneSizeAndTimeNeverShareAHash(t *testing.T) {
	const versionCount, roundCount = 4, 1500
	treePath := t.TempDir()
	local, err := os.OpenRoot(treePath)
	require.NoError(t, err)
	defer func() { require.NoError(t, local.Close()) }()
	cache := hashcache.Open(t.TempDir(), treePath)
	defer cache.Close()
	writer := &smallFileWriter{ctx: t.Context(), saver: newTestSaver(local, func(_ *Target, err error) {
		if err != nil {
			t.Error(err)
		}
	})}
	writer.saver.Comparer.Cache = cache
	for range roundCount {
		var renames sync.WaitGroup
		start := make(chan struct{})
		for version := range byte(versionCount) {
			data := []byte{version}
			target := &Target{client.File{Size: 1, BLAKE3: content.DescribeBytes(data).ID, Modified: time.Unix(1e9, 0)}, "file"}
			file := &smallFile{target, ".", fmt.Sprint(version), data}
			require.NoError(t, writer.createPartial(local, file, func(*os.File) error { return nil }))
			renames.Go(func() {
				<-start
				writer.commitFile(local, file, nil)
			})
		}
		close(start)
		renames.Wait()
		info, err := local.Lstat("file")
		require.NoError(t, err)
		data, err := local.ReadFile("file")
		require.NoError(t, err)
		if facts, isHit := cache.Lookup("file", info); isHit && facts.BLAKE3 != content.DescribeBytes(data).ID {
			t.Fatalf("version=%v has the hash of another", data)
		}
	}
}
