package repair

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func (s *scenario) disconnect(ranks ...int) {
	s.fail(ranks...)
	for _, rank := range ranks {
		s.ranked[rank].Cause, s.ranked[rank].AttestedAt = audit.CauseOffline, s.now
	}
}

func TestFifthCopyWaitsSixMinutesForAnOfflineHolder(t *testing.T) {
	s := newScenario(20, 20)
	s.disconnect(0, 1, 2)
	s.publish() // The offline holders lack the new files.
	s.hold(3, 4, 5, 6)
	s.advance(6*time.Minute - 2*time.Second)
	s.requireRepairers(t)
	s.advance(2 * time.Second)
	s.requireRepairers(t, 7)
}

func TestRepairBelowFourHoldersWaitsForNoOfflineHolder(t *testing.T) {
	s := newScenario(20, 20)
	s.disconnect(0, 1, 2)
	s.advance(time.Minute)
	s.disconnect(3)
	s.advance(0)
	s.requireUrgent(t, 7)
	s.requireRepairers(t, 7, 8)
}

func TestFifthCopyWaitsOnlyForAHolderThatMayReturnWithItsCopy(t *testing.T) {
	for name, modify := range map[string]func(*audit.ServerStatus){
		"audit loss":      func(server *audit.ServerStatus) { server.Cause = audit.CauseLoss },
		"empty disk":      func(server *audit.ServerStatus) { server.Claimed = attestation.Inventory{} },
		"adopted links":   func(server *audit.ServerStatus) { server.ShardFlags.Linked = attestation.NewShardSet(testShard) },
		"old attestation": func(server *audit.ServerStatus) { server.AttestedAt = server.AttestedAt.Add(-10 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(20, 20)
			s.disconnect(0, 1, 2)
			for _, server := range s.ranked[:3] {
				modify(server)
			}
			s.advance(0)
			s.requireRepairers(t, 7)
		})
	}
}
