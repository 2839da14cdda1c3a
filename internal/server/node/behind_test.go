package node

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

func TestServerThatStaysBehindIsNotReady(t *testing.T) {
	for cause, expected := range map[audit.Cause]bool{audit.CauseBehind: false, audit.CauseAwaitingAudit: true} {
		if actual := convertAuditStatus(&audit.ServerStatus{State: audit.Unverified, Cause: cause}).isReady(); actual != expected {
			t.Errorf("cause=%s: isReady=%t, expected %t", cause, actual, expected)
		}
	}
}
