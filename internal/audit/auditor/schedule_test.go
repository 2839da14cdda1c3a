package auditor

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

func TestSilentOperatorsOfOneSubnetDelayNoOtherAudit(t *testing.T) {
	const honestCount, serverCount = 6, 706
	archive := newCustomArchive(serverCount, serverCount, func(founding *membership.Founding) {
		for operator := honestCount; operator < serverCount; operator++ {
			founding.Operators[operator].Prefix = "203.0.113.0/24"
		}
	})
	servers := audit.Evaluate(archive.Genesis.Members, archive.Genesis.Policy, nil, nil, time.Now()).Servers
	service := &Service{schedule: newSchedule(archive.Genesis.Policy)}
	for _, silent := range servers[honestCount:] {
		if service.hasCapacity(silent) {
			service.schedule.addRunningCount(silent, 1)
		}
	}
	if !service.hasCapacity(servers[0]) {
		t.Errorf("one subnet has runningCount=%d, which leaves none for another server", service.schedule.runningCount)
	}
}

func TestFourSilentOperatorsLeaveEachOtherOneAnAuditSlot(t *testing.T) {
	genesis := newTestArchive(5, 5*maxOperatorRunningCount).Genesis
	servers := audit.Evaluate(genesis.Members, genesis.Policy, nil, nil, time.Now()).Servers
	service := &Service{schedule: newSchedule(genesis.Policy)}
	for _, silent := range servers {
		if silent.OperatorIndex != servers[0].OperatorIndex && service.hasCapacity(silent) {
			service.schedule.addRunningCount(silent, 1)
		}
	}
	for _, expected := range []bool{true, false} {
		if actual := service.hasCapacity(servers[0]); actual != expected {
			t.Errorf("hasCapacity=%t at runningCount=%d, expected %t", actual, service.schedule.runningCount, expected)
		}
		service.schedule.addRunningCount(servers[0], 1)
	}
}
