package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestControlRoutesNeedTheTokenOfThisServer(t *testing.T) {
	n, routes := &node{key: membershiptest.DeriveKey("server")}, http.NewServeMux()
	n.setStopCause(errors.New("the server is starting"))
	n.registerControlRoutes(routes)
	fetchNonce := func(routes *http.ServeMux) (nonce string) {
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, ControlNonceRoute, nil))
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &nonce))
		return nonce
	}
	earlierProcess := http.NewServeMux()
	n.registerControlRoutes(earlierProcess)
	for authorization, expected := range map[string]int{
		"": http.StatusForbidden,
		"Bearer " + DeriveControlToken(membershiptest.DeriveKey("other"), fetchNonce(routes)): http.StatusForbidden,
		"Bearer " + DeriveControlToken(n.key, fetchNonce(earlierProcess)):                     http.StatusForbidden,
		"Bearer " + DeriveControlToken(n.key, fetchNonce(routes)):                             http.StatusServiceUnavailable,
	} {
		for _, route := range []string{ControlDrainRoute, ControlScrubRoute, ControlAdoptRoute, ControlReloadRoute} {
			request, response := httptest.NewRequest(http.MethodPost, route, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", authorization)
			routes.ServeHTTP(response, request)
			if response.Code != expected {
				t.Errorf("POST %s with authorization=%q: status=%d, expected %d", route, authorization, response.Code, expected)
			}
		}
	}
}

func TestTaskFailsWhenTheServicesAreStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping := make(chan struct{})
		close(stopping)
		s := &Services{tasks: make(chan func(context.Context)), stopping: stopping}
		if err := s.runTask(t.Context(), func(context.Context) error { return nil }); !errors.Is(err, errServicesStopping) {
			t.Errorf("runTask = %v, expected errServicesStopping", err)
		}
	})
}

// fetchHistoryError starts the server of m, and returns the HistoryError of its status.
func (m *machine) fetchHistoryError() string {
	running := m.start(Options{})
	m.waitUntil("the services run", func() bool { return running.services.Load() != nil })
	status, err := running.buildControlStatus(m.t.Context(), running.services.Load())
	m.require(err)
	return status.(ControlStatus).HistoryError
}

func TestStatusOfASoleVoterWithoutItsAnchorNamesTheRecovery(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.require(os.Remove(m.getAnchorPath()))
	for range 2 { // The anchor that the first start writes does not make the second intact.
		running := m.start(Options{})
		m.waitUntil("the status names the command", func() bool { return strings.Contains(running.describeNodeStatus().Remedy, "Saving has stopped") })
		running.stop()
	}
}

func TestLedgerThatContradictsItsAnchorHaltsAcrossRestartsAndIsKept(t *testing.T) {
	t.Parallel()
	m := createMachine(t)
	m.copyTo(t).editLedger(func(l *ledgertest.Ledger) {
		m.require(trustfile.Anchor{ArchiveID: soleArchive.ID, Checkpoint: l.Advance().Checkpoint()}.Save(m.getAnchorPath()))
	})
	m.editLedger(func(l *ledgertest.Ledger) { l.Publish(map[string][]byte{"fork": nil}); l.Advance() })
	running := m.start(Options{})
	m.waitUntil("the server halts", func() bool { return strings.Contains(m.readLog(), "msg=halting") })
	running.stop()
	if actual := m.fetchHistoryError(); !strings.Contains(actual, "mirrormesh recover") || len(m.listPaths("ledger.abandoned*")) > 0 {
		t.Errorf("HistoryError=%q, expected it to name the command, and no abandoned ledger", actual)
	}
}
