package recorder

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestOnlyABusyServerGivesATimeToRetry(t *testing.T) {
	busy := bandwidth.ErrBusy.Error()
	for _, test := range []struct {
		status           int
		body, retryAfter string
		expected         time.Duration
	}{
		{503, busy, "2", 2 * time.Second},
		{503, "unavailable: mirror http://holder.invalid: HTTP 503 Service Unavailable, retry after 2s", "1", time.Second},
		{503, busy, "", 0},
		{503, busy, "-1", 0},
		{500, busy, "1", 0},
		{429, bandwidth.ErrMonthlyCap.Error(), "1", 0},
		{503, "still fetching the newest epoch", "1", 0},
		{503, "unavailable: no mirror is known", "1", 0},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", test.retryAfter)
			http.Error(writer, test.body, test.status)
		}))
		r := &recorder{transport: &http.Transport{}, state: testnet.State{Servers: make([]testnet.Server, 1)}}
		r.state.Servers[0].PublicURL = server.URL
		err := r.readByHTTP(t.Context(), "/files/a", history.Read{}, io.Discard)
		server.Close()
		if actual := getRetryAfter(err); actual != test.expected {
			t.Errorf("getRetryAfter(%q) = %v with retryAfter=%q, expected %v", err, actual, test.retryAfter, test.expected)
		}
	}
	if actual := getRetryAfter(context.DeadlineExceeded); actual != 0 {
		t.Errorf("getRetryAfter(DeadlineExceeded) = %v, expected 0", actual)
	}
}
