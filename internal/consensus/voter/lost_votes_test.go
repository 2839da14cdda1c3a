package voter

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// copyServer returns a backup of the data directory of a server, which it stops and starts.
func (c *cluster) copyServer(serverIndex int) *server {
	source, backup := c.servers[serverIndex], c.newServer()
	source.stop()
	if _, err := vfs.Clone(source.fileSystem, backup.fileSystem, "/data", "/data"); err != nil {
		c.t.Fatal(err)
	}
	require.NoError(c.t, backup.ledger.ImportLedger(c.t.Context(), source.ledger))
	backup.anchor = anchor.NewInMemory(source.anchor.Get())
	c.start(serverIndex)
	return backup
}

// runWithReplacedData has voters 0 to 2 certify epoch 3. It then runs only voter 3, at epoch 2, and voter 2.
// The latter has an anchor of anchorEpoch, and the data that selectData picks from its own and a backup of epoch 1.
func runWithReplacedData(t *testing.T, anchorEpoch uint64, selectData func(c *cluster, backup *server) *server, check func(*cluster)) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		saveEverywhere := func() { c.saveFile(0, 10*time.Second); time.Sleep(time.Second) }
		saveEverywhere()
		backup := c.copyServer(2)
		saveEverywhere()
		c.servers[3].stop()
		saveEverywhere()
		for _, s := range c.servers {
			s.stop()
		}
		c.servers[2] = selectData(c, backup)
		c.servers[2].anchor = anchor.NewInMemory(trustfile.Anchor{Checkpoint: certificate.Checkpoint{Header: certificate.Header{Epoch: anchorEpoch}}})
		c.start(2)
		c.start(3)
		c.signEverything(1) // With it, the other two could certify an old epoch.
		time.Sleep(time.Minute)
		check(c)
	})
}

// findConfirmedEpoch returns the epoch of the server's freshness certificate, or 0 if it has none.
func (c *cluster) findConfirmedEpoch(serverIndex int) uint64 {
	epoch, _ := c.servers[serverIndex].certifier.FindFreshEpoch(c.t.Context())
	return epoch
}

// signEverything makes a server, which may be stopped, sign every freshness statement.
func (c *cluster) signEverything(serverIndex int) {
	type signRequest struct {
		Epoch     uint64              `cbor:"1,keyasint"`
		Statement freshness.Statement `cbor:"2,keyasint"`
	}
	key := c.archive.ServerKeys[serverIndex]
	c.mesh.Join(key.Public()).Handle(certifier.MethodSign, transport.Options{}, func(_ context.Context, _ signing.PublicKey, encoded []byte) ([]byte, error) {
		request, err := signing.Decode[signRequest](encoded)
		return signing.Encode(map[int]signing.Signature{1: signing.Sign(key, c.archive.ID, request.Statement).Signature}), err
	})
}

func selectBackup(_ *cluster, backup *server) *server { return backup }

func TestVoterThatLostItsVotesConfirmsOnlyAfterAQuorumAnswered(t *testing.T) {
	for name, selectData := range map[string]func(*cluster, *server) *server{
		"intact":                func(c *cluster, _ *server) *server { return c.servers[2] },
		"emptied":               func(c *cluster, _ *server) *server { return c.newServer() },
		"older than its anchor": selectBackup,
	} {
		t.Run(name, func(t *testing.T) {
			runWithReplacedData(t, 2, selectData, func(c *cluster) {
				for _, index := range []int{2, 3} {
					if actual := c.findConfirmedEpoch(index); actual != 0 {
						c.t.Errorf("server %d: confirmedEpoch=%d without a quorum, expected none", index, actual)
					}
				}
				c.start(0)
				c.saveFile(0, time.Minute)
				time.Sleep(10 * time.Second)
				if actual, expected := c.findConfirmedEpoch(3), c.servers[0].ledger.Current().Header.Epoch; actual != expected {
					c.t.Errorf("confirmedEpoch=%d after a quorum answered, expected %d", actual, expected)
				}
			})
		})
	}
}

func TestLostVotesStayUnknownAcrossStartsUntilAQuorumAnswered(t *testing.T) {
	runWithReplacedData(t, 2, selectBackup, func(c *cluster) {
		restartVoter := func() { c.servers[2].stop(); c.start(2); time.Sleep(time.Minute) }
		restartVoter()
		if actual := c.findConfirmedEpoch(3); actual != 0 {
			c.t.Errorf("confirmedEpoch=%d after a second start without a quorum, expected none", actual)
		}
		c.start(0)
		c.saveFile(0, time.Minute)
		time.Sleep(10 * time.Second)
		restartVoter()
		if actual, expected := c.findConfirmedEpoch(3), c.servers[0].ledger.Current().Header.Epoch; actual != expected {
			c.t.Errorf("confirmedEpoch=%d after a further start that a quorum answered, expected %d", actual, expected)
		}
	})
}

func TestVoterRestoredWithItsAnchorConfirmsNoOldEpoch(t *testing.T) {
	runWithReplacedData(t, 1, selectBackup, func(c *cluster) {
		if actual := c.findConfirmedEpoch(3); actual != 0 {
			c.t.Errorf("confirmedEpoch=%d, although epoch 3 is certified", actual)
		}
	})
}
