package ledger

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxCachedProposalCount bounds the results that are kept for the next epoch.
const maxCachedProposalCount = 2

// proposalCache holds the most recently verified results for the next epoch, so that a commit
// does not compute its result again.
type proposalCache struct {
	mutex   sync.Mutex
	results []*changeset.Result
}

func (c *proposalCache) add(result *changeset.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.results = append(c.results, result)
	if len(c.results) > maxCachedProposalCount {
		c.results = slices.Delete(c.results, 0, 1)
	}
}

func (c *proposalCache) find(header certificate.Header) *changeset.Result {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.results, func(result *changeset.Result) bool { return result.Header == header }); index >= 0 {
		return c.results[index]
	}
	return nil
}

func (c *proposalCache) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.results = nil
}

// CheckChange returns nil if change could be the only member of the next epoch. A fault of the
// change is a [*changeset.Rejection]; any other error is local.
func (l *Ledger) CheckChange(change changeset.Change) error {
	state := l.Current()
	return l.checkMissingPage(state, l.newRules(state).Check(change))
}

// ScreenChange is [Ledger.CheckChange] with the cheaper test of [changeset.State.Screen].
func (l *Ledger) ScreenChange(change changeset.Change) (lastValidEpoch uint64, err error) {
	state := l.Current()
	lastValidEpoch, err = l.newRules(state).Screen(change)
	return lastValidEpoch, l.checkMissingPage(state, err)
}

// Proposal is a candidate for the next epoch.
type Proposal struct {
	Header certificate.Header
	Set    changeset.Set
	// Rejections has the reason for each pending change that is not in Set, by its hash.
	// A change with [changeset.CodeDeferred] stays pending.
	Rejections map[signing.Hash]*changeset.Rejection
}

// BuildProposal selects the next epoch's set from pending, which is ordered oldest first.
func (l *Ledger) BuildProposal(pending []changeset.Change, now time.Time) (Proposal, error) {
	state := l.Current()
	result, rejections, err := l.newRules(state).Build(pending, now.UnixMilli())
	if err != nil {
		return Proposal{}, fmt.Errorf("build a proposal for epoch=%d: %w", state.Header.Epoch+1, l.checkMissingPage(state, err))
	}
	l.proposals.add(result)
	return Proposal{result.Header, result.Set, rejections}, nil
}

// CheckProposal returns nil if every change of set is valid and header is exactly the result of
// applying set to the current epoch. It does not judge the header's time.
func (l *Ledger) CheckProposal(header certificate.Header, set changeset.Set) error {
	state := l.Current()
	if header.Epoch != state.Header.Epoch+1 {
		return fmt.Errorf("check the proposal for epoch=%d at epoch=%d: %w", header.Epoch, state.Header.Epoch, ErrWrongEpoch)
	}
	if l.proposals.find(header) != nil && set.Hash() == header.ChangeSetHash {
		return nil
	}
	result, err := l.newRules(state).Verify(header, set)
	if err != nil {
		return fmt.Errorf("check the proposal for epoch=%d: %w", header.Epoch, l.checkMissingPage(state, err))
	}
	l.proposals.add(result)
	return nil
}
