package read

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// polledOperatorCount is the number of operators that must agree on what no proof can show: that no
// file, or no readable one, has a given hash.
const polledOperatorCount = 3

// pollAnswer is one answer to a poll.
type pollAnswer struct {
	*session.View
	// operator is the certified operator that has signed a fresh answer, or -1.
	operator int
}

// pollOperators looks up the digest of target until an answer shows a readable file, polledOperatorCount operators have
// signed one that does not, or no further server answers in time. Such an answer is fresh only if more operators have
// signed one than may be faulty among the voters, or polledOperatorCount. A fresh epoch shows that so many are online.
func pollOperators(ctx context.Context, c *session.Client, target target) (*session.View, error) {
	hadHolderMap := c.Holders.Load() != nil
	best, err := pollKnownServers(ctx, c, target)
	if err == nil && !isReadable(target, best) && !best.IsFresh && !hadHolderMap {
		c.RefreshHolderMap(ctx) // The archive file may name too few servers.
		return pollKnownServers(ctx, c, target)
	}
	return best, err
}

func pollKnownServers(ctx context.Context, c *session.Client, target target) (*session.View, error) {
	requiredCount := min(polledOperatorCount, (len(c.Checkpoint().Voters)-1)/3+1)
	query := newLookupQuery(target, 0)
	query.Newest = true
	pending := c.Freshness.PrepareQuery(query)
	pending.Nonce = new(protocol.Nonce)
	_, _ = rand.Read(pending.Nonce[:]) // crypto/rand.Read never fails.
	call := func(ctx context.Context, source *session.Server) (pollAnswer, error) {
		answer, err := c.SendQuery(ctx, source, pending)
		next := pollAnswer{View: answer, operator: -1}
		if err == nil && answer.IsFresh && !isReadable(target, answer) {
			next.operator, err = findSignerOperator(ctx, c, source, answer)
		}
		return next, err
	}
	var answers []*session.View
	var isSigned atomic.Bool
	operators := map[int]bool{}
	err := session.CollectAnswers(ctx, c.Servers, session.AskPlan{AnswerCount: polledOperatorCount, HasSignedAnswer: isSigned.Load}, call, func(next pollAnswer) int {
		answers = append(answers, next.View)
		if next.operator >= 0 {
			operators[next.operator] = true
			isSigned.Store(len(operators) >= requiredCount)
		}
		if isReadable(target, next.View) {
			return 0
		}
		return polledOperatorCount - len(operators)
	})
	if err != nil {
		return nil, err
	}
	best, err := selectBestAnswer(ctx, c, answers)
	if err == nil && !isReadable(target, best) {
		best.IsFresh = isSigned.Load()
	}
	return best, err
}

// findSignerOperator returns the operator of the active server that has signed answer, or -1. If the cached
// membership lacks that server and is outdated, it fetches the newest one from target.
func findSignerOperator(ctx context.Context, c *session.Client, target *session.Server, answer *session.View) (int, error) {
	if answer.Signer == (identity.PublicKey{}) {
		return -1, nil
	}
	members := c.Members.Load()
	index, ok := members.FindServer(answer.Signer)
	if !ok && members.Root() != answer.Header.MembershipRoot {
		fetched, err := c.SendQuery(ctx, target, c.PrepareQuery(protocol.Query{Newest: true, WithMembership: true}, c.Checkpoint(), nil))
		if err != nil {
			return -1, ctx.Err() // The answer then counts for no operator.
		}
		c.Members.CompareAndSwap(members, fetched.Answer.Membership)
		members = fetched.Answer.Membership
		index, ok = members.FindServer(answer.Signer)
	}
	if !ok || members.Servers[index].State != membership.ServerActive {
		return -1, nil
	}
	return members.Servers[index].OperatorIndex, nil
}

// selectBestAnswer returns an answer of the newest epoch in answers. Nothing proves that a digest has no
// location, or no readable one, so a better location in an older answer is looked up again.
func selectBestAnswer(ctx context.Context, c *session.Client, answers []*session.View) (*session.View, error) {
	slices.SortStableFunc(answers, func(a, b *session.View) int {
		return cmp.Or(cmp.Compare(b.Header.Epoch, a.Header.Epoch), cmp.Compare(rankLocation(b), rankLocation(a)))
	})
	best, checkedKeys := answers[0], map[manifest.Key]bool{}
	for _, older := range answers[1:] {
		entry := older.FirstEntry()
		if rankLocation(older) <= rankLocation(best) || checkedKeys[entry.Key()] {
			continue
		}
		checkedKeys[entry.Key()] = true
		current, err := c.AskPending(ctx, c.Freshness.PrepareQuery(protocol.Query{Paths: []string{entry.Path}, AsOf: entry.AddedEpoch, Newest: true, WithMirrors: true}))
		if err != nil {
			return nil, err
		}
		current.Answer.Location = older.Answer.Location
		if rankLocation(current) > rankLocation(best) {
			best = current
		}
	}
	return best, nil
}

// rankLocation is 2 for a digest at a readable version, 1 for one at a retired version, and otherwise 0.
func rankLocation(v *session.View) int {
	switch {
	case v.Answer.Location == nil:
		return 0
	case v.HasReadableEntry():
		return 2
	}
	return 1
}
