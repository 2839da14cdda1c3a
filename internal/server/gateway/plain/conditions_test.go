package plain_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

// RFC 9110, sections 13.1.1 and 13.1.2, for a representation without an entity tag.
func TestGeneratedDocumentsEvaluatePreconditions(t *testing.T) {
	catalog := gatewaytest.NewCatalog()
	server := gatewaytest.StartServer(t, catalog)
	catalog.SetMirrors(server)
	gatewaytest.Publish(catalog, "f", []byte("x"), server)
	for _, target := range []string{"/files/", "/metalink/f"} {
		for field, expected := range map[[2]string]int{
			{"If-Match", "*"}: 200, {"If-Match", `"tag",`}: 412, {"If-None-Match", "*"}: 304, {"If-None-Match", `"tag",`}: 200,
		} {
			if actual := server.Fetch("GET", target, field[:]...).Status; actual != expected {
				t.Errorf("%s with %q: status=%d, expected %d", target, field, actual, expected)
			}
		}
	}
}
