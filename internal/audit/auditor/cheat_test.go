//go:build !race

// The race detector makes these scenarios ten times slower. lifecycle_test.go runs under it.

package auditor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// dropFiles deletes 15 of the 150 files. A test then fails by chance with probability below 1e-9.
func dropFiles(server *testServer, isSilent bool) {
	server.holdings.edit(func(h *fakeHoldings) { h.isSilent, h.skipsScrub = isSilent, true; h.deleteFiles(testFiles()[20:35]) })
}

func denyClaim(answer *challenge.Answer) {
	*answer = challenge.Answer{ID: answer.ID, Index: answer.Index, Status: challenge.StatusNotClaimed}
}

func TestInventedProofExcludesDespiteColludingMajority(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		for _, index := range []int{1, 2, 3, 4} {
			m.killServers(index)
			// A colluder reports a pass on the cheat's current claim, and never audits it.
			inventory := m.servers[0].holdings.Inventory()
			colluder := m.startServer(index)
			colluder.rewriteAttestation.Store(new(func(statement *attestation.Statement) {
				statement.Verdicts = slices.DeleteFunc(statement.Verdicts, func(verdict attestation.Verdict) bool { return verdict.Server == 0 })
				statement.Verdicts = slices.Insert(statement.Verdicts, 0, attestation.Verdict{Outcome: attestation.OutcomePass, Epoch: 1, Claim: inventory.Digest()})
			}))
		}
		cheat := m.servers[0]
		dropFiles(cheat, true)
		answerAbsentFiles(cheat, func(answer *challenge.Answer) { answer.Proof = &content.ChunkProof{Chunk: []byte("invented")} })
		m.network.SetFilter(func(from, to signing.PublicKey, _ string) bool { return m.findIndex(to) != 0 || m.findIndex(from) > 4 })
		m.waitForState(4*time.Minute, audit.Excluded, 0)
		if m.isHolder(5, 0, testFiles()[1]) {
			m.t.Error("the excluded server is still a holder")
		}
		m.keepState(30*time.Second, audit.Verified, m.listRunning(0)...)
	})
}

func TestSilentDropperStaysUnverifiedAcrossRestartsAndRotations(t *testing.T) {
	runMesh(t, 9, func(m *testMesh) {
		// Only the one open sample can fail it: the dropped file is in no later draw with certainty.
		dropped := testFiles()[20]
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.isSilent = true; h.deleteFiles([]testFile{dropped}) })
		m.waitForState(30*time.Minute, audit.Unverified, 0)
		for _, index := range append(m.listAuditors(0), 0) {
			m.keepState(20*time.Second, audit.Unverified, 0)
			m.killServers(index)
			m.startServer(index)
		}
		m.killServers(0)
		m.keepState(3*time.Minute, audit.Unverified, 0)
		m.startServer(0)
		m.keepState(5*time.Minute, audit.Unverified, 0)
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.files[dropped.object.ID] = dropped })
		m.waitForState(20*time.Second, audit.Verified, 0)
	})
}

func TestDropperThatAdmitsOnlySampledFilesAndClaimsThemAgainStaysUnverified(t *testing.T) {
	for name, setUp := range map[string]func(*testServer){
		"admits": func(server *testServer) { dropFiles(server, false) },
		"denies": func(server *testServer) { dropFiles(server, true); answerAbsentFiles(server, denyClaim) },
		"retracts and denies": func(server *testServer) {
			dropFiles(server, false)
			answerAbsentFiles(server, denyClaim)
		},
		"retracts and stalls": func(server *testServer) {
			dropFiles(server, false)
			answerAbsentFiles(server, func(answer *challenge.Answer) { answer.Status = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMesh(t, 8, func(m *testMesh) {
				setUp(m.servers[0])
				m.waitForState(3*time.Minute, audit.Unverified, 0)
				for range 12 {
					m.checkThroughout(20*time.Second, func() error {
						for _, file := range testFiles()[20:35] {
							if m.isHolder(1, 0, file) {
								return fmt.Errorf("the cheat is a holder of the dropped file %s", file.object.ID)
							}
						}
						return nil
					})
					m.servers[0].holdings.edit(func(h *fakeHoldings) { h.missing = nil })
				}
			})
		})
	}
}

// The recovery samples of one auditor include a given chunk of the large file about one time in seven.
func TestEveryAuditorAsksAChunkThatWasAdmittedLostToAReader(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		server, file := m.servers[0], largeTestFile()
		for _, holder := range m.servers {
			holder.holdings.edit(func(h *fakeHoldings) { h.files[file.object.ID] = file })
		}
		m.commitEpoch([]testFile{file}, nil)
		time.Sleep(time.Minute)
		var askers sync.Map
		lost := challenge.Sample{ID: file.object.ID, Index: 1000}
		server.replaceHandler(func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
			if question, _ := challenge.Parse(request); slices.Contains(question.Samples, lost) {
				askers.Store(m.findIndex(from), true)
			}
			return server.service.handlePeerChallenge(ctx, from, request)
		})
		server.holdings.edit(func(h *fakeHoldings) { h.deleteFiles([]testFile{file}) })
		_, err := server.service.answerChallenge(m.t.Context(), challenge.New(server.service.key, server.service.incarnation, 1, []challenge.Sample{lost}), challenger{})
		require.NoError(m.t, err)
		m.waitForState(10*time.Second, audit.Unverified, 0)
		server.holdings.edit(func(h *fakeHoldings) { h.files[file.object.ID], h.missing = file, nil })
		m.waitForState(90*time.Second, audit.Verified, 0)
		m.keepState(40*time.Second, audit.Verified, 0)
		for _, auditor := range m.listAuditors(0) {
			if _, hasAsked := askers.Load(auditor); !hasAsked {
				m.t.Errorf("auditor=%d has not asked the lost chunk", auditor)
			}
		}
	})
}

func TestDelayDoublesWithEachLoss(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		for number, delay := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
			m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(testFiles()[40*number:][:40]) })
			m.waitForState(4*time.Minute, audit.Unverified, 0)
			m.keepState(delay-3*time.Second, audit.Unverified, 0)
			m.waitForState(25*time.Second, audit.Verified, 0)
		}
	})
}

func TestFalseVerdictsOfMinorityMakeOnlyTheirSignersUnverified(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		for index, outcome := range map[int]attestation.Outcome{1: attestation.OutcomeOpen, 2: attestation.OutcomeLoss, 3: attestation.OutcomeDuplicate} {
			m.servers[index].rewriteAttestation.Store(new(func(statement *attestation.Statement) {
				for position, verdict := range statement.Verdicts {
					file := testFiles()[rand.IntN(200)].object
					statement.Verdicts[position] = attestation.Verdict{Server: verdict.Server, Outcome: outcome, Samples: []challenge.Sample{
						{ID: file.ID}, {ID: file.ID, Index: 1 << 50}, {ID: file.ID, Index: -1}, {ID: content.ID{1}},
					}}
				}
			}))
		}
		honest := m.listRunning(1, 2, 3)
		m.keepState(150*time.Second, audit.Verified, honest...)
		m.servers[0].holdings.edit(func(h *fakeHoldings) {
			if h.scrubCount != 0 || m.lossCount.Load() != 0 || h.proofCount > 2000 {
				m.t.Errorf("scrubCount=%d lossCount=%d proofCount=%d, expected 0, 0 and at most 2000", h.scrubCount, m.lossCount.Load(), h.proofCount)
			}
		})
		m.keepState(100*time.Second, audit.Verified, honest...)
		m.requireCause(honest, audit.CauseFalseVerdicts, 1, 2, 3)
		for _, liar := range m.servers[1:4] {
			liar.rewriteAttestation.Store(nil)
		}
		m.waitForState(90*time.Second, audit.Verified, m.listRunning()...)
	})
}

func TestBrokenPublicURLAndFalseRepairProgressMakeServerUnverified(t *testing.T) {
	for expected, setFault := range map[audit.Cause]func(h *fakeHoldings, isOn bool){
		audit.CausePublicRead: func(h *fakeHoldings, isOn bool) { h.isPrivate = isOn },
		audit.CauseFalseProgress: func(h *fakeHoldings, isOn bool) {
			h.shards, h.repairs = attestation.NewShardSet(0, 1), []attestation.Repair{{Shard: 3, Cursor: 0xf << 60, Epoch: 1}}
			for _, file := range testFiles() {
				h.files[file.object.ID] = file
				if isOn && content.Shard(file.object.ID, testShardBits) == 3 {
					delete(h.files, file.object.ID)
				}
			}
		},
	} {
		t.Run(string(expected), func(t *testing.T) {
			runMesh(t, 8, func(m *testMesh) {
				m.servers[0].holdings.edit(func(h *fakeHoldings) { setFault(h, false) })
				m.keepState(45*time.Second, audit.Verified, 0)
				m.servers[0].holdings.edit(func(h *fakeHoldings) { setFault(h, true) })
				m.waitForState(45*time.Second, audit.Unverified, 0)
				if actual := m.getStatus(1, 0).Cause; actual != expected {
					m.t.Errorf("cause=%s, expected %s", actual, expected)
				}
				m.servers[0].holdings.edit(func(h *fakeHoldings) { setFault(h, false) })
				m.waitForState(25*time.Second, audit.Verified, 0)
			})
		})
	}
}

func TestServerThatLiesOnlyOnPlainRoutesStaysUnverified(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.liesOnPlainRoutes = true })
		m.waitForState(30*time.Minute, audit.Unverified, 0)
		m.keepState(5*time.Minute, audit.Unverified, 0)
	})
}

func TestSecondIncarnationIsDetectedWhenGossipRelaysOnlyIt(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		m.servers[0].rewriteAttestation.Store(new(func(statement *attestation.Statement) {
			statement.Incarnation, statement.Inventory.Shards = signing.Incarnation{1}, attestation.NewShardSet(0)
		}))
		honest := m.listRunning(0)
		isUnverified := func() error { return m.checkState(honest, audit.Unverified, []int{0}) }
		m.waitUntil(2*time.Minute, isUnverified)
		m.checkThroughout(4*time.Minute, isUnverified)
		if actual := m.getStatus(1, 0).Cause; actual != audit.CauseDuplicate {
			m.t.Errorf("cause=%s, expected %s", actual, audit.CauseDuplicate)
		}
	})
}

func TestOnlyMajorityIsInheritedAndMinorityCannotExtendIt(t *testing.T) {
	for _, outcome := range []attestation.Outcome{attestation.OutcomeProtocolViolation, attestation.OutcomeFalseProgress} {
		t.Run(outcome.String(), func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				file, honest := testFiles()[20], []int{0, 3}
				isVerified := func() error { return m.checkState(honest, audit.Verified, []int{0}) }
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.retract(file.object.ID) })
				time.Sleep(35 * time.Second)
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles([]testFile{file}) })
				m.servers[1].accuseFirstServer(outcome, file)
				m.restartServer(0)           // The server is briefly unverified, with the accusation as its only verdict.
				time.Sleep(45 * time.Second) // A pass from before the restart may precede a late verdict of an open challenge.
				m.checkThroughout(90*time.Second, isVerified)

				m.servers[2].accuseFirstServer(outcome, file)
				time.Sleep(90 * time.Second) // One round for the accusation, one for the inherited verdict, and their delivery.
				m.servers[2].rewriteAttestation.Store(nil)
				m.checkThroughout(8*time.Minute, func() error { return m.checkState(honest, audit.Unverified, []int{0}) })
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.fetches = outcome == attestation.OutcomeFalseProgress })
				m.waitUntil(4*time.Minute, isVerified)
				m.checkThroughout(time.Minute, isVerified)
			})
		})
	}
}

// Server 0 loses a receipted file and gets it back. Two of its 7 auditors list a file that it never held.
func TestFilesThatMinorityListsDoNotProlongFailure(t *testing.T) {
	runMesh(t, 8, func(m *testMesh) {
		victim, lost, foreign := m.servers[0].holdings, testFiles()[150], testFiles()[20]
		victim.edit(func(h *fakeHoldings) { h.retract(foreign.object.ID) })
		time.Sleep(time.Minute)
		victim.edit(func(h *fakeHoldings) { h.deleteFiles([]testFile{lost, foreign}) })
		for index, server := range m.servers { // The auditors' expiries then differ, as they do in a real mesh.
			server.gossip.clockOffset.Store(int64(index) * int64(400*time.Millisecond))
		}
		m.servers[1].accuseFirstServer(attestation.OutcomeFalseReceipt, foreign)
		m.servers[2].accuseFirstServer(attestation.OutcomeFalseReceipt, foreign)
		m.commitReceipts([]testFile{lost}, nil, 0)
		m.waitForState(2*time.Minute, audit.Unverified, 0)
		m.keepState(time.Minute, audit.Unverified, 0)
		victim.edit(func(h *fakeHoldings) { h.files[lost.object.ID] = lost })
		m.waitForState(45*time.Second, audit.Verified, 0)
		m.keepState(2*time.Minute, audit.Verified, 0)
	})
}
