package auditor

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

func TestNewAuditorsRequireTheFilesOfARecentReceipt(t *testing.T) {
	const cheat, substitute, replaced = 0, 1, 2
	runMeshOf(t, 32, 32, 45*time.Second, func(m *testMesh) {
		files := testFiles()[150:160]
		m.servers[cheat].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		m.commitReceipts(files, nil, cheat, substitute, replaced)
		time.Sleep(5 * time.Second)
		m.servers[replaced].holdings.edit(func(h *fakeHoldings) { h.deleteFiles(files) })
		m.restartServer(replaced)
		m.killServers(slices.DeleteFunc(m.listAuditors(cheat), func(index int) bool { return index <= replaced })...)
		time.Sleep(4 * time.Minute)
		m.requireCause(m.listRunning(), audit.CauseFalseReceipt, cheat)
		m.keepState(time.Minute, audit.Verified, m.listRunning(cheat)...)
	})
}
