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

// A retracted surplus copy needs no transfer, so it is claimed again without the wait.
func TestShardIsAtRiskWhileItsFifthCopyWaits(t *testing.T) {
	s := newScenario(20, 20)
	s.disconnect(0, 1, 2)
	s.advance(0)
	s.requireRepairers(t)
	if !s.plans[s.ranked[7].Index].AtRisk.Contains(testShard) {
		t.Error("AtRisk lacks a shard with 4 holders")
	}
}

// The cheats attest in every round, and change the cause of their failure, but pass no audit.
func TestChangingCausesDoNotExtendATransientOutage(t *testing.T) {
	s := newScenario(20, 20)
	s.disconnect(0, 1, 2)
	for round := range 12 {
		s.requireRepairers(t)
		for _, server := range s.ranked[:3] {
			server.Cause, server.AttestedAt = transientCauses[round%len(transientCauses)], s.now
		}
		s.advance(30 * time.Second)
	}
	s.requireRepairers(t, 7)
}

// The cheats pass their audits every 5 minutes, so each of their outages is transient.
func TestFlappingHoldersDoNotDelayARepairBelowFourHolders(t *testing.T) {
	s := newScenario(20, 20)
	for range 4 {
		s.hold(0, 1, 2)
		s.advance(0)
		s.disconnect(0, 1, 2)
		s.advance(5 * time.Minute)
	}
	s.disconnect(3)
	s.advance(0)
	s.requireUrgent(t, 7)
	s.requireRepairers(t, 7, 8)
}

func TestUnauditedFourthHolderDelaysARepairOnlyForTheGracePeriod(t *testing.T) {
	s := newScenario(20, 20)
	s.disconnect(0, 1, 2)
	s.ranked[3].Audited = attestation.Inventory{}
	s.advance(s.policy.ReceiptGracePeriod)
	s.requireRepairers(t, 3, 7)
}

// Two servers without a copy take turns to claim the shard and disconnect, so one outage is always transient.
func TestOverlappingOutagesDelayAFifthCopyForSixMinutesInAll(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2)
	for round := range 3 {
		s.requireRepairers(t)
		s.claim(10 + round%2)
		s.disconnect(10 + round%2)
		s.advance(2 * time.Minute)
	}
	s.requireRepairers(t, 7)
}
