package gateway

import "testing"

func TestNameInAHashURLNeverChangesItsBytes(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	target := "/blake3/" + publish(catalog, "d/a b.csv", []byte("first"), server).ID.String()
	publish(catalog, "other.csv", []byte("second"), server)
	for query, expected := range map[string]string{
		"?epoch=1&path=d/a%20b.csv": `inline; filename="a b.csv"`, "?epoch=2&path=other.csv": "", "?epoch=9&path=d/a%20b.csv": "",
	} {
		actual := server.fetch("GET", target+query)
		if string(actual.body) != "first" || actual.header.Get("Content-Disposition") != expected {
			t.Errorf("GET %s = %q with %v, expected Content-Disposition %q", query, actual.body, actual.header, expected)
		}
	}
}
