package repairer

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// searchingDownloader lists every server for each read, and then returns err.
type searchingDownloader struct {
	err         error
	listedCount int
}

func (d *searchingDownloader) Read(ctx context.Context, request download.Request, _ io.Writer) (download.Result, error) {
	d.listedCount += len(request.Locator.ListServers(ctx, request.Object))
	return download.Result{}, d.err
}

func TestOnlyFailedSearchesForUnclaimedFilesAreLimited(t *testing.T) {
	const peerCount, fetchCount = 16, 1000
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	f := openFixture(t, membershiptest.NewWithPolicy(1+peerCount, 1+peerCount, policy), 0, 0)
	request := download.Request{Object: f.publish(1)[0]}
	synctest.Test(t, func(t *testing.T) {
		checkSearches := func(name string, err error, expected int) {
			downloader := &searchingDownloader{err: err}
			f.config.Downloader = downloader
			for range fetchCount {
				_, _ = f.readFromPeers(t.Context(), request, io.Discard)
			}
			if downloader.listedCount != expected {
				t.Errorf("%s: listedCount=%d, expected %d", name, downloader.listedCount, expected)
			}
		}
		for index := range peerCount {
			f.failed[1+index] = true
		}
		errAbsent := errors.New("no server has the file")
		checkSearches("successful searches", nil, fetchCount*peerCount)
		checkSearches("failed searches", errAbsent, failedSearchBurst)
		time.Sleep(time.Second)
		checkSearches("a second later", errAbsent, failedSearchRate)
		clear(f.failed)
		checkSearches("a file with verified claimants", errAbsent, fetchCount*peerCount)
	})
}
