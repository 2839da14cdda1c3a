package byzantine

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	floodWorkerCount  = 4
	floodInterval     = 5 * time.Millisecond
	floodMessageBytes = 32 << 10
)

// withholdGossip answers exchanges as if it had nothing new, and relays nothing.
func withholdGossip(c *cheat) {
	c.handlerWrappers[gossip.MethodExchange] = func(transport.Handler) transport.Handler {
		return func(context.Context, signing.PublicKey, []byte) ([]byte, error) {
			return signing.Encode(gossip.ExchangeResponse{UnixMilli: time.Now().UnixMilli()}), nil
		}
	}
	c.handlerWrappers[gossip.MethodFetch] = func(transport.Handler) transport.Handler {
		return func(ctx context.Context, _ signing.PublicKey, _ []byte) ([]byte, error) {
			return nil, errors.Join(errors.New("the cheat withholds reports"), testnet.Sleep(ctx, time.Minute))
		}
	}
	c.editMessage = func(_ signing.PublicKey, method string, message []byte) [][]byte {
		if method == gossip.MethodPush || method == gossip.MethodEpoch {
			return nil
		}
		return [][]byte{message} // An announcement stays, so that peers waste a fetch on it.
	}
	c.onAttestation = func(own attestation.Verified) {
		for _, peer := range c.drawPeers(victimCount / 4) {
			c.pushAttestation(peer.Signer(), own)
		}
	}
}

// floodPeers sends several thousand messages a second, each chosen to cost its receiver more than its sender.
func floodPeers(c *cheat) {
	malformed := bytes.Repeat([]byte{0x81}, floodMessageBytes)
	for range floodWorkerCount {
		c.repeatTask(floodInterval, func(ctx context.Context) {
			for _, victim := range c.drawPeers(1) {
				c.floodPeer(ctx, victim, malformed)
			}
		})
	}
}

func (c *cheat) floodPeer(ctx context.Context, victim attestation.Verified, malformed []byte) {
	network, key, statement := c.services.Load().Network, victim.Signer(), victim.Statement()
	forged := c.signEdited(victim, func(statement *attestation.Statement) { statement.Sequence += 1 + rand.Uint64N(1000) })
	update := c.buildUpdate(key, forged)
	network.Send(key, gossip.MethodPush, signing.Encode(gossip.Push{Updates: slices.Repeat([]gossip.Update{update}, 16), Urgent: true}))
	network.Send(key, gossip.MethodEpoch, signing.Encode(gossip.EpochAnnouncement{Epoch: statement.Epoch + 1 + rand.Uint64N(1000)}))
	for _, method := range []string{gossip.MethodPush, gossip.MethodAnnounce, voter.MethodMessage, voter.MethodSubmit} {
		network.Send(key, method, malformed)
	}
	question := challenge.New(key, statement.Incarnation, statement.Sequence, make([]challenge.Sample, challenge.MaxSampleCount))
	ctx, cancel := context.WithTimeout(ctx, c.policy.AuditTimeout)
	defer cancel()
	// A refusal is the expected answer to both.
	_, _ = network.Call(ctx, key, auditor.MethodChallenge, signing.Encode(question))
	_, _ = network.Call(ctx, key, gossip.MethodExchange, signing.Encode(gossip.ExchangeRequest{Salt: rand.Uint64()}))
}
