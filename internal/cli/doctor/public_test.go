package doctor

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestProxyCheckPassesOnlyIfUploadsReachTheServer(t *testing.T) {
	for _, test := range []struct {
		maxBodyBytes  int64
		refusalStatus int
		expected      Outcome
	}{
		{1 << 62, 0, Passed},
		{1 << 20, http.StatusRequestEntityTooLarge, Failed},
		{10 << 30, http.StatusRequestEntityTooLarge, Failed},
		{0, http.StatusForbidden, Failed},
		{0, http.StatusBadRequest, Failed},
		{0, http.StatusServiceUnavailable, Warning},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.ContentLength > test.maxBodyBytes {
				http.Error(writer, "refused by the proxy", test.refusalStatus)
			} else if _, err := protocol.ReadUploadHeader(request.Body); err != nil {
				http.Error(writer, err.Error(), http.StatusBadRequest)
			}
		}))
		if actual := checkProxy(t.Context(), server.URL); actual.Outcome != test.expected {
			t.Errorf("maxBodyBytes=%d refusalStatus=%d: result = %+v, expected %s", test.maxBodyBytes, test.refusalStatus, actual, test.expected)
		}
		server.Close()
	}
}
