package repairer

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// searchingDownloader lists every server for each read, and then returns err.
type searchingDownloader struct {
	*fixture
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

// lossyDownloader finds only recoverable, and only by a search.
type lossyDownloader struct {
	*fixture
	recoverable content.ID
	listedCount int
}

func (d *lossyDownloader) Read(ctx context.Context, request download.Request, _ io.Writer) (download.Result, error) {
	servers := request.Locator.ListServers(ctx, request.Object)
	d.listedCount += len(servers)
	if len(servers) == 0 || request.Object.ID != d.recoverable {
		return download.Result{}, download.ErrUnavailable
	}
	return download.Result{}, nil
}

// Every retry asks for the lost files first, and they suffice to exhaust the budget.
func TestLostFilesDoNotStarveTheSearchForARecoverableFile(t *testing.T) {
	const peerCount, retryInterval = 16, 10 * time.Second
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	f := openFixture(t, membershiptest.NewWithPolicy(1+peerCount, 1+peerCount, policy), 0, 0)
	objects := f.publish(601)
	for index := range peerCount {
		f.failed[1+index] = true
	}
	downloader, last := &lossyDownloader{}, objects[len(objects)-1]
	f.config.Downloader = downloader
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		retry := func(objects []content.Object) (lastErr error) {
			time.Sleep(retryInterval)
			for _, object := range objects {
				_, lastErr = f.readFromPeers(t.Context(), download.Request{Object: object}, io.Discard)
			}
			return lastErr
		}
		requireRecovery := func(description string) {
			downloader.recoverable = last.ID
			for deadline := time.Now().Add(2 * time.Minute); retry(objects) != nil; {
				if time.Now().After(deadline) {
					t.Fatalf("%s is not found within 2 minutes", description)
				}
			}
		}
		for range 6 {
			_ = retry(objects[:len(objects)-1])
		}
		requireRecovery("a file without an earlier search")
		downloader.recoverable = content.ID{}
		for range 6 {
			_ = retry(objects)
		}
		requireRecovery("a file whose source has returned")
		if limit := 2*failedSearchBurst + failedSearchRate*int(time.Since(start).Seconds()); downloader.listedCount > limit {
			t.Errorf("listedCount=%d, expected at most %d", downloader.listedCount, limit)
		}
	})
}

// partitionedDownloader counts the candidates too.
type partitionedDownloader struct {
	searchingDownloader
	isDown         bool
	candidateCount int
}

func (d *partitionedDownloader) IsDown(string) bool { return d.isDown }

func (d *partitionedDownloader) Read(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	d.candidateCount += len(request.Locator.FindCandidates(ctx, request.Object))
	return d.searchingDownloader.Read(ctx, request, output)
}

func TestNoOtherServerIsAskedForAFileWhoseHoldersHaveJustBecomeUnreachable(t *testing.T) {
	const peerCount = 16
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	f := openFixture(t, membershiptest.NewWithPolicy(1+peerCount, 1+peerCount, policy), 0, 0)
	request := download.Request{Object: f.publish(1)[0]}
	holders := f.takeSnapshot().Claimants(request.Object.ID)
	for name, test := range map[string]struct {
		edit                     func(*audit.ServerStatus)
		isDown, isSearchExpected bool
		expectedCandidateCount   int
	}{
		"a short outage":    {edit: func(*audit.ServerStatus) {}},
		"an unaudited one":  {edit: func(server *audit.ServerStatus) { server.State, server.Cause = audit.Verified, audit.CausePassing }, isDown: true, expectedCandidateCount: len(holders)},
		"a long outage":     {edit: func(server *audit.ServerStatus) { server.UnverifiedSince = time.Now().Add(-7 * time.Minute) }, isSearchExpected: true},
		"running claimants": {edit: func(server *audit.ServerStatus) { server.Cause = audit.CauseAwaitingAudit }, isSearchExpected: true},
		"an unclaimed file": {edit: func(server *audit.ServerStatus) { server.Claimed.Epoch-- }, isSearchExpected: true},
		"three claims of the file": {edit: func(server *audit.ServerStatus) {
			if server.Index > holders[2].Index {
				server.Claimed.Epoch--
			}
		}, isSearchExpected: true},
	} {
		downloader := &partitionedDownloader{isDown: test.isDown}
		f.config.Downloader, f.config.Snapshot = downloader, func() *audit.Snapshot {
			snapshot := f.takeSnapshot()
			for _, server := range snapshot.Servers[1:] {
				server.State, server.Cause, server.UnverifiedSince = audit.Unverified, audit.CauseOffline, time.Now()
				test.edit(server)
			}
			return snapshot
		}
		_, err := f.readFromPeers(t.Context(), request, io.Discard)
		require.NoError(t, err)
		if isSearched := downloader.listedCount > 0; isSearched != test.isSearchExpected || (isSearched && downloader.listedCount != peerCount) || (!isSearched && downloader.candidateCount != test.expectedCandidateCount) {
			t.Errorf("%s: listedCount=%d candidateCount=%d, expected %+v", name, downloader.listedCount, downloader.candidateCount, test)
		}
	}
}
