//go:build !race

package auditor

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// publishAroundGap certifies files in epochs 2 and 3. Server 0 lacks those of epoch 2, and attests that gap for every shard.
func (m *testMesh) publishAroundGap() (absent, later []testFile) {
	absent, later = testFiles()[150:170], testFiles()[170:190]
	m.servers[0].holdings.edit(func(h *fakeHoldings) {
		h.deleteFiles(absent)
		gap := attestation.EpochRange{First: 2, Last: 2}
		h.isSilent, h.gaps = true, map[uint32]attestation.EpochRange{0: gap, 1: gap, 2: gap, 3: gap}
	})
	m.commitEpoch(absent, nil)
	m.commitEpoch(later, nil)
	m.keepState(5*time.Minute, audit.Verified, 0)
	return absent, later
}

func TestServerWithAGapIsAnAuditedHolderOnBothSidesOfIt(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		absent, later := m.publishAroundGap()
		for _, file := range slices.Concat(testFiles()[:150], absent, later) {
			isAbsent := slices.ContainsFunc(absent, func(other testFile) bool { return other.object == file.object })
			if actual := m.isHolder(1, 0, file); actual == isAbsent {
				m.t.Errorf("isHolder=%t for isAbsent=%t", actual, isAbsent)
			}
		}
	})
}

func TestFilesOnEitherSideOfAGapAreSampled(t *testing.T) {
	for name, isBefore := range map[string]bool{"before": true, "after": false} {
		t.Run(name, func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				_, dropped := m.publishAroundGap()
				if isBefore {
					dropped = testFiles()[20:50]
				}
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(dropped) })
				m.waitForState(5*time.Minute, audit.Unverified, 0)
			})
		})
	}
}

func TestFalselyClosedGapEarnsNoCredit(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		absent, _ := m.publishAroundGap()
		m.servers[0].holdings.edit(func(h *fakeHoldings) { h.gaps = nil })
		m.checkThroughout(2*time.Minute, func() error {
			if m.isHolder(1, 0, absent[0]) {
				return errors.New("the server is an audited holder of a file that it lacks")
			}
			return nil
		})
		m.waitForState(time.Second, audit.Unverified, 0)
	})
}

func TestAuditorAttestsAStalledLedgerAfterTheMinimumInterval(t *testing.T) {
	runMesh(t, 3, func(m *testMesh) {
		var isFull atomic.Bool
		m.killServers(0)
		server := m.startServer(0, func(server *testServer) { server.service.config.IsLedgerFull = isFull.Load })
		for _, step := range []struct {
			isFull, expected bool
			delay            time.Duration
		}{{false, false, time.Minute}, {true, false, 8 * time.Second}, {true, true, 15 * time.Second}, {false, false, 15 * time.Second}} {
			isFull.Store(step.isFull)
			time.Sleep(step.delay)
			if latest, _ := m.servers[1].gossip.Latest(server.service.key); latest.Statement().LedgerStalled != step.expected {
				m.t.Errorf("ledgerStalled=%t after step=%+v", !step.expected, step)
			}
		}
	})
}

func TestRestartKeepsTheDurationOfAnUnverifiedServer(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		policy := &m.archive.Genesis.Policy
		m.killServers(0)
		time.Sleep(21 * time.Minute)
		m.restartAllServers(5 * time.Hour)
		time.Sleep(time.Minute)
		snapshot := m.servers[1].service.Snapshot()
		if actual := snapshot.Servers[0].MeasureUnverified(snapshot.Time, policy); actual < 19*time.Minute || actual > 23*time.Minute {
			m.t.Errorf("unverifiedDuration=%v, expected about 21m", actual)
		}
		m.startServer(0)
		m.waitForState(2*time.Minute, audit.Verified, 0)
		m.killServers(0)
		m.waitForState(2*time.Minute, audit.Unverified, 0)
		snapshot = m.servers[1].service.Snapshot()
		if actual := snapshot.Servers[0].MeasureUnverified(snapshot.Time, policy); actual > time.Minute {
			m.t.Errorf("unverifiedDuration=%v after the server was verified again, expected under 1m", actual)
		}
	})
}

// The server retains half of the IDs of its gap, and stores the files among them or does not.
func TestRetainedFilesAreSampledAndCredited(t *testing.T) {
	for _, test := range []struct {
		rangeCount           uint64
		isStored, isWithheld bool
	}{{1, true, false}, {1, false, false}, {1 << 16, true, false}, {1 << 16, false, false}, {1 << 16, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				files, later := m.publishAroundGap()
				var ranges []attestation.IDRange
				for index, width := uint64(0), (1<<39)/test.rangeCount; index < test.rangeCount; index++ {
					ranges = append(ranges, attestation.IDRange{First: index * width, Last: (index+1)*width - 1})
				}
				retained := attestation.EncodeIDRanges(ranges)
				if test.isWithheld { // Only server 1 gets the ranges, so most auditors sample none of their files.
					m.network.SetFilter(func(from, to signing.PublicKey, method string) bool {
						return method != methodRetained || m.findIndex(from)+m.findIndex(to) == 1
					})
				}
				m.servers[0].holdings.edit(func(h *fakeHoldings) {
					h.retained = retained
					for _, file := range files {
						if test.isStored && retained.Contains(file.object.ID) {
							h.files[file.object.ID] = file
						}
					}
				})
				time.Sleep(2 * time.Minute)
				isVerified := test.isStored || test.isWithheld
				m.checkThroughout(2*time.Minute, func() error {
					for _, file := range append(files[:len(files):len(files)], later[0]) {
						expected := (test.isStored && retained.Contains(file.object.ID)) || (isVerified && file.object == later[0].object)
						if actual := m.isHolder(1, 0, file); actual != expected {
							return fmt.Errorf("isHolder=%t for id=%s", actual, file.object.ID)
						}
					}
					return m.checkState(m.listRunning(), map[bool]audit.State{true: audit.Verified, false: audit.Unverified}[isVerified], []int{0})
				})
			})
		})
	}
}
