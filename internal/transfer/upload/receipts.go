package upload

import (
	"context"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

const (
	// minRenewalAge is the duration of an upload from which its receipts may be close to expiry.
	minRenewalAge = 3 * time.Second
	// maxRenewalCount bounds the renewals of one upload's receipts.
	maxRenewalCount = 3
)

func (c *collector) recordReceipt(next event) {
	t := next.transfer
	operator := c.findOperator(t.mirror.ID)
	for _, index := range t.itemIndexes {
		if state := &c.states[index]; !slices.Contains(state.signers, operator) {
			state.signers, state.signerServers = append(state.signers, operator), append(state.signerServers, t.server)
		}
	}
	c.receipts = append(c.receipts, next.receipt)
	clear(c.starvationCounts) // There is a new source.
	c.Link.loads.recordOutcome(t.mirror.ID, false)
	if t.sources == nil {
		if t.hasRelayedItem {
			c.pushedBytes += t.sentByteCount.Load()
		}
		c.pace.recordReceipt(t.sentByteCount.Load(), next.duration)
	} else {
		c.pace.recordJob(next.duration)
	}
}

// renewExpiringReceipts discards each receipt that has less than half of its epochs left, and asks
// its signer for a new one, which takes no upload. It reports whether there was such a receipt.
func (c *collector) renewExpiringReceipts(ctx context.Context) bool {
	if c.RefreshLastValidEpoch == nil {
		return false
	}
	lastValidEpoch := c.RefreshLastValidEpoch(ctx)
	receipts := c.receipts
	c.receipts = nil
	for _, receipt := range receipts {
		if receipt.LastValidEpoch+c.Policy.ValidEpochCount/2 >= lastValidEpoch {
			c.receipts = append(c.receipts, receipt)
			continue
		}
		for _, index := range receipt.OperationIndexes {
			c.states[index].signers = removeOperator(c.states[index].signers, c.findOperator(receipt.Server))
		}
		server, _ := c.Members.FindServer(receipt.Server) // Every transfer goes to a member.
		c.startTransfer(ctx, &transfer{
			batch: c, server: placement.ServerIndex(server), mirror: c.Mirrors[receipt.Server], itemIndexes: receipt.OperationIndexes, renewalEpoch: lastValidEpoch,
		})
	}
	return len(c.receipts) < len(receipts)
}

// selectReceipts leaves out the receipts that no item needs, smallest first, since every voter
// verifies each one.
func (c *collector) selectReceipts() []changeset.AttachedReceipt {
	states, receipts := slices.Clone(c.states), slices.Clone(c.receipts)
	slices.SortFunc(receipts, func(a, b changeset.AttachedReceipt) int { return len(a.OperationIndexes) - len(b.OperationIndexes) })
	return slices.DeleteFunc(receipts, func(receipt changeset.AttachedReceipt) bool {
		operator := c.findOperator(receipt.Server)
		isNeededBy := func(index uint32) bool { return !c.rule.IsMetBy(removeOperator(states[index].signers, operator)) }
		if slices.ContainsFunc(receipt.OperationIndexes, isNeededBy) {
			return false
		}
		for _, index := range receipt.OperationIndexes {
			states[index].signers = removeOperator(states[index].signers, operator)
		}
		return true
	})
}
