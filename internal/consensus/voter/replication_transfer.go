package voter

import (
	"context"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// forwardChanges sends one copy at a time, until ctx ends.
func (r *replicator) forwardChanges(ctx context.Context) {
	for ctx.Err() == nil {
		cached, voter := r.selectTransfer()
		if cached == nil {
			select {
			case <-ctx.Done():
			case <-r.forwardRequests:
			}
			continue
		}
		// After a failure, another holder sends the change.
		_, _ = cached.runTransfer(ctx, func() ([]byte, error) { return nil, r.sendCopy(ctx, cached, voter) })
	}
}

// selectTransfer returns the first change that a voter lacks, and its receiver.
func (r *replicator) selectTransfer() (*cachedChange, signing.PublicKey) {
	changes := r.listForwardedChanges()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	voters := r.ledger.Current().Voters
	for _, cached := range changes {
		if voter, found := cached.replicas.selectReceiver(voters, slices.Index(voters, r.self)); found {
			cached.replicas.wasSent[voter] = true
			return cached, voter
		}
	}
	return nil, signing.PublicKey{}
}

// selectReceiver returns the voter halfway to the next holder, so that the copies double without duplicates.
// If that range is complete it returns one outside it, since another holder may be slow or faulty.
// A faulty voter may deny every copy, so each is selected once.
func (s *replicaState) selectReceiver(voters membership.VoterSet, selfIndex int) (receiver signing.PublicKey, found bool) {
	var candidates []signing.PublicKey
	ownedCount, isOwned := 0, true
	for offset := 1; offset < len(voters); offset++ {
		voter := voters[(selfIndex+offset)%len(voters)]
		if s.isMissingAt(voter) && !s.wasSent[voter] {
			candidates = append(candidates, voter)
		}
		if isOwned = isOwned && !s.isHeld[voter]; isOwned {
			ownedCount = len(candidates)
		}
	}
	switch {
	case ownedCount > 0:
		return candidates[ownedCount/2], true
	case len(candidates) > 0:
		return candidates[selfIndex%len(candidates)], true
	default:
		return signing.PublicKey{}, false
	}
}

func (r *replicator) sendCopy(ctx context.Context, cached *cachedChange, voter signing.PublicKey) error {
	r.queryVoter(ctx, voter, []*cachedChange{cached}) // A voter that does not replicate announces no copy.
	r.mutex.Lock()
	isHeld := cached.replicas.isHeld[voter]
	r.mutex.Unlock()
	if isHeld {
		return nil
	}
	certifiedEpoch := r.ledger.Current().Header.Epoch
	if _, err := r.ledger.ScreenChange(cached.change); err != nil {
		r.cache.removeIf(func(other *cachedChange) bool { return other == cached })
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cached.getTransferTimeout()+r.roundTimeout)
	defer cancel()
	_, err := r.network.Call(ctx, voter, MethodReplicate, signing.Encode(SubmitRequest{Epoch: certifiedEpoch, Change: cached.change}))
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recordAnswer(cached, voter, true)
	}
	return err
}
