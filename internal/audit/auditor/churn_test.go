//go:build !race

package auditor

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

// violationCheat misbehaves as server. Its step is called each second, with the time since it started.
type violationCheat struct {
	name string
	step func(m *testMesh, server *testServer, elapsed time.Duration)
}

// drawVictims returns each running server with the given probability.
func (m *testMesh) drawVictims(cheat *testServer, probability float64) (victims []*Service) {
	for _, index := range m.listRunning(cheat.index) {
		if rand.Float64() < probability {
			victims = append(victims, m.servers[index].service)
		}
	}
	return victims
}

// The rates are those that one server sees from the cheats of package byzantine in a mesh of 272.
var violationCheats = []violationCheat{
	{"invalid reports", func(m *testMesh, server *testServer, elapsed time.Duration) {
		server.gossip.servesInvalidReports.Store(true)
		if elapsed%(10*time.Second) != 0 {
			return
		}
		id := gossip.ReportID{Rank: uint64(elapsed)}
		for _, victim := range m.drawVictims(server, 16.0/272) {
			victim.config.Monitor.ReportInvalidMessage(server.service.key, signing.Encode(id), errors.New("invalid report"))
			victim.inbox.ReferReport(server.service.key, id)
		}
	}},
	{"flood", func(m *testMesh, server *testServer, _ time.Duration) {
		for _, victim := range m.drawVictims(server, 0.1) {
			victim.config.Monitor.ReportViolation(server.service.key, errors.New("flood"))
		}
	}},
	{"withholding", func(_ *testMesh, server *testServer, _ time.Duration) {
		server.gossip.relayErr.Store(&gossip.ErrWithheld)
	}},
	{"false verdicts", func(m *testMesh, server *testServer, _ time.Duration) {
		m.accuseAll(server, attestation.OutcomePublicRead)
	}},
	{"false receipts", func(m *testMesh, server *testServer, elapsed time.Duration) {
		if elapsed%time.Minute == 0 {
			files := testFiles()[150+elapsed/time.Minute:][:1]
			server.holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
			m.commitReceipts(files, nil, server.index)
		}
	}},
	{"false repairs", func(_ *testMesh, server *testServer, elapsed time.Duration) {
		server.holdings.edit(func(h *fakeHoldings) {
			h.shards, h.repairs = attestation.NewShardSet(0, 1, 2), nil
			if elapsed > time.Minute {
				h.deleteFiles(slices.DeleteFunc(slices.Clone(testFiles()), func(file testFile) bool { return content.Shard(file.object.ID, testShardBits) != 3 }))
			}
			if elapsed%(4*time.Minute) > 3*time.Minute {
				h.repairs = []attestation.Repair{{Shard: 3, Cursor: 0xf << 60, Epoch: 1}}
			}
		})
	}},
}

// runChurn keeps a tenth of the servers offline, and changes them every 30 s. It calls step each second.
// The servers of spared keep running.
func (m *testMesh) runChurn(duration time.Duration, spared []int, step func(elapsed time.Duration)) {
	var offline []int
	startOffline := func() {
		for _, index := range offline {
			m.startServer(index)
		}
	}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
		if elapsed%(30*time.Second) == 0 {
			candidates := m.listRunning(spared...)
			rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
			startOffline()
			offline = candidates[:len(m.servers)/10]
			m.killServers(offline...)
		}
		step(elapsed)
		time.Sleep(time.Second)
		synctest.Wait()
	}
	startOffline()
}

// hasViolationMajority reports whether observer has verdicts on server's violations from most of its auditors. The cause
// alone does not show that: three such verdicts and one false verdict of another cheat give the same state.
func (m *testMesh) hasViolationMajority(observer, server int) bool {
	auditors, failingCount := m.listAuditors(server), 0
	for _, auditor := range auditors {
		if latest, found := m.servers[observer].gossip.Latest(m.archive.ServerKeys[auditor].Public()); found {
			verdict := latest.Statement().FindVerdict(server)
			if verdict != nil && verdict.Outcome >= attestation.OutcomeFalseProgress && verdict.Outcome <= attestation.OutcomeFalseReceipt {
				failingCount++
			}
		}
	}
	return 2*failingCount > len(auditors)
}

func TestViolatingCheatsStayUnverifiedUnderChurnAndRecoverAfterTheyStop(t *testing.T) {
	const operatorCount, serverCount, observer = 16, 32, 0
	runMeshOf(t, operatorCount, serverCount, 45*time.Second, func(m *testMesh) {
		members, spared := m.archive.Genesis.Members, []int{observer}
		m.skipChangeSetsOnNonVoters()
		var cheats []int
		for position := range violationCheats {
			cheats = append(cheats, members.ActiveServers(position + 1)[1])
		}
		spared = append(spared, cheats...)
		requireNoHonestViolation := func() {
			for _, status := range m.servers[observer].service.Snapshot().Servers {
				if status.Cause.IsViolation() && !slices.Contains(cheats, status.Index) {
					m.t.Fatalf("the honest server=%d has cause=%s", status.Index, status.Cause)
				}
			}
		}
		pollCounts, verifiedCounts := make([]int, len(cheats)), make([]int, len(cheats))
		const duration = 30 * time.Minute
		m.runChurn(duration, spared, func(elapsed time.Duration) {
			requireNoHonestViolation()
			for position, cheat := range violationCheats {
				cheat.step(m, m.servers[cheats[position]], elapsed)
				status := m.getStatus(observer, cheats[position])
				if pollCounts[position] > 0 || (status.Cause.IsViolation() && m.hasViolationMajority(observer, cheats[position])) {
					pollCounts[position]++
					if status.State == audit.Verified {
						verifiedCounts[position]++
					}
				}
			}
		})
		for position, cheat := range violationCheats {
			undetected, verified := duration-time.Duration(pollCounts[position])*time.Second, time.Duration(verifiedCounts[position])*time.Second
			m.t.Logf("%s: detected after %v, then verified for %v", cheat.name, undetected, verified)
			if undetected > duration/2 || verified > (duration-undetected)/100 {
				m.t.Errorf("%s: expected detection within %v, and then a verified state for at most 1%% of the time", cheat.name, duration/2)
			}
			server := m.servers[cheats[position]]
			server.gossip.relayErr.Store(nil)
			server.rewriteAttestation.Store(nil)
			server.holdings.edit(func(h *fakeHoldings) { h.repairs, h.fetches = nil, true })
		}
		m.runChurn(21*time.Minute, spared, func(time.Duration) { requireNoHonestViolation() })
		m.waitForState(time.Minute, audit.Verified, cheats...)
	})
}

// A partition, its end and a power loss each replace or restart nearly every auditor.
func TestViolatingCheatsStayUnverifiedWhenAllAuditorsChangeAtOnce(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		cheats, side := []int{1, 2, 3}, []int{0, 1, 2, 3, 4, 5}
		startCheat := func(server *testServer) {
			if server.index == 2 || server.index == 3 {
				violationCheats[server.index].step(m, server, 0)
			}
		}
		startCheat(m.servers[2])
		startCheat(m.servers[3])
		m.waitForState(6*time.Minute, audit.Unverified, 2, 3)
		for _, victim := range m.listAuditors(1) {
			for range 3 {
				m.servers[victim].service.config.Monitor.ReportViolation(m.servers[1].service.key, errors.New("violation"))
			}
		}
		m.waitForState(45*time.Second, audit.Unverified, 1)
		keepUnverified := func(duration time.Duration) {
			m.t.Helper()
			m.checkThroughout(duration, func() error { return m.checkState(m.listRunning(cheats...), audit.Unverified, cheats) })
		}
		keepUnverified(90 * time.Second)
		m.setPartition(side...)
		keepUnverified(2 * time.Minute)
		m.setPartition()
		keepUnverified(time.Minute)

		all := m.listRunning()
		m.killServers(all...)
		time.Sleep(20 * time.Second)
		for _, index := range all {
			m.startServer(index, startCheat)
		}
		keepUnverified(2 * time.Minute)
		m.keepState(time.Second, audit.Verified, m.listRunning(cheats...)...)
	})
}

// The large side has seen nothing of the cheat, and supplies most of its auditors after the partition.
func TestWithholderThatIsDetectedInPartitionStaysUnverifiedAfterIt(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		const cheat = 0
		auditors := m.listAuditors(cheat)
		side := append(m.listRunning(append(auditors, cheat)...)[:5], cheat)
		m.setPartition(side...)
		time.Sleep(time.Minute)
		m.servers[cheat].gossip.relayErr.Store(&gossip.ErrWithheld)
		isUnverified := func() error { return m.checkState(m.listRunning(), audit.Unverified, []int{cheat}) }
		time.Sleep(4 * time.Minute)
		m.requireCause(side, audit.CauseWithholding, cheat)
		m.setPartition()
		m.checkThroughout(3*time.Minute, isUnverified)
		m.requireCause(m.listRunning(), audit.CauseWithholding, cheat)
	})
}

// accuseAll makes server's attestations fail every server.
func (m *testMesh) accuseAll(server *testServer, outcome attestation.Outcome) {
	server.rewriteAttestation.Store(new(func(statement *attestation.Statement) {
		statement.Verdicts = nil
		for index := range m.archive.ServerKeys {
			statement.Verdicts = append(statement.Verdicts, attestation.Verdict{Server: uint32(index), Outcome: outcome})
		}
	}))
}

func TestFalseVerdictsThatAreDetectedInPartitionStayUnverifiedAfterIt(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		const cheat = 0
		side := append(m.listRunning(append(m.listAuditors(cheat), cheat)...)[:5], cheat)
		m.setPartition(side...)
		time.Sleep(time.Minute)
		m.accuseAll(m.servers[cheat], attestation.OutcomePublicRead)
		time.Sleep(5 * time.Minute)
		m.requireCause(side, audit.CauseFalseVerdicts, cheat)
		m.setPartition()
		m.checkThroughout(5*time.Minute, func() error { return m.checkState(m.listRunning(), audit.Unverified, []int{cheat}) })
		m.requireCause(m.listRunning(), audit.CauseFalseVerdicts, cheat)
	})
}

// After a partition, an honest server's attestation fails most of its targets for a moment.
func TestAccusationOfFalseVerdictsDelaysAnHonestServerAtMostThreeRounds(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		const accuser, honest = 0, 1
		m.accuseAll(m.servers[accuser], attestation.OutcomeFalseVerdicts)
		m.setPartition(honest)
		time.Sleep(3 * time.Minute)
		m.setPartition()
		time.Sleep(2 * time.Minute)
		m.keepState(3*time.Minute, audit.Verified, m.listRunning(accuser)...)
	})
}
