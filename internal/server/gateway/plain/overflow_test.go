package plain_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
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
		"second redirect":    {redirectAtCap: true, query: "?" + download.RedirectedQuery, expectsHolder: true, expectedStatus: http.StatusTooManyRequests},
		"no claimant":        {redirectAtCap: true, isUnclaimed: true, expectedStatus: http.StatusTooManyRequests},
		"from HTTPS to HTTP": {redirectAtCap: true, publicURL: "https://mirror.example.org", expectedStatus: http.StatusTooManyRequests},
	} {
		t.Run(name, func(t *testing.T) {
			catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(1000)
			holder, capped := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
				config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 1, UsageFile: filepath.Join(t.TempDir(), "usage")})
				config.RedirectAtCap, config.PublicURL = test.redirectAtCap, test.publicURL
				config.IsClaimant = func(signing.PublicKey, content.ID) bool { return !test.isUnclaimed }
			})
			catalog.SetMirrors(capped, holder)
			holderURL := holder.URL + "/blake3/" + gatewaytest.Publish(catalog, "f", data, capped, holder).ID.String()
			actual := capped.Fetch("GET", "/files/f"+test.query)
			if actual.Status != test.expectedStatus || strings.Contains(string(actual.Body), holderURL) != test.expectsHolder {
				t.Fatalf("status=%d body=%q, expected %+v", actual.Status, actual.Body, test)
			}
			if actual.Status == http.StatusTemporaryRedirect {
				holder.ExpectBody(strings.TrimPrefix(actual.Header.Get("Location"), holder.URL), data)
			}
		})
	}
}

func TestNoRedirectOfAnUnconfirmedPathDropsTheMark(t *testing.T) {
	catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(1000)
	holder, capped := gatewaytest.StartServer(t, catalog), gatewaytest.StartServer(t, catalog, func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerMonth: 1, UsageFile: filepath.Join(t.TempDir(), "usage")})
		config.RedirectAtCap = true
	})
	catalog.SetMirrors(capped, holder)
	gatewaytest.Publish(catalog, "f", data, capped, holder)
	catalog.IsIsolated.Store(true)
	if actual := capped.Fetch("GET", "/files/f"); actual.Status != http.StatusTooManyRequests || !strings.Contains(string(actual.Body), holder.URL+"/files/f") {
		t.Errorf("status=%d body=%q, expected 429 with the path on the holder", actual.Status, actual.Body)
	}
	location := holder.Fetch("GET", "/files/f", "User-Agent", "Wget/1.25").Header.Get("Location")
	catalog.IsIsolated.Store(false)
	if actual := holder.Fetch("GET", strings.TrimPrefix(location, "..")); actual.Status != http.StatusOK || actual.Header.Get(protocol.UnconfirmedHeader) == "" {
		t.Errorf("GET %s = %d with %v, expected a marked 200", location, actual.Status, actual.Header)
	}
}
