package voter

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// checkCounts counts the expensive checks that have started, and those that still run.
type checkCounts struct{ startedCount, runningCount atomic.Int32 }

// delayChecks makes each expensive check of checker last for delay.
func delayChecks(checker *changeChecker, delay time.Duration, counts *checkCounts) {
	runCheck := checker.runCheck
	checker.runCheck = func(ctx context.Context, change changeset.Change) verdict {
		counts.startedCount.Add(1)
		counts.runningCount.Add(1)
		defer counts.runningCount.Add(-1)
		result := runCheck(ctx, change)
		select {
		case <-time.After(delay):
			return result
		case <-ctx.Done():
			return verdict{err: ctx.Err()}
		}
	}
}

func TestExpensiveCheckIsSharedAndEndsWithItsLastWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := ledgertest.Open(t, membershiptest.New(1, 1))
		checker, counts, change := newChangeChecker(source.Ledger), &checkCounts{}, source.Sign(changesettest.Add("a", nil))
		delayChecks(checker, 10*time.Second, counts)
		// checkAtOnce starts one caller for each timeout, and returns the number that got a verdict.
		checkAtOnce := func(timeouts ...time.Duration) int32 {
			var callers sync.WaitGroup
			var verdictCount atomic.Int32
			for account, timeout := range timeouts {
				callers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					if checker.checkInSlot(ctx, account, change, change.Hash()).err == nil {
						verdictCount.Add(1)
					}
				})
				synctest.Wait()
			}
			callers.Wait()
			return verdictCount.Load()
		}
		requireCounts := func(step string, verdictCount, expectedVerdictCount, expectedStartedCount int32) {
			if verdictCount != expectedVerdictCount || counts.startedCount.Load() != expectedStartedCount || counts.runningCount.Load() != 0 {
				t.Fatalf("%s: verdictCount=%d startedCount=%d runningCount=%d, expected %d, %d and 0",
					step, verdictCount, counts.startedCount.Load(), counts.runningCount.Load(), expectedVerdictCount, expectedStartedCount)
			}
		}
		requireCounts("all leave", checkAtOnce(time.Second, 2*time.Second), 0, 1)
		requireCounts("the first leaves", checkAtOnce(time.Second, time.Minute, time.Minute), 2, 2)
		requireCounts("same epoch", checkAtOnce(time.Second), 1, 2)
		source.Advance()
		requireCounts("next epoch", checkAtOnce(time.Minute, time.Minute), 2, 3)
	})
}

func TestEvaluatorStopsWithItsContext(t *testing.T) {
	source := ledgertest.Open(t, membershiptest.New(1, 1))
	commit := source.SignStageChange(source.Stage("name", changesettest.Add("a", nil)))
	ctx, cancel := context.WithCancel(t.Context())
	evaluator := source.NewEvaluator(ctx)
	require.NoError(t, evaluator.CheckChange(commit))
	cancel()
	require.ErrorIs(t, evaluator.CheckChange(commit), context.Canceled)
	_, err := evaluator.BuildProposal([]changeset.Change{commit}, time.Now())
	require.ErrorIs(t, err, context.Canceled)
}

func listAdditions(format string, count int) (operations []changeset.Operation) {
	for index := range count {
		operations = append(operations, changesettest.Add(fmt.Sprintf(format, index), nil))
	}
	return operations
}

func (c *cluster) signPublication(publication changeset.Publication) changeset.Change {
	state := c.servers[0].ledger.Current()
	return changesettest.SignAt(c.archive, state.Members, state.Header.Epoch, publication)
}

// stageOperations certifies one batch, and returns the commit of that stage.
func (c *cluster) stageOperations(name string, operations []changeset.Operation) *changeset.StageChange {
	c.submit(0, c.signPublication(changeset.Publication{Operations: operations, Stage: &changeset.StageChange{Action: changeset.StageBatch, Name: name}}), time.Minute)
	commit := &changeset.StageChange{Action: changeset.StageCommit, Name: name}
	for _, operation := range operations {
		commit.Contents.AddOperation(operation)
	}
	return commit
}

func TestOnlyTheSubmitterChecksAnExpensiveCommitBeforeItsProposal(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		const fileCount, requestCount = 2500, 8
		commit := c.stageOperations("name", listAdditions("%05d", fileCount))
		c.submit(0, changesettest.Sign(c.archive, listAdditions("%05d.other", fileCount)...), time.Minute)
		change, counts := c.signPublication(changeset.Publication{Stage: commit}), &checkCounts{}
		synctest.Wait()
		for _, s := range c.servers {
			delayChecks(s.checker, time.Second, counts)
		}
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if _, err := c.servers[0].Submit(c.t.Context(), change); err != nil {
					c.t.Error(err)
				}
			})
		}
		if requests.Wait(); counts.startedCount.Load() != 1 {
			c.t.Errorf("startedCount=%d for requestCount=%d, expected 1", counts.startedCount.Load(), requestCount)
		}
	})
}

func TestSmallSaveWaitsForOneOfSeveralCommits(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		var commits []changeset.Change
		for index := range 4 {
			name := fmt.Sprint(index)
			commits = append(commits, c.signPublication(changeset.Publication{Stage: c.stageOperations(name, listAdditions(name+"/%d", 1))}))
		}
		c.saveFile(0, time.Minute)
		startEpoch := c.servers[0].ledger.Current().Header.Epoch
		var requests sync.WaitGroup
		for _, commit := range commits {
			requests.Go(func() {
				if _, err := c.servers[0].Submit(c.t.Context(), commit); err != nil {
					c.t.Error(err)
				}
			})
		}
		time.Sleep(messageDelay)
		savedEpoch := c.submit(0, c.signPublication(changeset.Publication{Operations: listAdditions("small/%d", 1)}), time.Minute)
		if requests.Wait(); savedEpoch > startEpoch+2 {
			c.t.Errorf("savedEpoch=%d, expected at most 2 epochs after epoch=%d", savedEpoch, startEpoch)
		}
	})
}
