package voter

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

func TestRestartAsksBeforeTheServerIsReadyAndFinishesAfter(t *testing.T) {
	const voterCount, delay = 4, 100 * time.Millisecond
	var ready chan struct{}
	configure := func(_ int, config *Config) {
		if ready == nil {
			ready = make(chan struct{})
		}
		caughtUp := make(chan struct{})
		close(caughtUp)
		config.CaughtUp, config.Ready = caughtUp, ready
	}
	runCluster(t, voterCount, voterCount, configure, func(c *cluster) {
		c.mesh.SetDelay(delay)
		time.Sleep(10 * time.Second)
		if status, number := c.servers[0].Status(), c.servers[0].ledger.Current().Header.Epoch; !status.IsStarting || number != 0 {
			c.t.Fatalf("status=%+v epoch=%d before Ready, expected a starting server and no epoch", status, number)
		}
		close(ready)
		time.Sleep(delay / 2)
		if phase := c.servers[0].Status().Phase; phase != epoch.PhaseVoting {
			c.t.Errorf("phase=%q, expected Restart to finish without another message", phase)
		}
		c.saveFile(0, noTimeout)
	})
}
