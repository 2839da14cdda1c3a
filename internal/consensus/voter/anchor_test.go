package voter

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// decisionDropper loses every certificate that its server sends while isDropping is set.
type decisionDropper struct {
	transport.Network
	isDropping *atomic.Bool
}

func (n decisionDropper) Send(peer signing.PublicKey, method string, data []byte) {
	if message, err := epoch.ParseMessage(data); err != nil || message.Kind != epoch.KindDecision || !n.isDropping.Load() {
		n.Network.Send(peer, method, data)
	}
}

func TestProposerThatLostItsLedgerDeliversItsAnchoredCertificate(t *testing.T) {
	var isDropping atomic.Bool
	runCluster(t, 2, 2, func(_ int, config *Config) { config.Network = decisionDropper{config.Network, &isDropping} }, func(c *cluster) {
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		proposer := c.findProposer(0)
		isDropping.Store(true)
		c.mesh.SetFilter(func(_, _ signing.PublicKey, method string) bool { return !strings.HasPrefix(method, "catchup.") })
		c.saveFile(proposer, noTimeout)
		anchored := c.servers[proposer].ledger.Current().Certificate
		c.servers[proposer].stop()
		c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
		if slices.ContainsFunc(c.servers, func(s *server) bool { return s != c.servers[proposer] && s.ledger.Current().Header == anchored.Header }) {
			t.Fatal("the other voter has the certificate")
		}
		c.servers[proposer] = c.newServer()
		c.configure = func(_ int, config *Config) {
			config.RequiredEpoch, config.AnchorCertificate, config.AnchorPeers = anchored.Header.Epoch, anchored, []signing.PublicKey{c.getKey(1 - proposer)}
		}
		c.start(proposer)
		isDropping.Store(false)
		c.saveFile(1-proposer, 5*time.Minute)
	})
}
