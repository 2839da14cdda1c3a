package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// cancelAbandonedChanges returns nil once no epoch after the newest verified one can have a publication
// that an earlier call abandoned. It follows a refresh and precedes a plan, which has no prior for a path
// that it leaves as it is. Before format 3 it cancels nothing.
func (p *Publisher) cancelAbandonedChanges(ctx context.Context) error {
	c := p.client
	abandonedEpoch, filePaths := c.pending.findAbandoned()
	if abandonedEpoch == 0 {
		return nil
	}
	members, err := p.fetchAuthorizedMembership(ctx)
	if err != nil {
		return err
	}
	// A record exceeds the bound if another process has seen a later epoch, or the archive was restored.
	if abandonedEpoch > p.computeLastValidEpoch() {
		if _, err := retryUnavailable(ctx, p.Timeout, c.Refresh); err != nil {
			return err
		}
	}
	isCancelled, err := p.cancelPublications(ctx, members, min(abandonedEpoch, p.computeLastValidEpoch()))
	if err != nil {
		return fmt.Errorf("cancel the undecided change of an earlier command: %w", err)
	}
	if isCancelled {
		c.pending.removeAbandoned(abandonedEpoch, filePaths)
	}
	return nil
}

// cancelPublications expires every publisher's publications up to lastValidEpoch, if the format of members allows it.
// It reports whether a verified epoch proves that they have expired.
func (p *Publisher) cancelPublications(ctx context.Context, members *membership.Membership, lastValidEpoch uint64) (bool, error) {
	c := p.client
	isCancelled := func(ctx context.Context) (bool, error) {
		members, err := retryUnavailable(ctx, p.Timeout, c.fetchMembership)
		return err == nil && lastValidEpoch <= max(members.CancelledLastValidEpoch, c.Epoch().Number), err
	}
	if isDone, err := isCancelled(ctx); isDone || err != nil || !members.HasFormat(3) {
		return isDone, err
	}
	return false, nil
}

// isDecided reports whether err, the result of a submission, proves that a prior of the publication
// has ceased to match. A rejection is unsigned, and its cause may end.
func isDecided(err error) bool {
	_, isRejection := errors.AsType[*changeset.Rejection](err)
	return !isRejection && (err == nil || errors.Is(err, errPartlyApplied) || errors.Is(err, ErrConflict))
}
