package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// expansionBytesPerSecond bounds the change sets that one voter's compact proposals expand to.
	expansionBytesPerSecond = 2 * changeset.MaxSetBytes
	copyPollInterval        = 20 * time.Millisecond
)

var errChangeNotCached = errors.New("the change is not cached")

// submitByHashRequest is a [SubmitRequest] for a change in the receiver's cache.
type submitByHashRequest struct {
	Epoch uint64       `cbor:"1,keyasint"`
	Hash  signing.Hash `cbor:"2,keyasint"`
}

// compactProposal is a proposal whose change set is Parts, in order.
type compactProposal struct {
	Message epoch.Message   `cbor:"1,keyasint"`
	Parts   []changeSetPart `cbor:"2,keyasint"`
}

// changeSetPart is the hash of a cached change, or else a change.
type changeSetPart struct {
	Hash   *signing.Hash     `cbor:"1,keyasint,omitempty"`
	Change *changeset.Change `cbor:"2,keyasint,omitempty"`
}

// cacheChange returns nil unless entry is a large publication.
func (s *Service) cacheChange(entry *poolEntry) *cachedChange {
	if !isLargePublication(entry.change, entry.byteCount) {
		return nil
	}
	added := newCachedChange(entry)
	cached := s.cache.add(added)
	if cached == added {
		wakeup.Signal(s.replicator.queryRequests)
	}
	return cached
}

// newSubmitByHashHandler returns the handler of [MethodSubmitByHash] or, with isBroadcast, of [MethodSubmitBroadcast].
func (s *Service) newSubmitByHashHandler(isBroadcast bool) transport.Handler {
	return func(ctx context.Context, from signing.PublicKey, data []byte) ([]byte, error) {
		request, err := signing.Decode[submitByHashRequest](data)
		if err != nil {
			return nil, err
		}
		cached := s.cache.findChange(request.Hash)
		if cached == nil {
			return nil, errChangeNotCached
		}
		if isBroadcast && slices.Contains(s.config.Ledger.Current().Voters, from) {
			cached.isBroadcast.Store(true)
		}
		// After an error the sender transfers the change, so a refusal is an empty response instead.
		response, _ := s.serveSubmission(ctx, from, SubmitRequest{Epoch: request.Epoch, Change: cached.change}, cached.byteCount)
		return response, nil
	}
}

func (s *Service) handleReplicate(ctx context.Context, from signing.PublicKey, data []byte) ([]byte, error) {
	state := s.config.Ledger.Current()
	if !slices.Contains(state.Voters, from) {
		return nil, fmt.Errorf("sender=%s is not a voter", from)
	}
	request, err := signing.Decode[SubmitRequest](data)
	if err != nil {
		return nil, err
	}
	account := state.Members.FindAccount(from)
	_, err = s.checkSubmittedChange(ctx, account, request.Change, len(data), canScreen(request.Change, len(data)))
	if err == nil {
		s.cacheChange(newPoolEntry(request.Change, len(data), from, account))
	}
	return nil, err
}

// listProposableEntries returns the pool's entries. While replication is enabled it omits those whose
// copies are still in transit, and beside a replicated one it limits the small publications to a compact proposal.
func (s *Service) listProposableEntries() []*poolEntry {
	if !s.replicator.isEnabled() {
		return s.pool.entries
	}
	hasReplicated := false
	entries := slices.DeleteFunc(slices.Clone(s.pool.entries), func(entry *poolEntry) bool {
		if !isLargePublication(entry.change, entry.byteCount) {
			return false
		}
		cached := s.cache.findChange(entry.hash)
		isInProgress := cached != nil && s.replicator.isInProgress(cached)
		hasReplicated = hasReplicated || (!isInProgress && s.replicator.isHeldByQuorum(cached))
		return isInProgress
	})
	inlineBytes := 0
	return slices.DeleteFunc(entries, func(entry *poolEntry) bool {
		if !hasReplicated || entry.change.Files == nil || isLargePublication(entry.change, entry.byteCount) {
			return false
		}
		inlineBytes += entry.byteCount
		return inlineBytes > epoch.MaxInlineBytes
	})
}

// sendCompactProposal sends this voter's large proposal to every voter, with hashes in place of the
// changes that a quorum holds. It sends nothing and returns false if the other changes are too large.
func (s *Service) sendCompactProposal(message *epoch.Message) bool {
	if !s.replicator.isEnabled() && !slices.ContainsFunc(s.cache.listChanges(), s.replicator.isHeldByQuorum) {
		return false
	}
	set, err := signing.Decode[changeset.Set](message.ChangeSet)
	if err != nil {
		return false
	}
	compact, inlineBytes := compactProposal{Message: *message}, 0
	compact.Message.ChangeSet, compact.Message.RelayTo = nil, nil
	for _, change := range set {
		if hash := change.Hash(); s.replicator.isHeldByQuorum(s.cache.findChange(hash)) {
			compact.Parts = append(compact.Parts, changeSetPart{Hash: &hash})
			continue
		}
		if inlineBytes += len(signing.Encode(change)); inlineBytes > 2*epoch.MaxInlineBytes {
			return false
		}
		compact.Parts = append(compact.Parts, changeSetPart{Change: &change})
	}
	data := signing.Encode(compact)
	for _, voter := range s.parent.Voters {
		if voter != s.key {
			s.config.Network.Send(voter, MethodCompactProposal, data)
		}
	}
	return true
}

// handleCompactProposal drops a proposal that it cannot expand within a round timeout. The machine then fetches the change set.
func (s *Service) handleCompactProposal(ctx context.Context, from signing.PublicKey, data []byte) ([]byte, error) {
	compact, err := signing.Decode[compactProposal](data)
	if err != nil {
		s.metrics.invalidMessages.Inc()
		return nil, err
	}
	waitCtx, cancel := context.WithTimeout(ctx, s.config.Policy.RoundTimeout)
	defer cancel()
	set, byteCount := make(changeset.Set, len(compact.Parts)), len(data)
	for index, part := range compact.Parts {
		if part.Change != nil {
			set[index] = *part.Change
			continue
		}
		if part.Hash == nil {
			return nil, fmt.Errorf("%w: part=%d has neither a hash nor a change", epoch.ErrInvalidMessage, index)
		}
		cached := s.cache.findChange(*part.Hash)
		for ; cached == nil; cached = s.cache.findChange(*part.Hash) { // The copy of a distant or slow voter is still in transit.
			if wakeup.Sleep(waitCtx, copyPollInterval) != nil {
				return nil, errChangeNotCached
			}
		}
		set[index], byteCount = cached.change, byteCount+cached.byteCount
	}
	// The event loop encodes the set, so that waiting requests hold no more memory than the transport has charged.
	return nil, s.post(ctx, func() {
		if s.followLedger(); !s.isVoter(from) {
			return
		}
		if s.expansionLimiters[from] == nil {
			s.expansionLimiters[from] = rate.NewLimiter(expansionBytesPerSecond, expansionBytesPerSecond)
		}
		if s.expansionLimiters[from].AllowN(time.Now(), byteCount) {
			compact.Message.ChangeSet = signing.Encode(set)
			s.receiveMessage(from, &compact.Message)
		}
	})
}
