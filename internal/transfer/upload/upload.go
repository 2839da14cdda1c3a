// Package upload sends a batch of objects to their holders and collects storage receipts. It sends each
// byte to one holder, and tells the others where to fetch it.
//
// Invariants: a receipt counts only if its signature verifies and its signer then returns a
// randomly chosen part of the batch; each object's receipts are from distinct operators; and an
// object leaves its placement window only under a [Substitution].
package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxTransferCount bounds the concurrent pushes of one batch, and so its open files.
	maxTransferCount = 128
	// minStragglerTimeout is the least time that the remaining holders get after the quorum.
	minStragglerTimeout = 100 * time.Millisecond
	// Failures within a growing delay share one round of backup transfers. Each round may add a
	// receipt from every server, and a change holds a bounded number.
	firstReassignmentDelay = 5 * time.Millisecond
	maxReassignmentDelay   = 2 * time.Second
	maxReportedFailures    = 4
)

// ErrTooFewReceipts is wrapped by the error for an object that too few operators stored.
var ErrTooFewReceipts = errors.New("too few storage receipts")

// ErrRejected is wrapped too if a holder found the upload invalid, as it does for bytes that differ from their hash.
var ErrRejected = errors.New("upload rejected")

// errBatchSaved ends the publisher's part of the remaining transfers, and none of their jobs.
var errBatchSaved = errors.New("the batch is saved")

// Item is one object of a batch. Open is called for each holder to which the publisher sends it, concurrently.
type Item struct {
	Name   string
	Object content.Object
	Open   func() (io.ReadCloser, error)
	// Condition is zero, or has the path and the prior of the item's operation.
	Condition changeset.Condition
}

// Batch describes one upload.
type Batch struct {
	ArchiveID      signing.Hash
	Key            signing.PrivateKey
	Policy         membership.Policy
	Members        *membership.Membership
	LastValidEpoch uint64
	// RefreshLastValidEpoch, if not nil, returns the value of LastValidEpoch for an offer made now.
	// It is called concurrently.
	RefreshLastValidEpoch func(context.Context) uint64
	// AllowsPurged is that field of each offer.
	AllowsPurged bool
	// IsStored means that the holders probably have the items, so an item is opened only for a holder that has reported its lack.
	IsStored bool
	// CheckPurged, if not nil, checks a holder's claim that an item is purged. An error ends the upload.
	CheckPurged func(context.Context, Item) error
	// Mirrors holds the address and the audit state of each server that may receive objects.
	Mirrors map[signing.PublicKey]download.Mirror
	// Distances are the publisher's round trips to the regions that it has measured.
	Distances []protocol.Distance
	// Items are in the order of the publication's operations.
	Items      []Item
	HTTPClient *http.Client
	// Link is shared by the batches of one publisher. If it is nil, the batch has its own.
	Link *Link
	// FetchProgress, if not nil, returns how many bytes of the running request with id a mirror has read.
	FetchProgress func(ctx context.Context, httpClient *http.Client, mirror download.Mirror, id string) (int64, error)
	// ReadSpan reads and verifies part of an object from one mirror.
	ReadSpan func(context.Context, download.Mirror, content.Object, content.Span) error
	// PrepareRead, if not nil, runs during the transfer to a mirror, and opens the connection for ReadSpan.
	PrepareRead func(context.Context, download.Mirror)
	// Substitution is nil if no server outside an object's placement window may receive it.
	Substitution *Substitution
	// FailsOnStall ends [Batch.Run] once every remaining transfer is stalled, without waiting for their timeouts.
	FailsOnStall bool
}

// itemState tracks an item's holders.
type itemState struct {
	// signers are the operators that have sent a receipt, and signerServers every server that has.
	signers       []int
	signerServers []placement.ServerIndex
	// offered are the servers that have been assigned the item, and transfers those that have not ended.
	offered   []placement.ServerIndex
	transfers []*transfer
}

func removeOperator(operators []int, operator int) []int {
	return slices.DeleteFunc(slices.Clone(operators), func(other int) bool { return other == operator })
}

func (c *collector) findOperator(server signing.PublicKey) int {
	index, _ := c.Members.FindServer(server) // Every transfer goes to a member.
	return c.Members.Servers[index].OperatorIndex
}

// event reports that a transfer stalled, or that it ended with a receipt or an error.
type event struct {
	transfer  *transfer
	isStalled bool
	receipt   changeset.AttachedReceipt
	duration  time.Duration
	err       error
}

type collector struct {
	Batch
	table          *placement.Table
	rule           changeset.ReceiptRule
	states         []itemState
	receipts       []changeset.AttachedReceipt
	running        map[*transfer]bool
	failures       map[signing.PublicKey]error
	stalledServers []placement.ServerIndex
	isRelayed      bool
	minRelayedSize int64
	startTime      time.Time
	// starved holds the transfers that have ended with errStarved since the last assignment.
	starved          []*transfer
	starvationCounts map[placement.ServerIndex]int
	// pushCount counts the progressing pushes with a relayed item, and pushedBytes the bytes of the ended ones.
	pushCount   int
	pushedBytes int64
	pushPhase   atomic.Pointer[pushPhase]
	// pushDuration is the sum of the ended push phases.
	pushDuration time.Duration
	// interrupted holds the failed transfers that may succeed if they are repeated.
	interrupted []*transfer
	// runningCount counts the transfers that have not ended, and progressingCount those that have not stalled either.
	runningCount, progressingCount int
	events                         chan event
	slots                          chan struct{}
	transfers                      sync.WaitGroup
	pace                           pace
	trials                         feederTrials
}

func (b Batch) newCollector() *collector {
	if b.Link == nil {
		b.Link = &Link{}
	}
	return &collector{
		Batch: b, table: placement.New(b.Members, b.Policy.ShardBits), rule: changeset.NewReceiptRule(b.Policy, b.Members),
		states: make([]itemState, len(b.Items)), failures: map[signing.PublicKey]error{},
		isRelayed: b.IsRelayed(), minRelayedSize: b.computeMinRelayedSize(),
		startTime: time.Now(), starvationCounts: map[placement.ServerIndex]int{},
		running: map[*transfer]bool{}, events: make(chan event), slots: make(chan struct{}, maxTransferCount),
	}
}

// Replicate uploads certified objects to their placement windows, and ignores Substitution. It
// returns nil once each has a quorum of receipts there, and does not wait for stalled servers.
func (b Batch) Replicate(ctx context.Context) error {
	b.Substitution = nil
	c := b.newCollector()
	c.pace.ignoresRates = true
	ctx, cancel := context.WithCancelCause(ctx)
	defer c.transfers.Wait()
	defer cancel(errBatchSaved)
	return c.collectQuorum(ctx, &c.progressingCount)
}

// Restore is [Batch.Replicate] for objects that may have no copy, so it waits for slow servers too.
func (b Batch) Restore(ctx context.Context) error {
	b.Substitution = nil
	return b.Run(ctx, func([]changeset.AttachedReceipt) error { return nil })
}

// Run calls certify as soon as each object has enough receipts, and returns its error. After a success, the jobs of the other
// holders continue by themselves. Pushes get as much time again as the quorum took, unless they are stalled or silent.
func (b Batch) Run(ctx context.Context, certify func([]changeset.AttachedReceipt) error) error {
	c := b.newCollector()
	ctx, cancel := context.WithCancelCause(ctx)
	defer c.transfers.Wait()
	defer cancel(nil)
	awaitedCount := &c.runningCount
	if b.FailsOnStall {
		awaitedCount = &c.progressingCount
	}
	if err := c.collectQuorum(ctx, awaitedCount); err != nil {
		return err
	}
	for range maxRenewalCount {
		if time.Since(c.startTime) < minRenewalAge || !c.renewExpiringReceipts(ctx) {
			break
		}
		if err := c.collectQuorum(ctx, &c.runningCount); err != nil {
			return err
		}
	}
	stragglerTimer := time.NewTimer(max(minStragglerTimeout, time.Since(c.startTime)))
	defer stragglerTimer.Stop()
	certified := make(chan error, 1)
	go func(receipts []changeset.AttachedReceipt) { certified <- certify(receipts) }(c.selectReceipts())
	retryTicker := time.NewTicker(retryInterval)
	defer retryTicker.Stop()
	for {
		select {
		case next := <-c.events:
			c.record(next)
		case <-retryTicker.C:
			c.retryMissingCopies(ctx)
		case err := <-certified:
			if err == nil {
				c.waitForStragglers(ctx, stragglerTimer.C)
				cancel(errBatchSaved)
			}
			return err
		}
	}
}

// waitForStragglers returns at the timeout, or once each running push is stalled or has never had a response.
func (c *collector) waitForStragglers(ctx context.Context, timeout <-chan time.Time) {
	for slices.ContainsFunc(slices.Collect(maps.Keys(c.running)), func(t *transfer) bool { return t.sources == nil && t.isActive() }) {
		select {
		case next := <-c.events:
			c.record(next)
		case <-timeout:
			return
		case <-ctx.Done():
			return
		}
	}
}

// collectQuorum fails when awaitedCount, one of the collector's counts of transfers, falls to 0.
func (c *collector) collectQuorum(ctx context.Context, awaitedCount *int) error {
	substitutionTimer := c.assignHolders(ctx)
	var reassignment <-chan time.Time
	retryTicker := time.NewTicker(retryInterval)
	defer retryTicker.Stop()
	for reassignmentCount := 0; ; {
		lackingIndex := slices.IndexFunc(c.states, func(state itemState) bool { return !c.rule.IsMetBy(state.signers) })
		if lackingIndex < 0 {
			return nil
		}
		// The voting operators' receipts suffice only once no other holder makes progress.
		if c.progressingCount == 0 && reassignment == nil && !slices.ContainsFunc(c.states, func(state itemState) bool { return !c.rule.Accepts(state.signers) }) {
			return nil
		}
		if *awaitedCount == 0 && reassignment == nil {
			return c.describeFailure(lackingIndex)
		}
		select {
		case next := <-c.events:
			if fatalErr, ok := errors.AsType[*fatalError](next.err); ok {
				return fatalErr
			}
			c.record(next)
			if (next.isStalled || next.err != nil) && reassignment == nil {
				reassignment = time.After(backoff.ComputeDelay(firstReassignmentDelay, maxReassignmentDelay, reassignmentCount/2))
				reassignmentCount++
			}
		case <-reassignment:
			reassignment, substitutionTimer = nil, c.assignHolders(ctx)
		case <-retryTicker.C:
			c.retryInterrupted(ctx)
		case <-substitutionTimer:
			substitutionTimer = c.assignHolders(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *collector) startTransfer(ctx context.Context, t *transfer) {
	c.runningCount++
	c.progressingCount++
	c.running[t] = true
	t.queuedAt = time.Now()
	for _, index := range t.itemIndexes {
		c.states[index].transfers = append(c.states[index].transfers, t)
	}
	t.hasRelayedItem = slices.ContainsFunc(t.itemIndexes, c.isItemRelayed)
	if t.sources != nil {
		c.pace.addJob()
	} else if t.hasRelayedItem {
		c.pushCount++
	}
	c.updatePushPhase()
	byteCount := t.measureItems()
	c.Link.loads.addBytes(t.mirror.ID, byteCount)
	c.transfers.Go(func() {
		defer c.Link.loads.addBytes(t.mirror.ID, -byteCount)
		c.runTransfer(ctx, t)
	})
}

func (c *collector) runTransfer(ctx context.Context, t *transfer) {
	report := func(next event) {
		select {
		case c.events <- next:
		case <-ctx.Done():
		}
	}
	releaseSlot := func() {}
	if t.sources == nil {
		select {
		case c.slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		// A stalled transfer gives up its slot, so that paused servers cannot block the others.
		releaseSlot = sync.OnceFunc(func() { <-c.slots })
	}
	startTime := time.Now()
	receipt, err := t.run(ctx, func() {
		releaseSlot()
		report(event{transfer: t, isStalled: true})
	})
	releaseSlot()
	report(event{transfer: t, receipt: receipt, duration: time.Since(startTime) - time.Duration(t.waitedDuration.Load()), err: err})
}

func (c *collector) record(next event) {
	t := next.transfer
	defer c.updatePushPhase()
	if !t.isStalled {
		c.progressingCount--
		if t.sources == nil && t.hasRelayedItem {
			c.pushCount--
		}
		if isInterruption(next.err) {
			c.interrupted = append(c.interrupted, t)
		}
	}
	if t.isStalled = next.isStalled; t.isStalled {
		c.stalledServers = append(c.stalledServers, t.server)
		return
	}
	c.runningCount--
	delete(c.running, t)
	for _, index := range t.itemIndexes {
		c.states[index].transfers = slices.DeleteFunc(c.states[index].transfers, func(other *transfer) bool { return other == t })
	}
	switch {
	case next.err == nil:
		c.recordReceipt(next)
	case errors.Is(next.err, errStarved):
		c.starved = append(c.starved, t)
		c.starvationCounts[t.server]++
		if errors.Is(next.err, errSlowFeeder) {
			c.stalledServers = append(c.stalledServers, t.server)
		}
	default:
		c.failures[t.mirror.ID] = fmt.Errorf("mirror %s: %w", t.mirror.URL, next.err)
		c.Link.loads.recordOutcome(t.mirror.ID, true)
	}
}

func (c *collector) describeFailure(index int) error {
	failures := slices.Collect(maps.Values(c.failures))
	summary := fmt.Errorf("%w: %q has %d of %d (from at least %d network prefixes); %d servers are known and %d failed",
		ErrTooFewReceipts, c.Items[index].Name, len(c.states[index].signers), c.rule.OperatorCount, c.rule.PrefixCount, len(c.Mirrors), len(failures))
	if c.rule.LacksOnlySecondCopy(c.states[index].signers) {
		summary = fmt.Errorf("%w: %q has 1 of 2: a save needs a second copy, at any other operator; %d servers are known and %d failed",
			ErrTooFewReceipts, c.Items[index].Name, len(c.Mirrors), len(failures))
	}
	return errors.Join(append([]error{summary}, failures[:min(len(failures), maxReportedFailures)]...)...)
}
