package gateway

import (
	"net/http"
	"testing"
	"time"
)

// RFC 9110, section 8.8.2.1. A cache that stored a future date would never see a replacement.
func TestLastModifiedIsNeverInTheFuture(t *testing.T) {
	described := describeFile(File{Path: "f", ModifiedUnix: time.Now().AddDate(1, 0, 0).Unix()}, ByPath, time.Unix(1_000_000, 0))
	if expected := time.Unix(1_000_000, 0).UTC().Format(http.TimeFormat); described.lastModified != expected {
		t.Errorf("Last-Modified=%q, expected %q", described.lastModified, expected)
	}
}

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
