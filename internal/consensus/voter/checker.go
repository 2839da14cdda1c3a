package voter

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxVerdictCount bounds the results of expensive checks that are kept.
	maxVerdictCount = 256
	// localAccount stands for this server's own clients. It is the account of no peer.
	localAccount = math.MinInt
)

// verdict is the result of [ledger.Evaluator.CheckChange] against epoch.
type verdict struct {
	epoch uint64
	err   error
}

// sharedCheck is an expensive check in progress. Its verdict is valid once done is closed.
type sharedCheck struct {
	verdict verdict
	done    chan struct{}
	cancel  context.CancelFunc
	// waiterCount is guarded by the checker's mutex.
	waiterCount int
}

// changeChecker bounds the work that submissions cause. An expensive check needs a slot, runs once
// for a change and an epoch, and ends with its last waiter. It is safe for concurrent use.
type changeChecker struct {
	ledger *ledger.Ledger
	// runCheck is [ledger.Evaluator.CheckChange], except in tests.
	runCheck func(context.Context, changeset.Change) verdict
	// peerSlot admits one check for a peer, and localSlots those for this server's own clients. They leave cores to answer probes and votes.
	peerSlot, localSlots chan struct{}
	// accountSlots holds, by account, the channel that admits one waiter for peerSlot. So an account's backlog delays only its own changes.
	accountSlots sync.Map

	mutex sync.Mutex
	// running and verdicts are by the hash of the change.
	running  map[signing.Hash]*sharedCheck
	verdicts *lru.Cache[signing.Hash, verdict]
}

func newChangeChecker(source *ledger.Ledger) *changeChecker {
	verdicts, _ := lru.New[signing.Hash, verdict](maxVerdictCount) // The size is positive.
	return &changeChecker{
		ledger: source, running: map[signing.Hash]*sharedCheck{}, verdicts: verdicts,
		peerSlot: make(chan struct{}, 1), localSlots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		runCheck: func(ctx context.Context, change changeset.Change) verdict {
			evaluator := source.NewEvaluator(ctx)
			return verdict{evaluator.Epoch(), evaluator.CheckChange(change)}
		},
	}
}

// checkIfInexpensive gives [changeset.ErrExpensive] if change, which has byteCount bytes, needs [changeChecker.checkInSlot].
func (c *changeChecker) checkIfInexpensive(ctx context.Context, change changeset.Change, byteCount int) verdict {
	if byteCount > epoch.MaxInlineBytes {
		return verdict{err: changeset.ErrExpensive}
	}
	evaluator := c.ledger.NewEvaluator(ctx)
	return verdict{evaluator.Epoch(), evaluator.CheckIfInexpensive(change)}
}

// acquireSlot waits for the turn of account.
func (c *changeChecker) acquireSlot(ctx context.Context, account int) (release func(), _ error) {
	slots := []chan struct{}{c.localSlots}
	if account != localAccount {
		accountSlot, _ := c.accountSlots.LoadOrStore(account, make(chan struct{}, 1))
		slots = []chan struct{}{accountSlot.(chan struct{}), c.peerSlot}
	}
	heldCount := 0
	release = func() {
		for _, slot := range slots[:heldCount] {
			<-slot
		}
	}
	for ; heldCount < len(slots); heldCount++ {
		select {
		case slots[heldCount] <- struct{}{}:
		case <-ctx.Done():
			release()
			return nil, ctx.Err()
		}
	}
	return release, nil
}

// checkInSlot returns a verdict on change, which has hash, against an epoch that was current during the call.
func (c *changeChecker) checkInSlot(ctx context.Context, account int, change changeset.Change, hash signing.Hash) verdict {
	for minEpoch := c.ledger.Current().Header.Epoch; ; {
		check := c.joinCheck(hash, minEpoch, nil)
		if check == nil {
			release, err := c.acquireSlot(ctx, account)
			if err != nil {
				return verdict{err: err}
			}
			checkContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
			started := &sharedCheck{done: make(chan struct{}), cancel: cancel}
			if check = c.joinCheck(hash, minEpoch, started); check == started {
				go func() { // The last waiter waits for it.
					started.verdict = c.runCheck(checkContext, change)
					c.finishCheck(hash, started)
					release()
					close(started.done)
				}()
			} else {
				cancel()
				release()
			}
		}
		if err := c.waitForCheck(ctx, hash, check); err != nil {
			return verdict{err: err}
		}
		if check.verdict.epoch >= minEpoch {
			return check.verdict
		}
	}
}

// joinCheck counts the caller as a waiter of a check that has a verdict from minEpoch on, or else of the
// one that runs, or else of added. It returns that check, which is nil only if added is.
func (c *changeChecker) joinCheck(hash signing.Hash, minEpoch uint64, added *sharedCheck) *sharedCheck {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check := c.running[hash]
	if known, isKnown := c.verdicts.Get(hash); isKnown && known.epoch >= minEpoch {
		check = &sharedCheck{verdict: known, done: make(chan struct{}), cancel: func() {}}
		close(check.done)
	} else if check == nil && added != nil {
		check, c.running[hash] = added, added
	}
	if check != nil {
		check.waiterCount++
	}
	return check
}

func (c *changeChecker) finishCheck(hash signing.Hash, check *sharedCheck) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isRejection := errors.AsType[*changeset.Rejection](check.verdict.err); isRejection || check.verdict.err == nil {
		c.verdicts.Add(hash, check.verdict)
	}
	if c.running[hash] == check {
		delete(c.running, hash)
	}
}

// waitForCheck returns nil once check has its verdict. The last waiter to leave ends it.
func (c *changeChecker) waitForCheck(ctx context.Context, hash signing.Hash, check *sharedCheck) (err error) {
	select {
	case <-check.done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.mutex.Lock()
	check.waiterCount--
	isLast := check.waiterCount == 0
	if isLast && c.running[hash] == check {
		delete(c.running, hash)
	}
	c.mutex.Unlock()
	if isLast {
		check.cancel()
		<-check.done
	}
	return err
}
