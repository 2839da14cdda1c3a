package session

import (
	"context"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// recoveryHistory is the base epochs of one generation. It says nothing of another: a later recovery may skip what this one has kept.
type recoveryHistory struct {
	generation uint64
	baseEpochs membership.BaseEpochs
}

// recordRecoveries takes the verified membership of epoch.
func (c *Client) recordRecoveries(epoch uint64, members *membership.Membership) {
	next := &recoveryHistory{membership.GetGeneration(epoch), members.BaseEpochs}
	for known := c.recoveries.Load(); next.generation > known.generation; known = c.recoveries.Load() {
		c.recoveries.CompareAndSwap(known, next)
	}
}

// MayBeSkipped is false if c knows, without a request, that no recovery up to newestEpoch has skipped epoch.
func (c *Client) MayBeSkipped(epoch, newestEpoch uint64) bool {
	generation := membership.GetGeneration(newestEpoch)
	if epoch == 0 || membership.GetGeneration(epoch) >= generation {
		return false
	}
	known := c.recoveries.Load()
	return known.generation != generation || known.baseEpochs.IsSkipped(epoch, newestEpoch)
}

// CheckSkippedEpoch returns an error if a recovery before the checkpoint has skipped epoch. A walk
// as of that epoch would show the recovery's base in its place.
func (c *Client) CheckSkippedEpoch(ctx context.Context, epoch uint64) error {
	for { // Each repetition needs a further generation.
		generation := c.recoveries.Load().generation
		newestEpoch := c.Epochs.Newest.Load().Header.Epoch
		if !c.MayBeSkipped(epoch, newestEpoch) {
			return nil
		}
		if generation == membership.GetGeneration(newestEpoch) {
			return fmt.Errorf("epoch %d: %w", epoch, model.ErrSkippedEpoch)
		}
		if _, err := c.askMembership(ctx); err != nil {
			return err
		}
	}
}
