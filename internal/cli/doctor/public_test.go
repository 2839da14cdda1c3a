package doctor

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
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

func TestProxyThatCompressesOnlyLongResponsesFails(t *testing.T) {
	serverKey := membershiptest.New(1, 1).Genesis.Members.Servers[0].Key
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.IdentityRoute {
			writer.Header().Set("Content-Encoding", "gzip")
		}
		_ = json.NewEncoder(writer).Encode(protocol.IdentityReport{ID: serverKey})
	}))
	defer server.Close()
	expected := newResult("proxy", Failed, `The proxy applies Content-Encoding "gzip". Turn compression off for %s.`, server.URL)
	if results := checkPublicURL(t.Context(), server.URL, serverKey); !slices.Contains(results, expected) {
		t.Errorf("results=%+v, expected %+v", results, expected)
	}
}
