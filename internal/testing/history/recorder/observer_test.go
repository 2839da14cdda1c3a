package recorder

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestOnlyItsOwnAnswerAtAnotherURLOfAPlannedHostRelocatesAServer(t *testing.T) {
	key := signing.PublicKey{1}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if err := json.NewEncoder(writer).Encode(protocol.StatusReport{Server: protocol.ServerReport{ID: key}}); err != nil {
			t.Error(err)
		}
	}))
	defer server.Close()
	for name, test := range map[string]struct {
		planned  testnet.Server
		expected bool
	}{
		"another URL":    {testnet.Server{ID: key, PublicURL: server.URL + "/planned"}, true},
		"planned URL":    {testnet.Server{ID: key, PublicURL: server.URL}, false},
		"another key":    {testnet.Server{PublicURL: server.URL + "/planned"}, false},
		"unplanned host": {testnet.Server{ID: key, PublicURL: strings.Replace(server.URL, "127.0.0.1", "planned.invalid", 1)}, false},
	} {
		r := &recorder{transport: &http.Transport{}, state: testnet.State{Servers: []testnet.Server{test.planned}}}
		if actual := r.isRelocated(t.Context(), 0, server.URL); actual != test.expected {
			t.Errorf("%s: isRelocated=%t, expected %t", name, actual, test.expected)
		}
	}
}
