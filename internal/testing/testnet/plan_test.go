//go:build unix

package testnet

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// createNetwork plans a network whose server program is script.
func createNetwork(t *testing.T, options Options, script string) *Network {
	t.Helper()
	options.Directory, options.BinaryDirectory, options.Attached = t.TempDir(), t.TempDir(), true
	syscall.ForkLock.RLock() // A concurrent fork would hold the file open for writing, and fail its exec.
	err := os.WriteFile(filepath.Join(options.BinaryDirectory, ProductBinaryName), []byte("#!/bin/sh\n"+script+"\n"), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	network, err := Create(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := network.Down(); err != nil {
			t.Error(err)
		}
	})
	return network
}

func loadArchiveID(t *testing.T, network *Network) signing.Hash {
	t.Helper()
	archive, err := trustfile.Load(network.State().ArchiveFile)
	require.NoError(t, err)
	return archive.ArchiveID
}

func TestSybilsGainOneVotePerOperatorAndPrefix(t *testing.T) {
	genesis, servers, err := planArchive(Topology{OperatorCount: 150, ServerCount: 600, SybilServerCount: 700, SubnetOperatorCount: 20, Uneven: true})
	require.NoError(t, err)
	sybilVoters := State{Servers: servers}.Select(func(server Server) bool { return server.Sybil && server.Voter })
	if len(servers) != 1320 || len(genesis.Members.VoterSet()) != 152 || len(sybilVoters) != 2 {
		t.Errorf("servers=%d voters=%d sybilVoters=%d, expected 1320, 152 and 2", len(servers), len(genesis.Members.VoterSet()), len(sybilVoters))
	}
	counts := distributeServers(Topology{OperatorCount: 150, ServerCount: 600, Uneven: true}, rand.New(rand.NewPCG(1, 0)))
	if slices.Min(counts) != 1 || slices.Max(counts) < 12 {
		t.Errorf("uneven server counts range from %d to %d, expected from 1 to at least 12", slices.Min(counts), slices.Max(counts))
	}
}

func TestHostsDeriveOnePlanAndOwnDisjointServers(t *testing.T) {
	options := Options{Topology: Topology{Seed: 7, OperatorCount: 3, ServerCount: 7, Uneven: true}, Hosts: []string{"a.invalid", "b.invalid"}, Host: "a.invalid"}
	first := createNetwork(t, options, "")
	options.Host = "b.invalid"
	second := createNetwork(t, options, "")
	if loadArchiveID(t, first) != loadArchiveID(t, second) {
		t.Error("the two hosts derived different archive IDs")
	}
	for index, server := range first.State().Servers {
		if other := second.State().Servers[index]; server.Remote == other.Remote || server.PublicURL != other.PublicURL {
			t.Errorf("the hosts plan %+v and %+v, expected one owner and one URL", server, other)
		}
	}
}

func TestNetworksOnOneMachineShareNoAddressOrArchiveID(t *testing.T) {
	addresses, archiveIDs := make(map[string]bool), make(map[signing.Hash]bool)
	const networkCount = 12
	for range networkCount {
		network := createNetwork(t, Options{Topology: Topology{OperatorCount: 2, ServerCount: 2}}, "")
		archiveIDs[loadArchiveID(t, network)] = true
		for _, server := range network.State().Servers {
			addresses[server.Listeners.Public] = true
		}
	}
	if len(addresses) != 2*networkCount || len(archiveIDs) != networkCount {
		t.Errorf("%d addresses and %d archive IDs, expected %d and %d", len(addresses), len(archiveIDs), 2*networkCount, networkCount)
	}
}

func TestPartitionIsWrittenToBothSides(t *testing.T) {
	network := createNetwork(t, Options{Topology: Topology{OperatorCount: 3, ServerCount: 3}}, "")
	countBlocked := func() (counts []int) {
		for _, server := range network.State().Servers {
			serverConfig, err := config.Load(server.ConfigFile)
			require.NoError(t, err)
			counts = append(counts, len(serverConfig.Peer.BlockedServers))
		}
		return counts
	}
	if err := network.Partition("server-001"); err != nil || !slices.Equal(countBlocked(), []int{1, 2, 1}) {
		t.Errorf("Partition = %v with blocked counts %v, expected [1 2 1]", err, countBlocked())
	}
	if err := network.Heal(); err != nil || !slices.Equal(countBlocked(), []int{0, 0, 0}) {
		t.Errorf("Heal = %v with blocked counts %v, expected none", err, countBlocked())
	}
}

func TestKillSkipsAReusedPID(t *testing.T) {
	network := createNetwork(t, Options{Topology: Topology{OperatorCount: 2, ServerCount: 2}}, "exec sleep 600")
	require.NoError(t, network.Start("server-000"))
	unrelated := network.State().Servers[0]
	err := network.update([]string{"server-001"}, func(_ *State, servers []*Server) error {
		servers[0].PID, servers[0].StartTime = unrelated.PID, "1"
		return nil
	})
	err = errors.Join(err, network.Kill("server-001"))
	if err != nil || !unrelated.IsRunning() {
		t.Fatalf("Kill of a stale PID = %v, running=%v, expected the process to survive", err, unrelated.IsRunning())
	}
	if err := network.Kill("server-000", "unknown"); err == nil || !unrelated.IsRunning() {
		t.Fatalf("Kill with an unknown name = %v, running=%v, expected an error and no effect", err, unrelated.IsRunning())
	}
	if err := network.Kill("server-000"); err != nil || unrelated.IsRunning() || network.State().Servers[0].PID != 0 {
		t.Errorf("Kill = %v, running=%v, expected the process to exit", err, unrelated.IsRunning())
	}
}

func TestWaitReportsTheLogOfAServerThatExited(t *testing.T) {
	network := createNetwork(t, Options{Topology: Topology{OperatorCount: 1, ServerCount: 1}}, "echo cannot open the ledger")
	err := network.Start("server-000")
	if err == nil {
		err = network.WaitUntilWritable(t.Context())
	}
	if err == nil || !strings.Contains(err.Error(), "cannot open the ledger") {
		t.Errorf("error = %v, expected the server's log", err)
	}
}

func TestServersOfARepeatedHostHaveDistinctPorts(t *testing.T) {
	listeners, err := assignHostListeners([]string{"a", "b", "b"}, 3)
	if err != nil || listeners[1].Public == listeners[2].Public {
		t.Errorf("listeners=%v err=%v, expected two ports on host b", listeners, err)
	}
}
