package ledger

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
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

// Evaluator judges changes and proposals against one epoch. Its work ends with its context, whose error it then returns.
type Evaluator struct {
	ledger *Ledger
	state  *State
	rules  changeset.State
}

// NewEvaluator returns the evaluator of the current epoch.
func (l *Ledger) NewEvaluator(ctx context.Context) Evaluator {
	state := l.Current()
	rules, pages := l.newRules(state), cancelablePages{ctx, l.pages}
	rules.Tree.Source, rules.Table.Source = pages, pages
	return Evaluator{l, state, rules}
}

// cancelablePages fails once ctx has ended. All work that a change's size does not bound reads pages.
type cancelablePages struct {
	ctx    context.Context
	source manifest.PageSource
}

func (p cancelablePages) Page(hash signing.Hash) (*manifest.Page, error) {
	if err := p.ctx.Err(); err != nil {
		return nil, err
	}
	return p.source.Page(hash)
}

func (p cancelablePages) Pages(hashes []signing.Hash) ([]*manifest.Page, error) {
	if err := p.ctx.Err(); err != nil {
		return nil, err
	}
	return manifest.LoadPages(p.source, hashes)
}

// Epoch returns the epoch that e judges against.
func (e Evaluator) Epoch() uint64 { return e.state.Header.Epoch }

// CheckChange returns nil if change could be the only member of the next epoch. A fault of the
// change is a [*changeset.Rejection]; any other error is local.
func (e Evaluator) CheckChange(change changeset.Change) error {
	return e.ledger.checkMissingPage(e.state, e.rules.Check(change))
}

// CheckIfInexpensive is [Evaluator.CheckChange] with the limit of [changeset.State.CheckIfInexpensive].
func (e Evaluator) CheckIfInexpensive(change changeset.Change) error {
	return e.ledger.checkMissingPage(e.state, e.rules.CheckIfInexpensive(change))
}

// CheckChange is [Evaluator.CheckChange] without a context.
func (l *Ledger) CheckChange(change changeset.Change) error {
	return l.NewEvaluator(context.Background()).CheckChange(change)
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

// BuildProposal is [Evaluator.BuildProposal] without a context.
func (l *Ledger) BuildProposal(pending []changeset.Change, now time.Time) (Proposal, error) {
	return l.NewEvaluator(context.Background()).BuildProposal(pending, now)
}

// CheckProposal is [Evaluator.CheckProposal] without a context.
func (l *Ledger) CheckProposal(header certificate.Header, set changeset.Set) error {
	return l.NewEvaluator(context.Background()).CheckProposal(header, set)
}

// BuildProposal selects the next epoch's set from pending, which is ordered oldest first.
func (e Evaluator) BuildProposal(pending []changeset.Change, now time.Time) (Proposal, error) {
	l, state := e.ledger, e.state
	result, rejections, err := e.rules.Build(pending, now.UnixMilli())
	if err != nil {
		return Proposal{}, fmt.Errorf("build a proposal for epoch=%d: %w", state.Header.Epoch+1, l.checkMissingPage(state, err))
	}
	l.proposals.add(result)
	return Proposal{result.Header, result.Set, rejections}, nil
}

// CheckProposal returns nil if every change of set is valid and header is exactly the result of
// applying set to the current epoch. It does not judge the header's time.
func (e Evaluator) CheckProposal(header certificate.Header, set changeset.Set) error {
	l, state := e.ledger, e.state
	if header.Epoch != state.Header.Epoch+1 {
		return fmt.Errorf("check the proposal for epoch=%d at epoch=%d: %w", header.Epoch, state.Header.Epoch, ErrWrongEpoch)
	}
	if l.proposals.find(header) != nil && set.Hash() == header.ChangeSetHash {
		return nil
	}
	result, err := e.rules.Verify(header, set)
	if err != nil {
		return fmt.Errorf("check the proposal for epoch=%d: %w", header.Epoch, l.checkMissingPage(state, err))
	}
	l.proposals.add(result)
	return nil
}
