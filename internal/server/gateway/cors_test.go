package gateway

import (
	"net/http"
	"testing"
)

func TestEveryRouteAllowsOtherOrigins(t *testing.T) {
	server := startServer(t, newFakeCatalog())
	for _, target := range []string{"/", "/archive.json", "/v1/epoch", "/v1/evidence", "/files/absent"} {
		for _, method := range []string{"GET", "POST", "OPTIONS"} {
			actual := server.fetch(method, target)
			isPreflightAnswered := actual.status == http.StatusNoContent && actual.header.Get("Access-Control-Allow-Headers") != ""
			if origins := actual.header.Values("Access-Control-Allow-Origin"); len(origins) != 1 || origins[0] != "*" || isPreflightAnswered != (method == "OPTIONS") {
				t.Errorf("%s %s = %d with %v, expected one permission for every origin", method, target, actual.status, actual.header)
			}
		}
	}
}
