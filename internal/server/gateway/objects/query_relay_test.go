package objects_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestLookupRelaysOnlyWhatAnObjectReadWouldSend(t *testing.T) {
	t.Parallel()
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(1000) // One group has no proof.
	holder := gatewaytest.StartServer(t, catalog)
	object := gatewaytest.Publish(catalog, "f", data, holder)
	catalog.SetMirrors(holder)
	answer := signing.Encode(protocol.Answer{Routing: &protocol.Routing{Relay: &protocol.RelayOffer{Path: "f", ObjectID: object.ID}}})
	relay := gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(answer) })
	})
	route, relayed := protocol.SmallQueryRoute+"query?", slices.Concat(answer, data)

	relay.ExpectBody(route+protocol.FormatRelayParameters(object.Size-1), answer)
	relay.ExpectBody(route+protocol.FormatRelayParameters(object.Size), relayed)
	relay.ExpectBody(route+protocol.RoutingParameter, answer)

	blocked, err := blocklist.Parse([]string{"f"})
	require.NoError(t, err)
	relay.Gateway.Reader.SetBlocked(blocked)
	relay.ExpectBody(route+protocol.FormatRelayParameters(object.Size), answer)
	relay.Gateway.Reader.SetBlocked(nil)
	relay.ExpectBody(route+protocol.FormatRelayParameters(object.Size), relayed)

	catalog.Commit("f", nil)
	relay.ExpectBody(route+protocol.FormatRelayParameters(object.Size), answer)
}
