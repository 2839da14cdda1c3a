package client_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestSnapshotFetchesListingsAheadOnlyOfAWalk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const directoryCount, filesPerDirectory = 200, 40
		mesh, files := apitest.StartInMemory(t, 1), map[string][]byte{}
		for index := range directoryCount * filesPerDirectory {
			files[fmt.Sprintf("set/%02d/%03d/%02d", index/filesPerDirectory/20, index/filesPerDirectory, index%filesPerDirectory)] = []byte{1}
		}
		mesh.Publish(files)
		mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(50 * time.Millisecond) // A round trip exceeds the time to verify a scan.
			honest.ServeHTTP(writer, request)
		})
		snapshot := openSnapshot(t, mesh, client.SnapshotOptions{Directory: "set"})
		for _, name := range []string{".", "07/150", "03/070", "05/100", "01/030"} {
			if _, err := snapshot.ReadDir(name); err != nil {
				t.Fatal(err)
			}
		}
		scatteredBytes, scatteredCount, fileCount := mesh.QueryBytes.Load(), mesh.QueryCount.Load(), 0
		err := fs.WalkDir(snapshot, ".", func(_ string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				fileCount++
			}
			return err
		})
		queryCount, allBytes := mesh.QueryCount.Load()-scatteredCount, mesh.QueryBytes.Load()
		t.Logf("queryCount=%d scatteredBytes=%d allBytes=%d", queryCount, scatteredBytes, allBytes)
		if err != nil || fileCount != len(files) || queryCount > directoryCount/3 {
			t.Errorf("fileCount=%d queryCount=%d err=%v, expected %d files with at most %d queries", fileCount, queryCount, err, len(files), directoryCount/3)
		}
		if scatteredBytes*4 > allBytes {
			t.Errorf("scattered listings took %d bytes, expected under a quarter of the %d with the walk", scatteredBytes, allBytes)
		}
	})
}
