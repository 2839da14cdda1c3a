package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// polledOperatorCount is the number of operators that must agree on what no proof can show: that no
// file, or no readable one, has a given hash.
const polledOperatorCount = 3

// pollAnswer is one answer to a poll.
type pollAnswer struct {
	*view
	// operator is the certified operator that has signed a fresh answer, or -1.
	operator int
}

// pollOperators looks up the digest of target until an answer shows a readable file, polledOperatorCount operators have
// signed one that does not, or no further server answers in time. Such an answer is fresh only if an operator has signed one.
func (c *Client) pollOperators(ctx context.Context, target target) (*view, error) {
	query := newLookupQuery(target, 0)
	query.Newest = true
	pending := c.freshness.prepareQuery(query)
	pending.nonce = new(protocol.Nonce)
	_, _ = rand.Read(pending.nonce[:]) // crypto/rand.Read never fails.
	call := func(ctx context.Context, source *server) (pollAnswer, error) {
		answer, err := c.sendQuery(ctx, source, pending)
		next := pollAnswer{view: answer, operator: -1}
		if err == nil && answer.isFresh && !isReadable(target, answer) {
			next.operator, err = c.findSignerOperator(ctx, source, answer)
		}
		return next, err
	}
	var answers []*view
	var isSigned atomic.Bool
	operators := map[int]bool{}
	err := collectAnswers(ctx, c.servers, askPlan{answerCount: polledOperatorCount, isSettled: isSigned.Load}, call, func(next pollAnswer) int {
		answers = append(answers, next.view)
		if next.operator >= 0 {
			operators[next.operator] = true
			isSigned.Store(true)
		}
		if isReadable(target, next.view) {
			return 0
		}
		return polledOperatorCount - len(operators)
	})
	if err != nil {
		return nil, err
	}
	best, err := c.selectBestAnswer(ctx, answers)
	if err == nil && !isReadable(target, best) {
		best.isFresh = isSigned.Load()
	}
	return best, err
}

// verifyStatement returns the signer of the statement in result, which must cover that answer to encodedQuery.
func (c *Client) verifyStatement(result *view, nonce protocol.Nonce, encodedQuery []byte) (ServerID, error) {
	signed := result.answer.Statement
	expected := protocol.NewStatement(nonce, encodedQuery, result.header.Epoch, result.answer.Location)
	if !bytes.Equal(signed.Payload, signing.Encode(expected)) {
		return ServerID{}, errors.New("the statement is of another query or answer")
	}
	_, err := signed.Verify(c.archiveID)
	return signed.Signer, err
}

// findSignerOperator returns the operator of the active server that has signed answer, or -1. If the cached
// membership lacks that server and is outdated, it fetches the newest one from target.
func (c *Client) findSignerOperator(ctx context.Context, target *server, answer *view) (int, error) {
	if answer.signer == (ServerID{}) {
		return -1, nil
	}
	members := c.members.Load()
	index, ok := members.FindServer(answer.signer)
	if !ok && members.Root() != answer.header.MembershipRoot {
		fetched, err := c.sendQuery(ctx, target, c.prepareQuery(protocol.Query{Newest: true, WithMembership: true}, c.checkpoint(), nil))
		if err != nil {
			return -1, ctx.Err() // The answer then counts for no operator.
		}
		c.members.CompareAndSwap(members, fetched.answer.Membership)
		members = fetched.answer.Membership
		index, ok = members.FindServer(answer.signer)
	}
	if !ok || members.Servers[index].State != membership.ServerActive {
		return -1, nil
	}
	return members.Servers[index].OperatorIndex, nil
}

// selectBestAnswer returns an answer of the newest epoch in answers. Nothing proves that a digest has no
// location, or no readable one, so a better location in an older answer is looked up again.
func (c *Client) selectBestAnswer(ctx context.Context, answers []*view) (*view, error) {
	slices.SortStableFunc(answers, func(a, b *view) int {
		return cmp.Or(cmp.Compare(b.header.Epoch, a.header.Epoch), cmp.Compare(b.rankLocation(), a.rankLocation()))
	})
	best, checkedKeys := answers[0], map[manifest.Key]bool{}
	for _, older := range answers[1:] {
		entry := older.firstEntry()
		if older.rankLocation() <= best.rankLocation() || checkedKeys[entry.Key()] {
			continue
		}
		checkedKeys[entry.Key()] = true
		current, err := c.askPending(ctx, c.freshness.prepareQuery(protocol.Query{Paths: []string{entry.Path}, AsOf: entry.AddedEpoch, Newest: true, WithMirrors: true}))
		if err != nil {
			return nil, err
		}
		current.answer.Location = older.answer.Location
		if current.rankLocation() > best.rankLocation() {
			best = current
		}
	}
	return best, nil
}

// rankLocation is 2 for a digest at a readable version, 1 for one at a retired version, and otherwise 0.
func (v *view) rankLocation() int {
	switch {
	case v.answer.Location == nil:
		return 0
	case v.hasReadableEntry():
		return 2
	}
	return 1
}
