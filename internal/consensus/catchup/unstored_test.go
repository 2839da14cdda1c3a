package catchup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOnlyACertifiedHeaderCountsAsUnstored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		voter := joinServer(t, newMesh(t), 0, ledgertest.Open(t, archive), nil)
		next, set := voter.ledger.Certify()
		forged := next
		forged.Header.FileCount++
		voter.watchSlowCommit(voter.ledger.Current(), forged, voter.recordUnstoredHeader)
		time.Sleep(2 * slowFetchDelay)
		if header, _, ok := voter.FindUnstoredHeader(); ok {
			t.Errorf("FindUnstoredHeader = %+v for a forged certificate, expected none", header)
		}
		voter.watchSlowCommit(voter.ledger.Current(), next, voter.recordUnstoredHeader)
		time.Sleep(2 * slowFetchDelay)
		if header, _, _ := voter.FindUnstoredHeader(); header != next.Header {
			t.Errorf("FindUnstoredHeader = %+v, expected %+v", header, next.Header)
		}
		require.NoError(t, voter.Commit(next, set))
		if header, _, ok := voter.FindUnstoredHeader(); ok {
			t.Errorf("FindUnstoredHeader = %+v after its commit, expected none", header)
		}
	})
}

func TestEpochThatIsAnnouncedDuringItsStoreIsServedAfterIt(t *testing.T) {
	for _, storeDuration := range []time.Duration{slowFetchDelay / 2, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			mesh := newMesh(t)
			voter, follower := joinServer(t, mesh, 0, ledgertest.Open(t, archive), nil), joinServer(t, mesh, 1, ledgertest.Open(t, archive), nil)
			next, set := voter.ledger.Certify()
			watcher := voter.watchSlowCommit(voter.ledger.Current(), next, voter.recordUnstoredHeader)
			time.AfterFunc(storeDuration, func() {
				watcher.Stop()
				_ = voter.Commit(next, set) // The fetch fails without it.
			})
			means, err := follower.fetchNewerEpoch(t.Context(), follower.ledger.Current(), hint{peer: voter.self, epoch: next.Header.Epoch})
			if means != "change_set" || err != nil {
				t.Errorf("storeDuration=%v: fetchNewerEpoch = %s, %v, expected change_set", storeDuration, means, err)
			}
		})
	}
}

func TestLaggingServerReplaysTheCommitOfAStage(t *testing.T) {
	const gap = maxReplayedEpochCount + 2
	for fileCount, expected := range map[int]string{10: "tree", gap * epochReplayCost: "change_set"} {
		mesh, source, lagging := newMesh(t), ledgertest.Open(t, archive), ledgertest.Open(t, archive)
		var operations []changeset.Operation
		for index := range fileCount {
			operations = append(operations, changesettest.Add(fmt.Sprint("staged/", index), fmt.Append(nil, index)))
		}
		source.Followers = append(source.Followers, lagging.Ledger)
		commit := source.Stage("stage", operations...)
		source.Followers = nil
		source.Advance(source.SignStageChange(commit))
		advanceEpochs(source, gap-1)
		peer, follower := joinServer(t, mesh, 0, source, nil), joinServer(t, mesh, 1, lagging, nil)
		actual, err := follower.fetchNewerEpoch(t.Context(), lagging.Current(), hint{peer: peer.self, epoch: peer.getEpoch()})
		if actual != expected || err != nil || lagging.Current().Header.FileCount != uint64(fileCount) {
			t.Errorf("fileCount=%d: fetchNewerEpoch = %s, %v with header=%+v, expected %s and those files", fileCount, actual, err, lagging.Current().Header, expected)
		}
	}
}
