package voter

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// cluster runs voters with real ledgers and catch-up on an in-memory network, inside a synctest
// bubble. Its durations are virtual time, so they count timers and message delays only.
type cluster struct {
	// joined, if set, is closed once the initial servers have joined the network, so that none finds another absent.
	joined    chan struct{}
	t         *testing.T
	archive   membershiptest.Archive
	mesh      *transporttest.Mesh
	servers   []*server
	configure func(serverIndex int, config *Config)
	// wrapNetwork, if set, applies to every service of a server.
	wrapNetwork func(transport.Network, signing.PublicKey) transport.Network
	fileCount   int
}

type server struct {
	*Service
	ledger     *ledger.Ledger
	follower   *catchup.Service
	certifier  *certifier.Service
	fileSystem vfs.FS
	anchor     *anchor.Store
	stop       func()
}

const messageDelay = 5 * time.Millisecond

func startCluster(t *testing.T, operatorCount, serverCount int, configure func(int, *Config)) *cluster {
	return startArchiveCluster(t, membershiptest.New(operatorCount, serverCount), configure)
}

func startArchiveCluster(t *testing.T, archive membershiptest.Archive, configure func(int, *Config)) *cluster {
	return startServers(&cluster{t: t, archive: archive, configure: configure})
}

func startServers(c *cluster) *cluster {
	serverCount := len(c.archive.ServerKeys)
	c.mesh = transporttest.NewMesh()
	c.mesh.SetDelay(messageDelay)
	for range serverCount {
		c.servers = append(c.servers, c.newServer())
	}
	c.joined = make(chan struct{})
	for index := range serverCount {
		c.start(index)
	}
	close(c.joined)
	return c
}

func (c *cluster) newServer() *server {
	fileSystem := vfs.NewMem()
	require.NoError(c.t, fileSystem.MkdirAll("/data", 0o755))
	return &server{ledger: ledgertest.Open(c.t, c.archive).Ledger, fileSystem: fileSystem, anchor: anchor.NewInMemory(trustfile.NewAnchor(c.archive.Genesis))}
}

func (c *cluster) close() {
	for _, s := range c.servers {
		s.stop()
	}
	c.mesh.Close()
}

func (c *cluster) getKey(serverIndex int) signing.PublicKey {
	return c.archive.ServerKeys[serverIndex].Public()
}

func (c *cluster) start(serverIndex int) {
	s, key := c.servers[serverIndex], c.getKey(serverIndex)
	var network transport.Network = c.mesh.Join(key)
	if c.wrapNetwork != nil {
		network = c.wrapNetwork(network, key)
	}
	follower, err := catchup.New(catchup.Config{Self: key, Ledger: s.ledger, Network: network})
	require.NoError(c.t, err)
	s.follower, s.certifier = follower, certifier.New(certifier.Config{
		Key: c.archive.ServerKeys[serverIndex], Ledger: s.ledger, Network: network, NotifyEpoch: follower.Notify, CheckHalted: follower.CheckHalted,
		FindUnstoredHeader: follower.FindUnstoredHeader,
		ReadClock:          func() (earliest, latest time.Time) { return time.Now(), time.Now() },
	})
	config := Config{
		DataDirectory: "/data", FileSystem: s.fileSystem, ArchiveID: c.archive.ID, Key: c.archive.ServerKeys[serverIndex],
		Incarnation: signing.NewIncarnation(), Policy: c.archive.Genesis.Policy, Ledger: s.ledger, Network: network,
		NotifyEpoch: follower.Notify, Refresh: follower.Refresh, Anchor: s.anchor, Observer: s.certifier.Signer,
		Commit: follower.Commit, FindUnstoredHeader: follower.FindUnstoredHeader,
	}
	if c.configure != nil {
		c.configure(serverIndex, &config)
	}
	s.Service, err = New(config)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, run := range []func(context.Context) error{s.Run, follower.Run, s.certifier.Run} {
		running.Go(func() {
			if c.joined != nil {
				<-c.joined
			}
			_ = run(ctx)
		})
	}
	s.stop = sync.OnceFunc(func() {
		c.mesh.Leave(key)
		cancel()
		running.Wait()
	})
}

func (c *cluster) newFileChange() changeset.Change {
	c.fileCount++
	path := fmt.Sprintf("files/%d", c.fileCount)
	return changesettest.Sign(c.archive, changesettest.Add(path, []byte(path)))
}

// submit requires change to be certified through a server within timeout, and returns its epoch.
func (c *cluster) submit(serverIndex int, change changeset.Change, timeout time.Duration) uint64 {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	certifiedEpoch, err := c.servers[serverIndex].Submit(ctx, change)
	if err != nil {
		c.t.Fatalf("Submit(serverIndex=%d, timeout=%v): %v", serverIndex, timeout, err)
	}
	return certifiedEpoch
}

// saveFile is submit for a new file, which must then be in the server's manifest.
func (c *cluster) saveFile(serverIndex int, timeout time.Duration) {
	c.t.Helper()
	certifiedEpoch := c.submit(serverIndex, c.newFileChange(), timeout)
	entry, found, err := c.servers[serverIndex].ledger.Tree().Lookup(fmt.Sprintf("files/%d", c.fileCount), certifiedEpoch)
	if err != nil || !found || entry.AddedEpoch != certifiedEpoch {
		c.t.Fatalf("Lookup(epoch=%d) = %+v, %v, %v, expected the saved file", certifiedEpoch, entry, found, err)
	}
}

// findProposer returns the server that proposes roundOffset rounds from now, in the view of server 0.
func (c *cluster) findProposer(roundOffset uint64) int {
	s := c.servers[0]
	status, state := s.Status(), s.ledger.Current()
	serverIndex, _ := state.Members.FindServer(state.Voters[epoch.ProposerIndex(status.Epoch, status.Round+roundOffset, len(state.Voters))])
	return serverIndex
}

func (c *cluster) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(timeout / 100) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout=%v waiting until %s", timeout, description)
		}
	}
}
