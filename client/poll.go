package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// polledOperatorCount is the number of operators that must agree on what no proof can show:
// that no newer epoch exists, or that no file has a given hash.
const polledOperatorCount = 3

// pollAnswer is one answer to a poll.
type pollAnswer struct {
	*view
	// operator is the certified operator of the answer's signer, or -1.
	operator int
	url      string
}

// pollOperators sends query to servers that first check with the voters. It ends when polledOperatorCount
// authenticated operators have confirmed their answers, when isFinal accepts a recent answer that is not
// older than another, or when no further server answers in time. It returns the best answer, which is
// confirmed if an authenticated operator, or a server that signs nothing, has confirmed its own.
func (c *Client) pollOperators(ctx context.Context, query protocol.Query, isFinal func(*view) bool) (best *view, err error) {
	var isComplete bool
	c.askWithDiscovery(ctx, func() bool {
		best, isComplete, err = c.runPoll(ctx, query, isFinal)
		if isComplete && c.isConfirmationRefuted(ctx, best) {
			best, isComplete, err = c.runPoll(ctx, query, isFinal)
		}
		return isComplete || (err == nil && best.isConfirmed) || RetryAfter(err) > 0
	})
	switch {
	case err != nil, isComplete && ctx.Err() != nil:
	case best.isConfirmed:
		c.epochs.markConfirmed()
	case !isComplete && requireConfirmation(query).AsOf > best.header.Epoch:
		c.markUnconfirmed()
	}
	return best, err
}

// runPoll is pollOperators for the servers that c knows. isComplete means that isFinal has accepted best.
func (c *Client) runPoll(ctx context.Context, query protocol.Query, isFinal func(*view) bool) (best *view, isComplete bool, err error) {
	pending := c.prepareQuery(requireConfirmation(query), c.checkpoint(), nil)
	pending.nonce = new(protocol.Nonce)
	_, _ = rand.Read(pending.nonce[:]) // crypto/rand.Read never fails.
	isSufficient := func(answer *view) bool { return isFinal(answer) && !c.isStale(answer.header) }
	call := func(ctx context.Context, target *server) (pollAnswer, error) {
		answer, err := c.sendQuery(ctx, target, pending)
		next := pollAnswer{view: answer, operator: -1, url: target.url}
		if err == nil && answer.isConfirmed && !isSufficient(answer) {
			next.operator, err = c.findSignerOperator(ctx, target, answer)
		}
		return next, err
	}
	var answers []*view
	var final *view
	var isConfirmed atomic.Bool
	var hasUnsignedConfirmation bool
	var newestEpoch uint64
	operators, answerCount := map[int]bool{}, polledOperatorCount
	plan := askPlan{answerCount: answerCount, isSettled: isConfirmed.Load}
	pollContext, endPoll := context.WithCancel(ctx)
	var confirmations pollConfirmations
	var watcher sync.WaitGroup
	var isAttested bool
	err = collectAnswers(pollContext, c.servers, plan, call, func(next pollAnswer) int {
		answers, newestEpoch = append(answers, next.view), max(newestEpoch, next.header.Epoch)
		if next.header.Epoch == newestEpoch && isSufficient(next.view) {
			final = next.view
			return 0
		}
		if next.isConfirmed {
			confirmations.addAnswer(next)
		}
		if next.isConfirmed && next.signer == (ServerID{}) && !hasUnsignedConfirmation {
			// It is from an earlier release, or an alias. It counts, but only attested URLs or all seeds end the poll early.
			hasUnsignedConfirmation = true
			watcher.Go(func() {
				isAttested = c.waitForAttestedOperators(pollContext, &confirmations)
				endPoll()
			})
		}
		switch {
		case next.operator >= 0:
			operators[next.operator] = true
			isConfirmed.Store(true)
		case next.isConfirmed && c.servers.isSeed(next.url):
			// One operator may have many URLs, so only the answers of all seeds can replace signatures.
			answerCount = max(len(c.servers.seeds), polledOperatorCount)
			isConfirmed.Store(true)
		}
		if len(operators) >= polledOperatorCount {
			return 0
		}
		return answerCount - len(operators)
	})
	endPoll()
	watcher.Wait()
	if err != nil && !isAttested {
		return nil, false, err
	}
	best = final
	if final == nil {
		best, err = c.selectBestAnswer(ctx, answers)
		if err != nil {
			return nil, false, err
		}
	}
	best.isConfirmed = isConfirmed.Load() || hasUnsignedConfirmation || (final != nil && final.isConfirmed)
	return best, final != nil, nil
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
			return -1, ctx.Err() // The answer then counts as an unsigned one.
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
		current, err := c.askQuery(ctx, protocol.Query{Paths: []string{entry.Path}, AsOf: entry.AddedEpoch, Newest: true, WithMirrors: true})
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
