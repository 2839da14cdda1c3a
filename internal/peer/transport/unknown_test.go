package transport

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestOnePrefixCannotTakeEveryUnknownLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, flooding := newUnknownLinkLimiter(), netip.MustParsePrefix("192.0.2.0/24")
		for range 10 * maxUnknownLinkCount {
			limiter.tryAcquire(flooding)
		}
		if !limiter.tryAcquire(netip.MustParsePrefix("198.51.100.0/24")) {
			t.Fatal("another prefix is refused")
		}
		limiter.release(flooding)
		isEarly := limiter.tryAcquire(flooding)
		time.Sleep(2 * time.Second)
		if isLater := limiter.tryAcquire(flooding); isEarly || !isLater {
			t.Errorf("tryAcquire = %t at once and %t after 2s, expected false and true", isEarly, isLater)
		}
	})
}

func TestPanicInAHandlerFailsOnlyItsCall(t *testing.T) {
	first, second := startPair(t)
	second.Handle("test.panic/1", Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) { panic("test") })
	_, err := first.Call(t.Context(), second.self, "test.panic/1", nil)
	if _, isRemote := errors.AsType[*RemoteError](err); !isRemote {
		t.Errorf("Call = %v, expected a RemoteError", err)
	}
	first.requireEcho(t, second)
}
