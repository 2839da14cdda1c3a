package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// attestedURLDelay is how long a poll with an unsigned answer waits for every seed before it consults attestations.
const attestedURLDelay = 250 * time.Millisecond

// attestedURLs maps each URL that an active server has signed in an attestation to that server's operator.
// It identifies servers of earlier releases, which sign no answers. It is immutable.
type attestedURLs struct {
	operators map[string]int
	fetchedAt time.Time
}

// attestedURLCache holds the attestedURLs of the last epoch interval.
type attestedURLCache struct {
	latest atomic.Pointer[attestedURLs]
	fetch  singleFlight
}

// pollConfirmations records who has confirmed an answer to one poll. It is safe for concurrent use.
type pollConfirmations struct {
	mutex   sync.Mutex
	answers []pollAnswer
}

func (p *pollConfirmations) addAnswer(answer pollAnswer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.answers = append(p.answers, answer)
}

// countOperators counts the operators that have signed an answer, or attested the URL of an unsigned one.
func (p *pollConfirmations) countOperators(attested *attestedURLs) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	operators := map[int]bool{}
	for _, answer := range p.answers {
		if answer.operator >= 0 {
			operators[answer.operator] = true
		} else if operator, ok := attested.operators[answer.url]; ok && answer.signer == (ServerID{}) {
			operators[operator] = true
		}
	}
	return len(operators)
}

// waitForAttestedOperators returns true once confirmations has polledOperatorCount operators, and false when ctx ends.
func (c *Client) waitForAttestedOperators(ctx context.Context, confirmations *pollConfirmations) bool {
	for delay := attestedURLDelay; wakeup.Sleep(ctx, delay) == nil; delay = seedPollInterval {
		attested := c.attestedURLs.latest.Load()
		if attested != nil && time.Since(attested.fetchedAt) < c.genesis.Policy.EpochInterval {
			if confirmations.countOperators(attested) >= polledOperatorCount {
				return true
			}
		} else if _, finish := c.attestedURLs.fetch.join(); finish != nil {
			if operators := c.fetchAttestedOperators(ctx); ctx.Err() == nil {
				c.attestedURLs.latest.Store(&attestedURLs{operators, time.Now()})
			}
			finish()
		}
	}
	return false
}

// fetchAttestedOperators returns attestedURLs.operators from one server, or nil after a failure. That server can
// omit attestations, which only leaves a poll waiting for every seed.
func (c *Client) fetchAttestedOperators(ctx context.Context) map[string]int {
	members, err := c.fetchCheckpointMembership(ctx)
	if err != nil {
		return nil
	}
	answer, err := askServers(ctx, c, c.fetchAttestations)
	if err != nil {
		return nil
	}
	operators := map[string]int{}
	for _, item := range attestation.VerifyBatch(c.archiveID, limitAttestations(answer.Attestations, members)) {
		index, isMember := members.FindServer(item.Signer())
		url, err := trustfile.ParseServerURL(item.Statement().PublicURL)
		if err == nil && isMember && members.Servers[index].State == membership.ServerActive {
			operators[url] = members.Servers[index].OperatorIndex
		}
	}
	return operators
}

// limitAttestations returns as many of attestations as an honest server of members can report.
func limitAttestations(attestations []attestation.Signed, members *membership.Membership) []attestation.Signed {
	return attestations[:min(len(attestations), (1+attestation.MaxPredecessorCount)*len(members.Servers))]
}
