package gateway

import (
	"net/http"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestLookupRelaysOnlyWhatAnObjectReadWouldSend(t *testing.T) {
	t.Parallel()
	catalog, data := newFakeCatalog(), generateData(1000) // One group has no proof.
	holder := startServer(t, catalog)
	object := publish(catalog, "f", data, holder)
	catalog.setMirrors(holder)
	answer := signing.Encode(protocol.Answer{Routing: &protocol.Routing{Relay: &protocol.RelayOffer{Path: "f", ObjectID: object.ID}}})
	relay := startServer(t, catalog, func(config *Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(answer) })
	})
	route, relayed := protocol.SmallQueryRoute+"query?", slices.Concat(answer, data)

	relay.expectBody(route+protocol.FormatRelayParameters(object.Size-1), answer)
	relay.expectBody(route+protocol.FormatRelayParameters(object.Size), relayed)
	relay.expectBody(route+protocol.RoutingParameter, answer)

	blocked, err := blocklist.Parse([]string{"f"})
	if err != nil {
		t.Fatal(err)
	}
	relay.gateway.SetBlocked(blocked)
	relay.expectBody(route+protocol.FormatRelayParameters(object.Size), answer)
	relay.gateway.SetBlocked(nil)
	relay.expectBody(route+protocol.FormatRelayParameters(object.Size), relayed)

	catalog.commit("f", nil)
	relay.expectBody(route+protocol.FormatRelayParameters(object.Size), answer)
}
