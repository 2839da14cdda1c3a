package mesh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

const sybilKeyCount = 700

// selectSybils returns the running servers of the operators whose names start with prefix.
func (m *testMesh) selectSybils(prefix string) []testnet.Server {
	return m.State().Select(func(server testnet.Server) bool {
		return strings.HasPrefix(server.Operator, prefix) && server.IsRunning()
	})
}

// giveRealCopies makes sybils claim every shard and store files, so that they pass their audits.
func (m *testMesh) giveRealCopies(sybils []testnet.Server, files []dataset.File) {
	m.t.Helper()
	m.require(m.Kill(testnet.Names(sybils)...))
	for _, file := range files {
		data, err := io.ReadAll(file.NewReader(0, file.Size))
		m.require(err)
		for _, sybil := range sybils {
			path := sybil.ObjectPath(file.ID)
			m.require(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.RemoveAll(path), os.WriteFile(path, data, 0o600)))
		}
	}
	m.require(m.SetByzantine("claim-all-shards", testnet.Names(sybils)...))
	m.waitForState(sybils, testnet.StateVerified)
}

// requireOneCountedCopy waits until the Sybils' copies of each file have been audited, and checks
// that they add at most 1 to its operator count.
func (m *testMesh) requireOneCountedCopy(sybils []testnet.Server, files []dataset.File) {
	m.t.Helper()
	m.require(testnet.Sleep(m.t.Context(), m.policy.PassLifetime))
	m.waitForState(sybils, testnet.StateVerified)
	for _, file := range files {
		m.require(testnet.WaitUntil(m.newContext(), func() error {
			report, err := m.selectResponsive()[0].FetchHolders(m.t.Context(), file.ID)
			if err != nil || !slices.ContainsFunc(m.State().Select(isSybil), report.Includes) {
				return errors.Join(fmt.Errorf("no Sybil is a holder of %s", file.Path), err)
			}
			honestOperators := make(map[string]bool)
			for _, server := range m.State().Servers {
				if !server.Sybil && report.Includes(server) {
					honestOperators[server.Operator] = true
				}
			}
			if report.OperatorCount > len(honestOperators)+1 {
				return testnet.Fatal(fmt.Errorf("%s has operator_count=%d with %d honest operators, expected at most one more", file.Path, report.OperatorCount, len(honestOperators)))
			}
			return nil
		}))
	}
}

func isSybil(server testnet.Server) bool { return server.Sybil }

func TestSybilsGainNoVoteNoCopyAndNoIsolation(t *testing.T) {
	t.Parallel()
	for operatorPrefix, topology := range map[string]testnet.Topology{
		"sybil":  {OperatorCount: 8, ServerCount: 9, SybilServerCount: sybilKeyCount},
		"subnet": {OperatorCount: 8, ServerCount: 9, SubnetOperatorCount: 20},
	} {
		t.Run(operatorPrefix, func(t *testing.T) {
			mesh := startMesh(t, topology)
			sybils := mesh.selectSybils(operatorPrefix)
			files := mesh.publish("data", 20, dataset.FixedSize(2000))
			if epoch, err := mesh.selectServers(0)[0].FetchLatestEpoch(t.Context()); err != nil || epoch.VoterCount != topology.OperatorCount+1 {
				t.Errorf("FetchLatestEpoch = %+v, %v, expected %d voters", epoch, err, topology.OperatorCount+1)
			}
			mesh.giveRealCopies(sybils[:3], files)
			mesh.requireOneCountedCopy(sybils[:3], files)

			// Most peers now withhold gossip, and evidence still reaches every honest server.
			mesh.require(mesh.SetByzantine("withhold-gossip", testnet.Names(sybils)...))
			mesh.require(mesh.SetByzantine("wrong-bytes", "server-001"))
			mesh.requireExclusion(mesh.selectServers(1)[0])
			mesh.requireNoDamage()

			// 5 honest voters and every Sybil make 6 votes of 9, below the quorum of 7.
			mesh.require(mesh.Kill(mesh.selectNames(6, 7, 8)...))
			if _, err := mesh.tryPublish(mesh.newContextWithin(2*mesh.policy.EpochInterval), "refused", 1, dataset.MixedSizes); err == nil {
				t.Error("a publish succeeded with 5 honest voters and the Sybils")
			}
		})
	}
}

// callAsPeer makes one gossip exchange with target, authenticated by key.
func callAsPeer(ctx context.Context, key signing.PrivateKey, members *membership.Membership, target testnet.Server) error {
	return usePeerLink(ctx, key, members, target, func(call func(string, []byte) error) error {
		return call(gossip.MethodExchange, signing.Encode(gossip.ExchangeRequest{}))
	})
}

func TestKeysThatWereNeverAdmittedGetReadsAndNothingElse(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 5})
	mesh.publish("data", 10, dataset.MixedSizes)
	ctx, archive, topology, target := mesh.newContext(), mesh.loadArchive(), mesh.State().Topology, mesh.selectServers(0)[0]

	// The same call succeeds with the key of a member.
	mesh.require(mesh.Kill("server-001"))
	mesh.require(callAsPeer(ctx, topology.DeriveKey("server-001"), archive.Genesis.Members, target))
	var group errgroup.Group
	group.SetLimit(16)
	for index := range sybilKeyCount {
		group.Go(func() error {
			if callAsPeer(ctx, topology.DeriveKey(fmt.Sprintf("stranger-%d", index)), archive.Genesis.Members, target) == nil {
				return fmt.Errorf("%s answered the gossip of stranger %d", target.Name, index)
			}
			return nil
		})
	}
	mesh.require(errors.Join(group.Wait(), ctx.Err(), mesh.Start("server-001")))
	mesh.requireEvidenceStatus(http.StatusBadRequest, mesh.buildDoubleAttestation(topology.DeriveKey("stranger-0"), archive.ArchiveID))
	if reports, err := target.FetchServers(ctx); err != nil || len(reports) != topology.ServerCount {
		t.Errorf("FetchServers lists %d servers, %v, expected %d", len(reports), err, topology.ServerCount)
	}
	mesh.requireNoDamage()
}
