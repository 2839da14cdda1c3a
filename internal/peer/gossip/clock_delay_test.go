package gossip

import (
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// delayedNode delays the requests and the responses of its own calls.
type delayedNode struct {
	*addressedNode
	requestDelay, responseDelay time.Duration
}

func (n delayedNode) Call(ctx context.Context, peer signing.PublicKey, method string, request []byte) ([]byte, error) {
	time.Sleep(n.requestDelay)
	defer time.Sleep(n.responseDelay)
	return n.addressedNode.Call(ctx, peer, method, request)
}

func TestOneWayDelayIsNoClockOffset(t *testing.T) {
	for name, test := range map[string]struct{ requestDelay, responseDelay, skew, maxError time.Duration }{
		"slow requests":                    {requestDelay: 1500 * time.Millisecond},
		"slow responses":                   {responseDelay: 1500 * time.Millisecond},
		"slow requests and a wrong clock":  {requestDelay: 1500 * time.Millisecond, skew: time.Hour, maxError: time.Second},
		"slow responses and a wrong clock": {responseDelay: 1500 * time.Millisecond, skew: -time.Hour, maxError: time.Second},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := startSkewedMesh(t, 4, 4, []int{0, 0, 0, offline})
			node := m.start(3, func(c *Config) {
				c.Clock = func() time.Time { return time.Now().Add(test.skew).Round(0) }
				c.Network = delayedNode{c.Network.(*addressedNode), test.requestDelay, test.responseDelay}
			})
			m.attest(3, false)
			time.Sleep(time.Minute)
			if mesh, voter := time.Until(node.Now()), time.Until(node.GetVoterTime()); max(mesh.Abs(), voter.Abs()) > test.maxError {
				t.Errorf("meshOffset=%v voterOffset=%v, expected at most %v", mesh, voter, test.maxError)
			}
		})
	}
}
