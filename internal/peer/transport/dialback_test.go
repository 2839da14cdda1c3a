package transport

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestCheckInboundNeedsAnotherOperatorToReachTheAddress(t *testing.T) {
	first, second := startPair(t)
	first.requireEcho(t, second)
	if err := first.CheckInbound(t.Context(), first.config.Listener.Addr().String()); err != nil {
		t.Errorf("CheckInbound(own address) = %v, expected nil", err)
	}
	for _, address := range []string{second.config.Listener.Addr().String(), "missing-port"} {
		if first.CheckInbound(t.Context(), address) == nil {
			t.Errorf("CheckInbound(%q) = nil, expected an error", address)
		}
	}
	second.requireEcho(t, first)
}

func TestCheckInboundAcceptsAPeerWithoutTheMethodOnlyInFormat1(t *testing.T) {
	for _, archive := range []membershiptest.Archive{membershiptest.NewFormat1(2, 2), membershiptest.New(2, 2)} {
		members := archive.Genesis.Members
		first, second := startServer(t, archive.ServerKeys[0], members), startServer(t, archive.ServerKeys[1], members)
		first.learnAddress(second)
		second.methods.Delete(methodDialBack)
		if err := first.CheckInbound(t.Context(), first.config.Listener.Addr().String()); (err != nil) != members.HasFormat(2) {
			t.Errorf("format=%d: CheckInbound = %v", members.Format, err)
		}
	}
}
