package voter

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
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
	// voteMoves is by operator index.
	voteMoves map[int]*rate.Limiter
	members   *membership.Membership
}

func newRefusalPolicy(takeoverDelay time.Duration) *refusalPolicy {
	return &refusalPolicy{takeoverDelay: takeoverDelay, voteMoves: map[int]*rate.Limiter{}}
}

// recordMembership is called with the membership of each epoch that the voter reaches.
func (p *refusalPolicy) recordMembership(members *membership.Membership) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.members
	if p.members = members; previous == members {
		return
	}
	for index, operator := range members.Operators {
		if previous == nil || index >= len(previous.Operators) {
			continue
		}
		if former := previous.Operators[index]; former.HasVoter() && operator.HasVoter() && former.Voter != operator.Voter {
			p.getVoteMoves(index).Allow()
		}
	}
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
	if change.Membership != nil && change.Membership.Change.Kind == membership.ClaimVote {
		// An operator's allowance of server keys bounds how often it can be without a voter.
		name, claimants := change.Membership.Change.Operator, change.Membership.Change.Keys
		index, found := members.FindOperator(name)
		isMove := found && members.Operators[index].HasVoter() && !slices.Contains(claimants, members.Operators[index].Voter)
		if isMove && p.getVoteMoves(index).Tokens() < 1 {
			return newRefusal("operator %q has moved its vote too often: the limit is %d moves, and then one in %v", name, voteMoveBurstCount, voteMoveDelayCount*p.takeoverDelay)
		}
	}
	return nil
}

func newRefusal(format string, arguments ...any) error {
	return &changeset.Rejection{Code: changeset.CodeInvalid, Message: fmt.Sprintf(format, arguments...)}
}

// applyRefusals returns the error of result, a verdict on change, or else that of the refusal policy.
func (s *Service) applyRefusals(result verdict, change changeset.Change) error {
	if result.err != nil {
		return result.err
	}
	return s.refusals.checkChange(s.config.Ledger.Current().Members, change)
}
