package gateway

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
)

func TestACappedServerNamesAnotherHolderAndRedirectsOnlyOnRequest(t *testing.T) {
	for name, test := range map[string]struct {
		isUnclaimed                  bool
		redirectAtCap, expectsHolder bool
		publicURL, query             string
		expectedStatus               int
	}{
		"default":            {expectsHolder: true, expectedStatus: http.StatusTooManyRequests},
		"redirect":           {redirectAtCap: true, expectsHolder: true, expectedStatus: http.StatusTemporaryRedirect},
		"second redirect":    {redirectAtCap: true, query: "?" + redirectedQuery, expectsHolder: true, expectedStatus: http.StatusTooManyRequests},
		"no claimant":        {redirectAtCap: true, isUnclaimed: true, expectedStatus: http.StatusTooManyRequests},
		"from HTTPS to HTTP": {redirectAtCap: true, publicURL: "https://mirror.example.org", expectedStatus: http.StatusTooManyRequests},
	} {
		t.Run(name, func(t *testing.T) {
			catalog, data := newFakeCatalog(), generateData(1000)
			holder, capped := startServer(t, catalog), startServer(t, catalog, func(config *Config) {
				config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 1, UsageFile: filepath.Join(t.TempDir(), "usage")})
				config.RedirectAtCap, config.PublicURL = test.redirectAtCap, test.publicURL
				config.IsClaimant = func(signing.PublicKey, content.ID) bool { return !test.isUnclaimed }
			})
			catalog.setMirrors(capped, holder)
			holderURL := holder.URL + "/blake3/" + publish(catalog, "f", data, capped, holder).ID.String()
			actual := capped.fetch("GET", "/files/f"+test.query)
			if actual.status != test.expectedStatus || strings.Contains(string(actual.body), holderURL) != test.expectsHolder {
				t.Fatalf("status=%d body=%q, expected %+v", actual.status, actual.body, test)
			}
			if actual.status == http.StatusTemporaryRedirect {
				holder.expectBody(strings.TrimPrefix(actual.header.Get("Location"), holder.URL), data)
			}
		})
	}
}
