//go:build !race

// The race detector makes these scenarios ten times slower. lifecycle_test.go runs under it.

package auditor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// restartAllServers stops every server, and starts them after downtime.
func (m *testMesh) restartAllServers(downtime time.Duration) {
	running := m.listRunning()
	m.killServers(running...)
	time.Sleep(downtime)
	for _, index := range running {
		m.startServer(index)
	}
}

func TestReplayAfterRestartOfAllServersUnverifiesNone(t *testing.T) {
	for _, downtime := range []time.Duration{15 * time.Second, time.Hour} {
		t.Run(downtime.String(), func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				time.Sleep(20 * time.Minute)
				m.mutex.Lock()
				recorded := slices.SortedFunc(maps.Values(m.signed), func(a, b attestation.Verified) int {
					return int(a.Statement().Sequence) - int(b.Statement().Sequence)
				})
				m.mutex.Unlock()
				m.restartAllServers(downtime)
				m.waitForState(25*time.Second, audit.Verified, m.listRunning()...)
				m.checkThroughout(3*time.Minute, func() error {
					for _, victim := range m.servers {
						latest, _ := victim.gossip.Latest(victim.service.key)
						index := slices.IndexFunc(recorded, func(old attestation.Verified) bool {
							return old.Signer() == latest.Signer() && old.Statement().Sequence > latest.Statement().Sequence+1
						})
						if index >= 0 && latest.Statement().Incarnation == victim.service.incarnation {
							m.broadcast(victim, true, func(peer *fakeGossip) { peer.receive(recorded[index]) })
						}
					}
					return m.checkState(m.listRunning(), audit.Verified, m.listRunning())
				})
			})
		})
	}
}

func TestOpenChallengeSurvivesRestartOfAllServers(t *testing.T) {
	for _, downtime := range []time.Duration{15 * time.Second, 3 * time.Hour} {
		t.Run(downtime.String(), func(t *testing.T) {
			runMesh(t, 10, func(m *testMesh) {
				dropped := testFiles()[20]
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.isSilent = true; h.deleteFiles([]testFile{dropped}) })
				m.waitForState(30*time.Minute, audit.Unverified, 0)
				time.Sleep(20 * time.Second)
				for range 2 {
					m.restartAllServers(downtime)
					m.keepState(time.Minute, audit.Unverified, 0)
				}
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.files[dropped.object.ID] = dropped })
				m.waitForState(25*time.Second, audit.Verified, 0)
			})
		})
	}
}

func TestLossDelayKeepsDoublingAcrossRestartsOfAllServers(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		for number, delay := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
			m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(testFiles()[40*number:][:40]) })
			m.waitForState(4*time.Minute, audit.Unverified, 0)
			time.Sleep(15 * time.Second)
			m.restartAllServers(15 * time.Second)
			m.keepState(delay-33*time.Second, audit.Unverified, 0)
			m.waitForState(25*time.Second, audit.Verified, 0)
		}
	})
}

func TestSlowServerStaysVerified(t *testing.T) {
	for _, sampleTime := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(sampleTime.String(), func(t *testing.T) {
			runMesh(t, 8, func(m *testMesh) {
				slow := m.servers[0]
				slow.replaceHandler(func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
					question, _ := challenge.Parse(request)
					select {
					case <-ctx.Done():
						return nil, ctx.Err()
					case <-time.After(time.Duration(len(question.Samples)) * sampleTime):
						return slow.service.handlePeerChallenge(ctx, from, request)
					}
				})
				time.Sleep(3 * time.Minute)
				m.keepState(6*time.Minute, audit.Verified, 0)
			})
		})
	}
}

// interceptPublicReads restarts the auditors of server 0. intercept gives the result of their reads from it.
func (m *testMesh) interceptPublicReads(intercept func(ctx context.Context, query download.ObjectQuery, isPlain bool) error) {
	for _, index := range m.listRunning(0) {
		m.killServers(index)
		m.startServer(index, func(s *testServer) {
			s.service.config.ReadPublic = func(ctx context.Context, mirror download.Mirror, query download.ObjectQuery, isPlain bool) error {
				if m.findIndex(mirror.ID) == 0 {
					return intercept(ctx, query, isPlain)
				}
				return s.readPublic(ctx, mirror, query, isPlain)
			}
		})
	}
}

func TestServerWithSlowPublicReadsStaysVerified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.interceptPublicReads(func(ctx context.Context, _ download.ObjectQuery, _ bool) error {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(6 * time.Second):
				return nil
			}
		})
		time.Sleep(2 * time.Minute)
		m.keepState(6*time.Minute, audit.Verified, 0)
	})
}

func TestServerThatCallsLiveFilesRetiredStaysUnverified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.servers[0].rewriteAttestation.Store(new(func(statement *attestation.Statement) { statement.Epoch = 1 << 40 }))
		m.interceptPublicReads(func(_ context.Context, query download.ObjectQuery, _ bool) error {
			if query.Object.ID[31]%4 == 0 {
				return download.ErrRetired
			}
			return nil
		})
		observers := m.listRunning(0)
		isUnverified := func() error { return m.checkState(observers, audit.Unverified, []int{0}) }
		time.Sleep(time.Minute)
		m.waitUntil(40*time.Minute, isUnverified)
		m.checkThroughout(5*time.Minute, isUnverified)
	})
}

func TestProcessStopsSigningWhenItsMemoryWasCloned(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		resumed := m.servers[0]
		latest, _ := resumed.gossip.Latest(resumed.service.key)
		cloned := *latest.Statement()
		cloned.Sequence++
		resumed.gossip.receive(resumed.signAttestation(cloned))
		time.Sleep(time.Minute)
		if latest, _ = resumed.gossip.Latest(resumed.service.key); latest.Statement().Sequence != cloned.Sequence || !wakeup.IsClosed(resumed.service.Superseded()) {
			m.t.Errorf("sequence=%d, expected the clone's %d and a superseded process", latest.Statement().Sequence, cloned.Sequence)
		}
	})
}

func TestRedirectPassesOnlyToAnotherVerifiedServer(t *testing.T) {
	for mirrorURL, expected := range map[string]audit.State{
		"http://server-1.invalid": audit.Verified, "http://server-0.invalid": audit.Unverified, "http://stranger.invalid": audit.Unverified,
	} {
		t.Run(mirrorURL[len("http://"):], func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				m.interceptPublicReads(func(context.Context, download.ObjectQuery, bool) error {
					return &download.RedirectError{MirrorURL: mirrorURL}
				})
				time.Sleep(2 * time.Minute)
				m.keepState(3*time.Minute, expected, 0)
			})
		})
	}
}

// The large side has seen nothing of the cheat, and supplies most of its auditors after the partition.
func TestViolationThatIsDetectedInPartitionStaysUnverifiedAfterIt(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		const cheat = 0
		side := append(m.listRunning(append(m.listAuditors(cheat), cheat)...)[:5], cheat)
		stepCount := 0
		misbehave := func() {
			if stepCount++; stepCount%12 != 0 {
				return
			}
			for _, victim := range m.listRunning(cheat) {
				if m.isConnected(cheat, victim) {
					m.servers[victim].service.config.Monitor.ReportViolation(m.archive.ServerKeys[cheat].Public(), errors.New("invalid report"))
				}
			}
		}
		m.setPartition(side...)
		time.Sleep(time.Minute)
		m.checkThroughout(4*time.Minute, func() error { misbehave(); return nil })
		m.requireCause(side, audit.CauseProtocolViolation, cheat)
		m.setPartition()
		m.checkThroughout(2*time.Minute, func() error { misbehave(); return m.checkState(m.listRunning(), audit.Unverified, []int{cheat}) })
	})
}

func TestAccusersThatKeepReturningDelayFirstPassAtMostTwoRounds(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		const honest = 0
		accusers := m.listRunning(append(m.listAuditors(honest), honest)...)[:8]
		m.killServers(append([]int{honest}, accusers...)...)
		time.Sleep(3 * time.Minute)
		m.startServer(honest)
		for _, group := range [][]int{accusers[:4], accusers[4:]} {
			for _, index := range group {
				m.startServer(index, func(s *testServer) { s.accuseFirstServer(attestation.OutcomeProtocolViolation, testFiles()[1]) })
			}
			time.Sleep(25 * time.Second)
		}
		m.waitForState(25*time.Second, audit.Verified, honest)
	})
}

func TestRedirectFailsIfItsTargetDoesNotClaimTheFile(t *testing.T) {
	runMesh(t, 5, func(m *testMesh) {
		m.servers[1].holdings.edit(func(h *fakeHoldings) { h.shards = attestation.NewShardSet(0) })
		m.interceptPublicReads(func(context.Context, download.ObjectQuery, bool) error {
			return &download.RedirectError{MirrorURL: "http://server-1.invalid"}
		})
		m.waitForState(20*time.Minute, audit.Verified, 1)
		time.Sleep(5 * time.Minute)
		m.keepState(time.Minute, audit.Verified, 1)
		m.keepState(3*time.Minute, audit.Unverified, 0)
	})
}

// No auditor of the small side is one after the partition, and a new draw rarely finds the dropped file.
func TestOpenChallengeOfPartitionStaysOpenAfterIt(t *testing.T) {
	runMeshOf(t, 24, 24, 45*time.Second, func(m *testMesh) {
		const cheat = 0
		side := append(m.listRunning(append(m.listAuditors(cheat), cheat)...)[:3], cheat)
		m.setPartition(side...)
		time.Sleep(2 * time.Minute)
		setFiles := func(dropped []testFile) {
			m.servers[cheat].holdings.edit(func(h *fakeHoldings) {
				for _, file := range testFiles()[:150] {
					h.files[file.object.ID] = file
				}
				h.isSilent = true
				h.deleteFiles(dropped)
			})
		}
		setFiles(testFiles()[:150])
		m.waitUntil(3*time.Minute, func() error { return m.checkState(side, audit.Unverified, []int{cheat}) })
		time.Sleep(15 * time.Second)
		latest, _ := m.servers[side[0]].gossip.Latest(m.servers[side[0]].service.key)
		setFiles([]testFile{findTestFile(latest.Statement().FindVerdict(cheat).Samples[0].ID)})
		time.Sleep(time.Minute)
		m.setPartition()
		m.keepState(3*time.Minute, audit.Unverified, cheat)
		setFiles(nil)
		m.waitForState(time.Minute, audit.Verified, cheat)
	})
}
