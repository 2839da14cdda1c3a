package gateway

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueSteadyListingReadersRefuseAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, refusedCount := newConnectionTable(), 0
		for index := range byte(100) {
			reader := &clientSocket{table: table, client: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, index}), 32)}
			if reader.chargeResponse(streamedListingBytes) != nil {
				refusedCount++
			}
		}
		knownissue.ExpectFailure(t, refusedCount == 0, "refusedCount=%d of 100 clients that each read one large listing", refusedCount)
	})
}
