//go:build !race

package auditor

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Server 0 has halted in a lost history, which added some files and retired others. The others have recovered from epoch 1.
func TestServersOfTwoGenerationsDoNotFailEachOther(t *testing.T) {
	runMesh(t, 3, func(m *testMesh) {
		added, retired, base := testFiles()[150:], testFiles()[20:100], m.epoch
		m.killServers(0, 1, 2)
		lost := base.advance(added, retired)
		members := newTestArchive(3, 3).Genesis.Members
		members.BaseEpochs = membership.BaseEpochs{1}
		m.epoch = newEpoch(members, membership.EpochsPerGeneration, maps.Clone(base.records))
		for _, index := range []int{1, 2} {
			m.startServer(index).holdings.edit(func(h *fakeHoldings) { h.deleteFiles(added) })
		}
		recovered := m.epoch
		m.epoch = lost
		m.startServer(0)
		time.Sleep(2 * time.Minute)
		m.checkThroughout(10*time.Minute, func() error {
			return errors.Join(m.checkState([]int{1, 2}, audit.Verified, []int{1, 2}), m.checkState([]int{1, 2}, audit.Unverified, []int{0}))
		})
		m.requireCause([]int{1, 2}, audit.CauseBehind, 0)
		m.requireOutcomeCount(attestation.OutcomeLoss, 0)
		m.requireOutcomeCount(attestation.OutcomeOpen, 0)
		m.epoch = recovered
		m.restartServer(0)
		m.waitForState(30*time.Second, audit.Verified, 0)
	})
}
