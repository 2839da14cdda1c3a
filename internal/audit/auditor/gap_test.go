//go:build !race

package auditor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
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

// newHalfRanges returns rangeCount ranges that hold the lower half of the IDs, each without its last trimmedCount prefixes.
func newHalfRanges(rangeCount, trimmedCount uint64) attestation.IDRanges {
	var ranges []attestation.IDRange
	for index, width := uint64(0), (1<<63)/rangeCount; index < rangeCount; index++ {
		ranges = append(ranges, attestation.IDRange{First: index * width, Last: (index+1)*width - 1 - trimmedCount})
	}
	return attestation.EncodeIDRanges(ranges)
}

// retainFiles makes server attest retained, and store those of files that it holds.
func (m *testMesh) retainFiles(server int, retained attestation.IDRanges, files []testFile) (stored []testFile) {
	m.servers[server].holdings.edit(func(h *fakeHoldings) {
		gap := attestation.EpochRange{First: 2, Last: 2}
		h.isSilent, h.gaps, h.retained = true, map[uint32]attestation.EpochRange{0: gap, 1: gap, 2: gap, 3: gap}, retained
		for _, file := range files {
			if retained.Contains(file.object.ID) {
				h.files[file.object.ID], stored = file, append(stored, file)
			}
		}
	})
	return stored
}

func TestLargeInventoriesOfOtherServersHideNoHolder(t *testing.T) {
	runMesh(t, 10, func(m *testMesh) {
		files, _ := m.publishAroundGap()
		for server := 2; server < 10; server++ {
			m.retainFiles(server, newHalfRanges(1<<16, uint64(server)), files)
		}
		time.Sleep(time.Minute)
		stored := m.retainFiles(0, newHalfRanges(1<<16, 0), files)
		time.Sleep(2 * time.Minute)
		for _, file := range stored {
			if !m.isHolder(1, 0, file) {
				m.t.Errorf("server 0 is no holder of id=%s, which it stores", file.object.ID)
			}
		}
	})
}

func TestHolderIsUnknownWithoutItsPages(t *testing.T) {
	for name, isCutOff := range map[string]func(server int) bool{
		"from the observer":  func(server int) bool { return server == 1 },
		"from most auditors": func(server int) bool { return server != 1 },
	} {
		t.Run(name, func(t *testing.T) {
			runMesh(t, 4, func(m *testMesh) {
				files, _ := m.publishAroundGap()
				m.network.SetFilter(func(from, to signing.PublicKey, method string) bool {
					return method != methodPage || !isCutOff(m.findIndex(from)+m.findIndex(to))
				})
				stored := m.retainFiles(0, newHalfRanges(1<<16, 0), files)
				time.Sleep(3 * time.Minute)
				describeHolders := func() (operatorCount, unknownCount int) {
					report := audit.DescribeHolders(audit.NewResolver(m.t.Context(), m.servers[1].service.Snapshot(), audit.QueryWaitLimit), stored[0].object, 2)
					return report.OperatorCount, report.UnknownOperatorCount
				}
				if operatorCount, unknownCount := describeHolders(); operatorCount != 3 || unknownCount != 1 {
					m.t.Errorf("operatorCount=%d unknownCount=%d, expected 3 and 1", operatorCount, unknownCount)
				}
				m.network.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
				time.Sleep(2 * time.Minute)
				if operatorCount, unknownCount := describeHolders(); operatorCount != 4 || unknownCount != 0 {
					m.t.Errorf("operatorCount=%d unknownCount=%d with the pages, expected 4 and 0", operatorCount, unknownCount)
				}
			})
		})
	}
}

// withholdPageOfDroppedFile makes server 0 claim, in pages, about 85 files of epochs 1 and 2. It lacks one, which an audit draws
// about one time in 8, and sends every page but the one that claims it. That file is the empty one, so no trial for outsourcing draws it.
func (m *testMesh) withholdPageOfDroppedFile() (dropped testFile) {
	m.publishAroundGap()
	dropped, retained := testFiles()[0], newHalfRanges(1<<16, 0)
	for offset := 0; offset < len(retained); offset += 8 {
		retained[offset] |= dropped.object.ID[0] & 0x80 // Selects the half of the IDs that has dropped.
	}
	m.retainFiles(0, retained, testFiles()[:170])
	m.servers[0].holdings.edit(func(h *fakeHoldings) {
		gap := attestation.EpochRange{First: 1, Last: 2}
		h.gaps = map[uint32]attestation.EpochRange{0: gap, 1: gap, 2: gap, 3: gap}
		h.deleteFiles([]testFile{dropped})
	})
	attested, pages := attestation.Paginate(m.servers[0].holdings.Inventory(), testShardBits)
	var leaf signing.Hash
	_, _ = attestation.ResolveCoverage(&attested, dropped.object.ID, 1, testShardBits, func(hash signing.Hash) (*attestation.Page, error) {
		leaf = hash
		return attestation.ParsePage(hash, pages[hash])
	})
	service := m.servers[0].service
	service.config.Network.Handle(methodPage, transport.Options{MaxBytes: attestation.MaxPageRequestBytes}, func(ctx context.Context, from signing.PublicKey, encoded []byte) ([]byte, error) {
		if request, _ := signing.Decode[attestation.PageRequest](encoded); request.Hash == leaf {
			return nil, errUnknownPage
		}
		return service.Pages.handlePeerRequest(ctx, from, encoded)
	})
	return dropped
}

// denyCredit fails if server 0 is an audited holder of dropped at any time in duration. It uses the view of that server, which has every page.
func (m *testMesh) denyCredit(duration time.Duration, dropped testFile) {
	m.checkThroughout(duration, func() error {
		if m.isHolder(0, 0, dropped) {
			return errors.New("server 0 is an audited holder of the file that it has dropped")
		}
		return nil
	})
}

func TestWithheldPageCostsTheCreditOfAllPages(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		dropped := m.withholdPageOfDroppedFile()
		time.Sleep(time.Hour)
		m.denyCredit(10*time.Minute, dropped)
		for _, file := range testFiles()[:170] {
			if m.isHolder(0, 0, file) {
				m.t.Errorf("server 0 is an audited holder of id=%s, which only its pages can claim", file.object.ID)
			}
		}
		m.keepState(time.Second, audit.Verified, 0)
	})
}

// The server withdraws its pages, passes the recovery samples on its other files, and attests the same pages again.
// One recovery sample among its 85 files misses as often as the default 300 do among 25,000.
func TestWithdrawalAndNewClaimRestoreNoCreditForADroppedFile(t *testing.T) {
	policy := membership.DefaultPolicy()
	policy.ShardBits, policy.RecoverySampleCount = testShardBits, 1
	runArchive(t, membershiptest.NewCustom(4, 4, policy, func(*membership.Founding) {}), 25*time.Second, func(m *testMesh) {
		dropped := m.withholdPageOfDroppedFile()
		time.Sleep(time.Hour)
		retained := m.servers[0].holdings.Inventory().Retained
		for range 2 {
			for _, attested := range []attestation.IDRanges{nil, retained} {
				m.servers[0].holdings.edit(func(h *fakeHoldings) { h.retained = attested })
				m.denyCredit(2*time.Minute, dropped)
			}
		}
	})
}

// The server withdraws its pages, fetches every file, and closes its gap.
func TestReclaimedFilesAreCreditedAfterTheRecoverySamples(t *testing.T) {
	runMesh(t, 4, func(m *testMesh) {
		dropped, holdings := m.withholdPageOfDroppedFile(), m.servers[0].holdings
		time.Sleep(time.Hour)
		holdings.edit(func(h *fakeHoldings) { h.retained = nil })
		m.denyCredit(2*time.Minute, dropped)
		holdings.edit(func(h *fakeHoldings) {
			for _, file := range testFiles() {
				h.files[file.object.ID] = file
			}
			h.gaps, h.proofCount = nil, 0
		})
		time.Sleep(2 * time.Minute)
		var proofCount int
		holdings.edit(func(h *fakeHoldings) { proofCount = h.proofCount })
		expected := len(m.listAuditors(0)) * m.archive.Genesis.Policy.RecoverySampleCount
		if isHolder := m.isHolder(1, 0, dropped); !isHolder || proofCount < expected {
			m.t.Errorf("isHolder=%t after proofCount=%d, expected an audited holder after at least %d proofs", isHolder, proofCount, expected)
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
				retained := newHalfRanges(test.rangeCount, 0)
				if test.isWithheld { // Only server 1 gets the pages, so most auditors sample none of their files.
					m.network.SetFilter(func(from, to signing.PublicKey, method string) bool {
						return method != methodPage || m.findIndex(from)+m.findIndex(to) == 1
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
