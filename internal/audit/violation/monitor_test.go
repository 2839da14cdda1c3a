package violation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport/transporttest"
)

var (
	violator, receiver = signing.PublicKey{1}, signing.PublicKey{2}
	errViolation       = errors.New("violation")
)

func requireFlag(t *testing.T, m *Monitor, expected error) {
	t.Helper()
	if actual := m.CheckPeer(violator); !errors.Is(actual, expected) {
		t.Fatalf("CheckPeer(violator) = %v, expected %v", actual, expected)
	}
	if actual := m.CheckPeer(receiver); actual != nil {
		t.Fatalf("CheckPeer(receiver) = %v, expected nil", actual)
	}
}

func TestThirdViolationFlagsPeerUntilOnePeriodAfterTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMonitor(membership.DefaultPolicy())
		for range 20 { // Violations that are a period apart never add up.
			m.ReportViolation(violator, errViolation)
			requireFlag(t, m, nil)
			time.Sleep(10 * time.Minute)
		}
		for range 2 {
			m.ReportViolation(violator, errViolation)
			requireFlag(t, m, nil)
		}
		for range 1000 {
			m.ReportViolation(violator, errViolation)
			requireFlag(t, m, errViolation)
		}
		time.Sleep(10*time.Minute - time.Second)
		requireFlag(t, m, errViolation)
		time.Sleep(time.Second)
		requireFlag(t, m, nil)
	})
}

func TestRepeatsOfAnInvalidMessageAreOneViolation(t *testing.T) {
	m := NewMonitor(membership.DefaultPolicy())
	for index := range 100 {
		m.ReportInvalidMessage(violator, []byte{byte(index % 2)}, errViolation)
	}
	requireFlag(t, m, nil)
	m.ReportInvalidMessage(violator, []byte{2}, errViolation)
	requireFlag(t, m, errViolation)
}

func TestOnlyFloodOfWatchedMethodsFlagsPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, mesh := NewMonitor(membership.DefaultPolicy()), transporttest.NewMesh()
		defer mesh.Close()
		sender, network := mesh.Join(violator), m.WatchNetwork(mesh.Join(receiver), "watched/1")
		for _, method := range []string{"watched/1", "other/1"} {
			network.Handle(method, transport.Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) { return nil, nil })
		}
		sendRequests := func(method string, requestCount int, interval time.Duration) {
			for range requestCount {
				if _, err := sender.Call(t.Context(), receiver, method, nil); err != nil {
					t.Fatal(err)
				}
				time.Sleep(interval)
			}
		}
		sendRequests("other/1", 2*maxRequestCount, 0)
		sendRequests("watched/1", maxRequestCount, 0) // A backlog after a pause.
		sendRequests("watched/1", 2*maxRequestCount, 20*time.Millisecond)
		requireFlag(t, m, nil)
		sendRequests("watched/1", 2*maxRequestCount, 5*time.Millisecond)
		requireFlag(t, m, errFlood)
	})
}

func TestInheritedFlagLastsOnePeriodAtMostAndOneViolationRenewsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMonitor(membership.DefaultPolicy())
		m.FlagPeer(violator, -time.Second)
		m.ReportViolation(violator, errViolation)
		requireFlag(t, m, nil)
		m = NewMonitor(membership.DefaultPolicy())
		m.FlagPeer(violator, time.Hour)
		m.FlagPeer(violator, time.Second)
		if actual := time.Until(m.GetFlagExpiry(violator)); actual != m.period {
			t.Errorf("the flag lasts %v, expected %v", actual, m.period)
		}
		time.Sleep(m.period - time.Second)
		requireFlag(t, m, errInherited)
		m.ReportViolation(violator, errViolation)
		time.Sleep(m.period - time.Second)
		requireFlag(t, m, errViolation)
		time.Sleep(time.Second)
		requireFlag(t, m, nil)
	})
}
