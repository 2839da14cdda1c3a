package voter

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// An operator may move its vote from one server to another voteMoveBurstCount times at once, and
// regains one move in voteMoveDelayCount takeover delays. Each adds a transition that is kept for ever.
const (
	voteMoveBurstCount = 16
	voteMoveDelayCount = 12
)

// refusalPolicy names the valid changes that this voter neither proposes nor prepares in a new header.
// It depends on local time and on the epochs that this process has seen, so it never judges a
// locked or a certified header. It is safe for concurrent use.
type refusalPolicy struct {
	takeoverDelay time.Duration

	mutex sync.Mutex
	// voteEndedAt holds the voters, with the zero time, and the keys that voted within takeoverDelay.
	voteEndedAt map[signing.PublicKey]time.Time
	// voteMoves is by operator index.
	voteMoves map[int]*rate.Limiter
	members   *membership.Membership
}

func newRefusalPolicy(takeoverDelay time.Duration) *refusalPolicy {
	return &refusalPolicy{takeoverDelay: takeoverDelay, voteEndedAt: map[signing.PublicKey]time.Time{}, voteMoves: map[int]*rate.Limiter{}}
}

// recordMembership is called with the membership of each epoch that the voter reaches.
func (p *refusalPolicy) recordMembership(members *membership.Membership) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.members
	if p.members = members; previous == members {
		return
	}
	maps.DeleteFunc(p.voteEndedAt, func(key signing.PublicKey, _ time.Time) bool { return !p.hasVotedRecently(key) })
	for index, operator := range members.Operators {
		if operator.HasVoter() {
			p.voteEndedAt[operator.Voter] = time.Time{}
		}
		if previous == nil || index >= len(previous.Operators) {
			continue
		}
		former := previous.Operators[index]
		if !former.HasVoter() || former.Voter == operator.Voter {
			continue
		}
		p.voteEndedAt[former.Voter] = time.Now()
		if operator.HasVoter() {
			p.getVoteMoves(index).Allow()
		}
	}
}

func (p *refusalPolicy) hasVotedRecently(key signing.PublicKey) bool {
	endedAt, hasVoted := p.voteEndedAt[key]
	return hasVoted && (endedAt.IsZero() || time.Since(endedAt) < p.takeoverDelay)
}

func (p *refusalPolicy) getVoteMoves(operatorIndex int) *rate.Limiter {
	if p.voteMoves[operatorIndex] == nil {
		p.voteMoves[operatorIndex] = rate.NewLimiter(rate.Every(voteMoveDelayCount*p.takeoverDelay), voteMoveBurstCount)
	}
	return p.voteMoves[operatorIndex]
}

// checkChange returns a *[changeset.Rejection] or nil for a change that is valid against members.
func (p *refusalPolicy) checkChange(members *membership.Membership, change changeset.Change) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case change.Evidence != nil:
		// Anyone may hold a former key, and can sign evidence against it at any time. A voter that
		// loses its key's active state right after a double vote must still bar its operator.
		if server := change.Evidence.Server(); members.FindAccount(server) == membership.UnknownOperator && !p.hasVotedRecently(server) {
			return newRefusal("server %s is removed or excluded, and has not voted within %v", server, p.takeoverDelay)
		}
	case change.Membership != nil && change.Membership.Change.Kind == membership.ClaimVote:
		// An operator's allowance of server keys bounds how often it can be without a voter.
		name := change.Membership.Change.Operator
		if index, found := members.FindOperator(name); found && members.Operators[index].HasVoter() && p.getVoteMoves(index).Tokens() < 1 {
			return newRefusal("operator %q has moved its vote too often: the limit is %d moves, and then one in %v", name, voteMoveBurstCount, voteMoveDelayCount*p.takeoverDelay)
		}
	}
	return nil
}

func newRefusal(format string, arguments ...any) error {
	return &changeset.Rejection{Code: changeset.CodeInvalid, Message: fmt.Sprintf(format, arguments...)}
}

// checkChange is Ledger.CheckChange, and also applies the refusal policy.
func (s *Service) checkChange(change changeset.Change) error {
	if err := s.config.Ledger.CheckChange(change); err != nil {
		return err
	}
	return s.refusals.checkChange(s.config.Ledger.Current().Members, change)
}
