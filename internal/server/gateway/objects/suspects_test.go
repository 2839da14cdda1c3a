package objects_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestObjectReadsAndLookupsCarryTheSuspects(t *testing.T) {
	t.Parallel()
	const expected = "ff:20"
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.FormatSuspects = func() string { return expected } })
	object := gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(1000), server)
	for _, target := range []string{gatewaytest.FormatSpanTarget(object, content.Span{Length: object.Size}, 0), protocol.SmallQueryRoute + "query"} {
		if actual := server.Fetch(http.MethodGet, target).Header.Get(download.SuspectsHeader); actual != expected {
			t.Errorf("%s: suspects=%q, expected %q", target, actual, expected)
		}
	}
}
