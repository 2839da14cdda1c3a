package publictls_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/publictls"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestExpiryIsZeroUntilACMEHasIssuedACertificate(t *testing.T) {
	authority := httptest.NewServer(http.NotFoundHandler())
	defer authority.Close()
	public := config.Public{URL: "https://mirror.example.org", Listen: "127.0.0.1:0", ACMEDirectory: authority.URL, ACMEEmail: "operator@example.org"}
	// A file as the data directory makes every write of the background request fail.
	source, err := publictls.New(t.Context(), public, "publictls_test.go", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	if actual := source.FindExpiry(); !actual.IsZero() {
		t.Errorf("FindExpiry = %v, expected the zero time", actual)
	}
}
