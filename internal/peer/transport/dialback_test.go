package transport

import (
	"testing"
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
