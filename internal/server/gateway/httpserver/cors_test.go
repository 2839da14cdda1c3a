package httpserver_test

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestEveryRouteAllowsOtherOrigins(t *testing.T) {
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog())
	for _, target := range []string{"/", "/archive.json", "/v1/epoch", "/v1/evidence", "/files/absent"} {
		for _, method := range []string{"GET", "POST", "OPTIONS"} {
			actual := server.Fetch(method, target)
			isPreflightAnswered := actual.Status == http.StatusNoContent && actual.Header.Get("Access-Control-Allow-Headers") != ""
			if origins := actual.Header.Values("Access-Control-Allow-Origin"); len(origins) != 1 || origins[0] != "*" || isPreflightAnswered != (method == "OPTIONS") {
				t.Errorf("%s %s = %d with %v, expected one permission for every origin", method, target, actual.Status, actual.Header)
			}
		}
	}
}
