package gateway

import "testing"

// RFC 9110, sections 13.1.1 and 13.1.2, for a representation without an entity tag.
func TestGeneratedDocumentsEvaluatePreconditions(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	catalog.setMirrors(server)
	publish(catalog, "f", []byte("x"), server)
	for _, target := range []string{"/files/", "/metalink/f"} {
		for field, expected := range map[[2]string]int{
			{"If-Match", "*"}: 200, {"If-Match", `"tag",`}: 412, {"If-None-Match", "*"}: 304, {"If-None-Match", `"tag",`}: 200,
		} {
			if actual := server.fetch("GET", target, field[:]...).status; actual != expected {
				t.Errorf("%s with %q: status=%d, expected %d", target, field, actual, expected)
			}
		}
	}
}
