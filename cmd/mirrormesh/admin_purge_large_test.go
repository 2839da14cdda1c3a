//go:build !race

package main

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestPurgeOfALargeDirectoryLocatesOnlyWhatItCovers(t *testing.T) {
	// The paths of one part fill a purge.
	directory, f := "raw/"+strings.Repeat("d", maxPurgedPathBytes/purgePartCount), newReaderFixture(t, 1)
	for partIndex := range 3 {
		files := map[string][]byte{}
		for index := range purgePartCount {
			name := fmt.Sprintf("%d/%04d", partIndex, index)
			files[directory+"/"+name] = []byte(name)
		}
		f.Source.Publish(files)
		f.Source.Retire("withdrawn", slices.Collect(maps.Keys(files))...)
	}
	var queryCount atomic.Int32
	f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == protocol.VersionsRoute {
			queryCount.Add(1)
		}
		honest.ServeHTTP(writer, request)
	})
	f.checkContains(f.run(exitFailure, "admin", "purge", "raw", "--dry-run"), "repeat the command")
	// The draft locates one part, and its check locates the versions that it covers.
	if maxCount := int32(2 * purgePartCount / protocol.MaxVersionsQueryIDCount); queryCount.Load() > maxCount {
		t.Errorf("queryCount=%d, expected at most %d", queryCount.Load(), maxCount)
	}
}
